package io.sunlog.server.http;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.sunlog.server.security.Authenticator;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.translation.InvalidRequestException;
import org.jspecify.annotations.Nullable;

/** The one check that every HTTP request passes, before its body is read. */
record HttpAccessControl(ClientSecurity security, BrowserGuard browserGuard, Cors cors) {
  /**
   * Returns the caller, who has at least the read role, or null for a public resource and a
   * preflight request.
   *
   * @param resource what the request asks for; null for the API and for an unknown path
   * @throws InvalidRequestException if the request is refused
   */
  @Nullable Caller admitRequest(
      HttpRequest head, @Nullable HttpResource resource, Authenticator authenticator) {
    if (!security.isEnabled()) {
      browserGuard.checkRequest(head);
    }
    if ((resource != null && resource.isPublic()) || cors.isPreflight(head)) {
      return null;
    }
    String authorization = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    String urlToken =
        authorization == null && security.isEnabled() && SeatStreamRoute.matchesRequest(head)
            ? SeatStreamRoute.findAccessToken(head)
            : null;
    return urlToken == null
        ? authenticator.authenticateCaller(authorization)
        : security.authenticateUrlToken(urlToken);
  }
}
