package io.sunlog.node.transport;

import io.netty.resolver.HostsFileParser;
import java.io.File;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.Locale;

/**
 * The JVM's cache of host names. By default it keeps an address for 30 s and a failure for 10 s,
 * and a peer that has moved is unreachable for that long.
 */
public final class HostNameCache {
  private static final String ADDRESS_TTL_PROPERTY = "networkaddress.cache.ttl";
  private static final String FAILURE_TTL_PROPERTY = "networkaddress.cache.negative.ttl";
  private static final String HOSTS_FILE_PROPERTY = "jdk.net.hosts.file";
  private static final String TTL_SECONDS = "1";

  private static final long SPELLING_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Gives 32 spellings, so each is used again only after the default time to live. */
  private static final int VARIED_LETTER_COUNT = 5;

  private HostNameCache() {}

  /**
   * Resolves {@code host}, also if {@link #limitTimeToLive} came too late. DNS ignores the case of
   * a name and the JVM's cache does not, so each second has its own spelling. It uses the exact
   * name if the application has chosen another time to live, or a resolver rejects the spelling.
   */
  static InetAddress resolveName(String host) throws UnknownHostException {
    // The zone of an IPv6 literal is case-sensitive.
    if (!TTL_SECONDS.equals(Security.getProperty(ADDRESS_TTL_PROPERTY)) || host.contains(":")) {
      return InetAddress.getByName(host);
    }
    String hostsFile = System.getProperty(HOSTS_FILE_PROPERTY);
    if (hostsFile != null) {
      return resolveInHostsFile(host, new File(hostsFile));
    }
    try {
      String spelling = varyCase(host, Math.floorDiv(System.nanoTime(), SPELLING_INTERVAL_NANOS));
      InetAddress address = InetAddress.getByName(spelling);
      return address instanceof Inet6Address scoped && scoped.getScopeId() != 0
          ? address
          : InetAddress.getByAddress(host, address.getAddress());
    } catch (UnknownHostException _) {
      return InetAddress.getByName(host);
    }
  }

  /**
   * Makes each of the first letters of {@code host} upper-case if its bit in {@code bits} is set.
   */
  private static String varyCase(String host, long bits) {
    char[] characters = host.toCharArray();
    int letterCount = 0;
    for (int index = 0; index < characters.length && letterCount < VARIED_LETTER_COUNT; index++) {
      char lowerCase = Character.toLowerCase(characters[index]);
      if (lowerCase >= 'a' && lowerCase <= 'z') {
        characters[index] =
            (bits >> letterCount++ & 1) == 0 ? lowerCase : Character.toUpperCase(lowerCase);
      }
    }
    return new String(characters);
  }

  /** The JVM's reader of this file, which replaces DNS, accepts only the exact spelling. */
  private static InetAddress resolveInHostsFile(String host, File file)
      throws UnknownHostException {
    InetAddress address;
    try {
      address = HostsFileParser.parse(file).inet4Entries().get(host.toLowerCase(Locale.ROOT));
    } catch (IOException _) {
      address = null;
    }
    return address == null ? InetAddress.getByName(host) : address;
  }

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
