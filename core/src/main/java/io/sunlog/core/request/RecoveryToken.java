package io.sunlog.core.request;

/** Confirms one recovery, from {@code generation}, of the loss for which it was issued. */
public record RecoveryToken(long generation, long randomBits) {}
