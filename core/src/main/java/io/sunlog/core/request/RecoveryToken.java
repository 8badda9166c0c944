package io.sunlog.core.request;

/**
 * Confirms one recovery, from the epoch of {@code epochTerm}, of the loss for which it was issued.
 */
public record RecoveryToken(long epochTerm, long randomBits) {}
