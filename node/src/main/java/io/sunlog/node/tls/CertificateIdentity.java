package io.sunlog.node.tls;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The subject alternative name that binds a certificate to one replica of one cluster. */
public final class CertificateIdentity {
  /** The tag of a URI among the subject alternative names, from RFC 5280. */
  private static final Integer URI_NAME_TYPE = 6;

  private CertificateIdentity() {}

  /** Returns {@code sunlog://cluster/CLUSTER/replica/REPLICA}, with URL-encoded ids. */
  public static String formatUri(String clusterId, String replicaId) {
    return "sunlog://cluster/%s/replica/%s"
        .formatted(URLEncoder.encode(clusterId, UTF_8), URLEncoder.encode(replicaId, UTF_8));
  }

  /** Returns why {@code certificate} does not belong to this replica, or null if it does. */
  public static @Nullable String findMismatch(
      X509Certificate certificate, String clusterId, String replicaId) {
    Collection<List<?>> names;
    try {
      names = certificate.getSubjectAlternativeNames();
    } catch (CertificateParsingException e) {
      return "the certificate's subject alternative names are malformed";
    }
    List<String> uris =
        names == null
            ? List.of()
            : names.stream()
                .filter(name -> URI_NAME_TYPE.equals(name.get(0)))
                .map(name -> String.valueOf(name.get(1)))
                .toList();
    String expected = formatUri(clusterId, replicaId);
    return uris.contains(expected)
        ? null
        : "the certificate is for %s, expected %s".formatted(uris, expected);
  }
}
