package io.sunlog.server;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.inventory.Limits;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A value of the configuration file. Its getters name {@code path} when they refuse a value. */
record ConfigurationNode(String path, JsonNode value) {
  private static final int MAX_PORT = 65_535;

  ConfigurationNode getChild(String key) {
    return new ConfigurationNode(path.isEmpty() ? key : path + "." + key, value.path(key));
  }

  boolean isAbsent() {
    return value.isMissingNode() || value.isNull();
  }

  List<String> getKeys() {
    if (!value.isObject()) {
      throw createException("a mapping");
    }
    return value.propertyStream().map(Map.Entry::getKey).toList();
  }

  ConfigurationNode checkKeys(String... allowedKeys) {
    for (String key : getKeys()) {
      if (!List.of(allowedKeys).contains(key)) {
        throw new IllegalArgumentException(
            "unknown key "
                + Limits.quoteText(getChild(key).path())
                + "; expected "
                + String.join(", ", allowedKeys));
      }
    }
    return this;
  }

  List<ConfigurationNode> getElements() {
    if (!value.isArray()) {
      throw createException("a list");
    }
    return IntStream.range(0, value.size())
        .mapToObj(i -> new ConfigurationNode(path + "[" + i + "]", value.get(i)))
        .toList();
  }

  /** Returns a scalar of any type as text. */
  String getScalar() {
    if (isAbsent() || !value.isValueNode()) {
      throw createException("a single value");
    }
    return value.asText();
  }

  String getText() {
    if (getScalar().isEmpty()) {
      throw createException("non-empty text");
    }
    return getScalar();
  }

  /** Returns an unresolved address. */
  InetSocketAddress getAddress() {
    String text = getText();
    int colon = text.lastIndexOf(':');
    String port = text.substring(colon + 1);
    if (colon < 1 || !port.matches("[1-9][0-9]{0,4}") || Integer.parseInt(port) > MAX_PORT) {
      throw createException("HOST:PORT with a port from 1 to " + MAX_PORT);
    }
    return InetSocketAddress.createUnresolved(
        text.substring(0, colon).replaceAll("^\\[(.*)]$", "$1"), Integer.parseInt(port));
  }

  InetSocketAddress resolveAddress() {
    InetSocketAddress address = getAddress();
    InetSocketAddress resolved = new InetSocketAddress(address.getHostString(), address.getPort());
    if (resolved.isUnresolved()) {
      throw createException("an address with a known host");
    }
    return resolved;
  }

  IllegalArgumentException createException(String expected) {
    String actual =
        isAbsent()
            ? "missing"
            : Limits.quoteText(value.isValueNode() ? value.asText() : value.toString());
    return new IllegalArgumentException(
        (path.isEmpty() ? "the document" : path) + " must be " + expected + ", but is " + actual);
  }
}
