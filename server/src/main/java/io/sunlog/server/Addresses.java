package io.sunlog.server;

import io.sunlog.yaml.YamlValue;
import java.net.InetSocketAddress;

/** Reads and formats {@code HOST:PORT} addresses, whose IPv6 hosts are in brackets. */
public final class Addresses {
  public static final int MAX_PORT = 65_535;

  private Addresses() {}

  /** Returns an unresolved address. */
  public static InetSocketAddress parseAddress(YamlValue value) {
    String text = value.asString();
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    String host = text.substring(0, Math.max(0, colon));
    if (!host.matches("[A-Za-z0-9_.-]+|\\[[0-9A-Za-z:.%]+]")
        || !port.matches("[1-9][0-9]{0,4}")
        || Integer.parseInt(port) > MAX_PORT) {
      throw value.createTypeError("HOST:PORT with a port from 1 to " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(
        host.replaceAll("^\\[(.*)]$", "$1"), Integer.parseInt(port));
  }

  static InetSocketAddress resolveAddress(YamlValue value) {
    InetSocketAddress address = parseAddress(value);
    InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    if (resolved.isUnresolved()) {
      throw value.createTypeError("an address with a known host");
    }
    return resolved;
  }

  public static String formatAddress(InetSocketAddress address) {
    String host = address.getHostString();
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + address.getPort();
  }
}
