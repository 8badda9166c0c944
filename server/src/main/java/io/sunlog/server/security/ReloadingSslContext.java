package io.sunlog.server.security;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.sunlog.node.tls.ReplicaTls;
import io.sunlog.node.tls.TlsContexts;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSessionContext;

/** A listener's context that presents the replica's current certificate to each new connection. */
final class ReloadingSslContext extends SslContext {
  private final ReplicaTls tls;
  private final UnaryOperator<SslContextBuilder> customizer;
  private TlsContexts source;
  private SslContext delegate;

  ReloadingSslContext(ReplicaTls tls, UnaryOperator<SslContextBuilder> customizer) {
    this.tls = tls;
    this.customizer = customizer;
    source = tls.getContexts();
    delegate = buildContext(source, customizer);
  }

  private synchronized SslContext getDelegate() {
    TlsContexts current = tls.getContexts();
    if (!current.equals(source)) {
      delegate = buildContext(current, customizer);
      source = current;
    }
    return delegate;
  }

  private static SslContext buildContext(
      TlsContexts source, UnaryOperator<SslContextBuilder> customizer) {
    try {
      return customizer.apply(source.createServerBuilder()).protocols("TLSv1.3", "TLSv1.2").build();
    } catch (SSLException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public boolean isClient() {
    return false;
  }

  @Override
  public List<String> cipherSuites() {
    return getDelegate().cipherSuites();
  }

  @Override
  @SuppressWarnings("deprecation") // The abstract method returns a deprecated type.
  public io.netty.handler.ssl.ApplicationProtocolNegotiator applicationProtocolNegotiator() {
    return getDelegate().applicationProtocolNegotiator();
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator) {
    return getDelegate().newEngine(allocator);
  }

  @Override
  public SSLEngine newEngine(ByteBufAllocator allocator, String peerHost, int peerPort) {
    return getDelegate().newEngine(allocator, peerHost, peerPort);
  }

  @Override
  protected SslHandler newHandler(ByteBufAllocator allocator, boolean startTls) {
    return getDelegate().newHandler(allocator);
  }

  @Override
  public SSLSessionContext sessionContext() {
    return getDelegate().sessionContext();
  }
}
