package io.sunlog.core.model.request;

import io.sunlog.core.model.support.Wire;

/**
 * Confirms one recovery, from the epoch of {@code epochTerm}, of the loss for which it was issued.
 */
public record RecoveryToken(@Wire.Signed long epochTerm, @Wire.Fixed long randomBits) {}
