package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;

/**
 * Names a client session.
 *
 * @param issueIndex the issuing replica's highest known commit index
 * @param randomBits distinguishes the ids with one {@code issueIndex}
 */
public record ClientId(@Wire.Signed long issueIndex, @Wire.Fixed long randomBits) {}
