package io.sunlog.node.transport;

import java.security.Security;

/**
 * The JVM's cache of host names. By default it keeps an address for 30 s and a failure for 10 s,
 * and a peer that has moved is unreachable for that long.
 */
public final class HostNameCache {
  private static final String ADDRESS_TTL_PROPERTY = "networkaddress.cache.ttl";
  private static final String FAILURE_TTL_PROPERTY = "networkaddress.cache.negative.ttl";
  private static final String TTL_SECONDS = "1";

  private HostNameCache() {}

  /**
   * Limits both times to 1 s, unless the application has set {@code networkaddress.cache.ttl}. The
   * JVM reads them at its first lookup, so a later call has no effect.
   */
  public static void limitTimeToLive() {
    if (Security.getProperty(ADDRESS_TTL_PROPERTY) == null) {
      Security.setProperty(ADDRESS_TTL_PROPERTY, TTL_SECONDS);
      Security.setProperty(FAILURE_TTL_PROPERTY, TTL_SECONDS);
    }
  }
}
