package io.sunlog.node.tls;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLException;

/**
 * One immutable version of a replica's credentials. Netty selects BoringSSL where its native
 * library loads, and the JDK's provider elsewhere.
 */
public final class TlsContexts {
  private static final String PEER_PROTOCOL = "TLSv1.3";

  private final List<X509Certificate> authorities;
  private final List<X509Certificate> chain;
  private final PrivateKey key;
  private final SslContext inboundContext;
  private final SslContext outboundContext;

  TlsContexts(List<X509Certificate> authorities, List<X509Certificate> chain, PrivateKey key)
      throws SSLException {
    this.authorities = authorities;
    this.chain = chain;
    this.key = key;
    inboundContext =
        createServerBuilder()
            .protocols(PEER_PROTOCOL)
            .trustManager(authorities)
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    outboundContext =
        SslContextBuilder.forClient()
            .protocols(PEER_PROTOCOL)
            .keyManager(key, chain)
            .trustManager(authorities)
            // The transport verifies the replica id instead, so that an address can change.
            .endpointIdentificationAlgorithm(null)
            .build();
  }

  /** Returns a builder for a listener that presents this replica's certificate. */
  public SslContextBuilder createServerBuilder() {
    return SslContextBuilder.forServer(key, chain);
  }

  public SslContext getInboundContext() {
    return inboundContext;
  }

  public SslContext getOutboundContext() {
    return outboundContext;
  }

  public X509Certificate getCertificate() {
    return chain.getFirst();
  }

  /** Returns whether every authority that {@code earlier} trusted is still trusted. */
  public boolean trustsAuthoritiesOf(TlsContexts earlier) {
    return equals(earlier) || authorities.containsAll(earlier.authorities);
  }

  boolean hasCertificates(
      List<X509Certificate> otherAuthorities, List<X509Certificate> otherChain) {
    return authorities.equals(otherAuthorities) && chain.equals(otherChain);
  }
}
