package io.sunlog.core.tuning;

/**
 * A grant in the leader's log. It outlasts a handoff, and ends with its revocation or its term.
 *
 * @param index the index of its entry, which names it
 * @param revoking whether the leader has stopped renewing it
 */
public record OpenGrant(long index, int holder, long[] scopes, boolean revoking) {}
