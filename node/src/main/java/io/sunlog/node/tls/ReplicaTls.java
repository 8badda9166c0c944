package io.sunlog.node.tls;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.cert.CertPathValidator;
import java.security.cert.CertificateFactory;
import java.security.cert.PKIXParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.Collectors;

/** The current TLS credentials of one replica. It is thread-safe. */
public final class ReplicaTls {
  private final TlsFiles files;
  private final String clusterId;
  private final String replicaId;
  private volatile TlsContexts contexts;

  /**
   * Reads {@code files}.
   *
   * @throws IOException unless the certificate is this replica's, is valid now, is signed by a
   *     trusted authority and matches the key
   */
  public ReplicaTls(TlsFiles files, String clusterId, String replicaId) throws IOException {
    this.files = files;
    this.clusterId = clusterId;
    this.replicaId = replicaId;
    contexts =
        createContexts(
            PemFiles.readCertificates(files.caFile()),
            PemFiles.readCertificates(files.certificateFile()));
  }

  public TlsFiles getFiles() {
    return files;
  }

  public TlsContexts getContexts() {
    return contexts;
  }

  /**
   * Reads the files again, and returns whether they changed. New connections then use them.
   *
   * @throws IOException as the constructor does. The former credentials stay in use
   */
  public synchronized boolean reloadFiles() throws IOException {
    List<X509Certificate> authorities = PemFiles.readCertificates(files.caFile());
    List<X509Certificate> chain = PemFiles.readCertificates(files.certificateFile());
    if (contexts.hasCertificates(authorities, chain)) {
      return false;
    }
    contexts = createContexts(authorities, chain);
    return true;
  }

  private TlsContexts createContexts(List<X509Certificate> authorities, List<X509Certificate> chain)
      throws IOException {
    X509Certificate certificate = chain.getFirst();
    String mismatch = CertificateIdentity.findMismatch(certificate, clusterId, replicaId);
    if (mismatch != null) {
      throw new IOException(files.certificateFile() + ": " + mismatch);
    }
    try {
      PKIXParameters parameters =
          new PKIXParameters(
              authorities.stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()));
      parameters.setRevocationEnabled(false);
      CertPathValidator.getInstance("PKIX")
          .validate(CertificateFactory.getInstance("X.509").generateCertPath(chain), parameters);
    } catch (GeneralSecurityException e) {
      throw new IOException(
          "%s: the certificate, valid from %s to %s, fails verification against %s: %s"
              .formatted(
                  files.certificateFile(),
                  certificate.getNotBefore().toInstant(),
                  certificate.getNotAfter().toInstant(),
                  files.caFile(),
                  e.getMessage()),
          e);
    }
    return new TlsContexts(
        authorities, chain, PemFiles.readPrivateKey(files.keyFile(), certificate));
  }
}
