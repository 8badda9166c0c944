package io.sunlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import io.sunlog.inventory.Limits;
import io.sunlog.server.security.CorsOrigins;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.net.InetSocketAddress;

/**
 * Keeps web pages away from a replica that takes no tokens. A page can post to any address, and
 * after DNS rebinding it is of the same origin and can read the responses too.
 */
record BrowserGuard(InetSocketAddress listenAddress, CorsOrigins corsOrigins) {
  /** Throws {@link InvalidRequestException} if {@code head} may come from another site's page. */
  void checkRequest(HttpRequest head) {
    String origin = head.headers().get(HttpHeaderNames.ORIGIN);
    String host = head.headers().get(HttpHeaderNames.HOST);
    if (origin != null && !origin.equals("http://" + host) && !corsOrigins.allowsOrigin(origin)) {
      throw new InvalidRequestException(
          Responses.FORBIDDEN,
          "the Origin header "
              + Limits.quoteText(origin)
              + " is not this server, nor one of "
              + CorsOrigins.KEY);
    }
    // Beyond loopback, clients use names that the replica cannot know. A browser's POST has Origin.
    boolean checksHost = origin != null || listenAddress.getAddress().isLoopbackAddress();
    if (checksHost && host != null && !isOwnHost(host)) {
      throw new InvalidRequestException(
          Responses.FORBIDDEN,
          "the Host header must be localhost or an IP address on a replica without tokens, but is "
              + Limits.quoteText(host));
    }
  }

  /** Returns whether no other site's DNS server decides the address of {@code authority}. */
  private boolean isOwnHost(String authority) {
    int colon = authority.lastIndexOf(':');
    String host = colon > authority.lastIndexOf(']') ? authority.substring(0, colon) : authority;
    return NetUtil.isValidIpV4Address(host)
        || NetUtil.isValidIpV6Address(host)
        || host.equalsIgnoreCase("localhost")
        || host.equalsIgnoreCase(listenAddress.getHostString());
  }
}
