package io.sunlog.client;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The address of one replica. */
public record Endpoint(String host, int port) {
  private static final Pattern ADDRESS =
      Pattern.compile("(?:https?://)?(?:\\[([0-9a-fA-F:.]+)]|([A-Za-z0-9.-]+)):([0-9]{1,5})/?");
  private static final Pattern HOST = Pattern.compile("[A-Za-z0-9._:%-]+");

  /** Checks the port's range, and the host's characters, which enter HTTP headers unescaped. */
  public Endpoint {
    if (!HOST.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "endpoint host \""
              + host.replaceAll("\\p{Cntrl}", "?")
              + "\" must be a host name or an IP address");
    }
    if (port < 1 || port > 65_535) {
      throw new IllegalArgumentException("endpoint port " + port + " must be from 1 to 65535");
    }
  }

  /**
   * Parses {@code HOST:PORT}, {@code [IPV6]:PORT} or a URL. The credentials, not the scheme, select
   * TLS.
   */
  public static Endpoint parseAddress(String address) {
    Matcher matcher = ADDRESS.matcher(address.strip());
    if (!matcher.matches()) {
      throw new IllegalArgumentException("endpoint \"" + address + "\" must be HOST:PORT");
    }
    String host = matcher.group(1) == null ? matcher.group(2) : matcher.group(1);
    return new Endpoint(host, Integer.parseInt(matcher.group(3)));
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
