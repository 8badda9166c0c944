package io.sunlog.server.http;

import com.google.common.base.CharMatcher;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.sunlog.inventory.Limits;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Applies RFC 9112, section 3.2, to a request's target and its Host header. */
final class RequestHeads {
  private static final Pattern ABSOLUTE_FORM = Pattern.compile("(?is)https?://([^/?#]+)/?(.*)");

  private static final CharMatcher DELIMITER = CharMatcher.anyOf("/?#@\\ \t");

  private RequestHeads() {}

  /**
   * Converts an absolute target to its path, and its authority to the Host header.
   *
   * @throws InvalidRequestException if the Host header is missing, repeated or malformed
   */
  static void normalizeTarget(HttpRequest head) {
    List<String> hosts = head.headers().getAll(HttpHeaderNames.HOST);
    if (hosts.size() > 1
        || (hosts.isEmpty() && !head.protocolVersion().equals(HttpVersion.HTTP_1_0))) {
      throw new InvalidRequestException(
          Responses.INVALID_ARGUMENT,
          "the request must have one Host header, but has " + hosts.size());
    }
    hosts.forEach(RequestHeads::checkAuthority);
    if (head.uri().startsWith("/")) {
      return;
    }
    Matcher target = ABSOLUTE_FORM.matcher(head.uri());
    if (target.matches()) {
      checkAuthority(target.group(1));
      head.headers().set(HttpHeaderNames.HOST, target.group(1));
      head.setUri("/" + target.group(2));
    }
  }

  private static void checkAuthority(String authority) {
    if (DELIMITER.matchesAnyOf(authority)) {
      throw new InvalidRequestException(
          Responses.INVALID_ARGUMENT,
          "the host must be a name or an address with an optional port, but is "
              + Limits.quoteText(authority));
    }
  }
}
