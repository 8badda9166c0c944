package io.sunlog.core.log;

/**
 * Names a client session.
 *
 * @param issueIndex a commit index that the issuing replica had heard of
 * @param randomBits distinguishes the ids with one {@code issueIndex}
 */
public record ClientId(long issueIndex, long randomBits) {}
