package io.sunlog.core.tuning;

/**
 * A grant in the leader's log. It outlasts a handoff, and ends with its revocation or its term.
 *
 * @param index the index of its entry, which names it
 * @param witnesses see {@link GrantRequest#witnesses}
 * @param revoking whether the leader has asked for its release
 */
public record OpenGrant(long index, int holder, int witnesses, long[] scopes, boolean revoking) {}
