package io.sunlog.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;

/** The HTTP header or gRPC metadata with which a caller names the cluster that it expects. */
public final class ClusterHeader {
  public static final String NAME = "sunlog-cluster-id";

  /** The reason of the unknown outcome with which another cluster answers. */
  public static final String WRONG_CLUSTER = "wrong_cluster";

  private ClusterHeader() {}

  public static String encodeValue(String clusterId) {
    return URLEncoder.encode(clusterId, UTF_8);
  }

  /** Returns whether the header's {@code value}, with or without URL encoding, is the id. */
  public static boolean matchesId(CharSequence value, String clusterId) {
    try {
      return clusterId.contentEquals(value)
          || clusterId.equals(URLDecoder.decode(value.toString(), UTF_8));
    } catch (IllegalArgumentException malformed) {
      return false;
    }
  }
}
