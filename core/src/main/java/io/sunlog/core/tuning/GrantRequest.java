package io.sunlog.core.tuning;

/**
 * Asks for a regional lease on {@code scopes}. The leader leaves out the scopes that are granted
 * already, and ignores a request for an unhealthy holder or beyond the limits of {@code Grant}.
 */
public record GrantRequest(int holder, long[] scopes) {}
