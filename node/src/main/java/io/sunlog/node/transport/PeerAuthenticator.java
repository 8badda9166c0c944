package io.sunlog.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.sunlog.node.tls.CertificateIdentity;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsContexts;
import java.nio.channels.ClosedChannelException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/**
 * The mutual TLS of one connection. It precedes the {@link Connection} in the pipeline and reports
 * the channel as active only after the TLS handshake, so nothing is sent to an unverified peer.
 */
final class PeerAuthenticator extends ChannelInboundHandlerAdapter {
  private static final long CLOSE_NOTIFY_TIMEOUT_MILLIS = 10;

  private final ReplicaTls tls;
  private final TlsContexts contexts;
  private final String clusterId;
  private final @Nullable String expectedPeerId;
  private final SslHandler sslHandler;

  private PeerAuthenticator(
      ReplicaTls tls, String clusterId, Channel channel, @Nullable String expectedPeerId) {
    this.tls = tls;
    this.contexts = tls.getContexts();
    this.clusterId = clusterId;
    this.expectedPeerId = expectedPeerId;
    SslContext sslContext =
        expectedPeerId == null ? contexts.getInboundContext() : contexts.getOutboundContext();
    sslHandler = sslContext.newHandler(channel.alloc());
    // Connection applies its own timeout, which does not count a pause of this process.
    sslHandler.setHandshakeTimeoutMillis(0);
    sslHandler.setCloseNotifyFlushTimeoutMillis(CLOSE_NOTIFY_TIMEOUT_MILLIS);
  }

  /**
   * Adds TLS to the pipeline of {@code channel}, or returns null if the transport uses none.
   *
   * @param expectedPeerId the replica that this end connects to, or null for an accepted connection
   */
  static @Nullable PeerAuthenticator addToPipeline(
      TransportContext context, Channel channel, @Nullable String expectedPeerId) {
    if (context.tls == null) {
      return null;
    }
    PeerAuthenticator authenticator =
        new PeerAuthenticator(
            context.tls, context.localHandshake.clusterId(), channel, expectedPeerId);
    if (expectedPeerId == null) {
      channel.pipeline().addLast(context.handshakeLimiter.createHandler(authenticator.sslHandler));
    }
    channel.pipeline().addLast(authenticator.sslHandler, authenticator);
    return authenticator;
  }

  /** Returns why the peer's certificate is not that of {@code replicaId}, or null if it is. */
  @Nullable String findMismatch(String replicaId) {
    try {
      X509Certificate certificate =
          (X509Certificate) sslHandler.engine().getSession().getPeerCertificates()[0];
      return CertificateIdentity.findMismatch(certificate, clusterId, replicaId);
    } catch (SSLPeerUnverifiedException e) {
      return "the peer presented no certificate";
    }
  }

  /** Aborts {@code connection} if a reload removed an authority that may have signed its peer. */
  void checkAuthorities(Connection connection) {
    if (!tls.getContexts().trustsAuthoritiesOf(contexts)) {
      connection.abort("a certificate authority is no longer trusted");
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    // Deferred to the end of the TLS handshake.
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof SslHandshakeCompletionEvent completion)) {
      return;
    }
    String problem;
    if (completion.isSuccess()) {
      problem = expectedPeerId == null ? null : findMismatch(expectedPeerId);
    } else {
      problem = describeFailure(completion.cause());
    }
    if (problem == null) {
      context.fireChannelActive();
    } else {
      context.fireExceptionCaught(new SSLException("TLS handshake: " + problem));
    }
  }

  private static String describeFailure(Throwable failure) {
    if (failure instanceof ClosedChannelException) {
      return "closed by the peer, which may not use TLS";
    }
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }
}
