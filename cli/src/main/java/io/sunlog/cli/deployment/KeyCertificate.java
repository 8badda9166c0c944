package io.sunlog.cli.deployment;

import io.sunlog.node.tls.CertificateIdentity;
import io.sunlog.node.tls.PemFiles;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.UUID;
import org.bouncycastle.asn1.DERUTF8String;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX500NameUtil;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** A P-256 private key with its certificate: an authority's, or a replica's. */
final class KeyCertificate {
  private static final Duration AUTHORITY_LIFETIME = Duration.ofDays(3650);

  /** A certificate is valid this long before its creation, for machines whose clocks are behind. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofDays(1);

  private static final int SERIAL_NUMBER_BITS = 127;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final PrivateKey key;
  private final X509Certificate certificate;

  private KeyCertificate(PrivateKey key, X509Certificate certificate) {
    this.key = key;
    this.certificate = certificate;
  }

  /** Reads a file that holds {@link #formatCertificate} and {@link #formatKey}. */
  static KeyCertificate readFile(Path file) throws IOException {
    X509Certificate certificate = PemFiles.readCertificates(file).getFirst();
    return new KeyCertificate(PemFiles.readPrivateKey(file, certificate), certificate);
  }

  static KeyCertificate createAuthority(String clusterId)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    // Two authorities of one cluster are trusted together during a rotation, so the names differ.
    X500Name name = createName(clusterId, "sunlog CA " + UUID.randomUUID());
    X509v3CertificateBuilder builder =
        createAuthorityBuilder(name, keys.getPublic(), Instant.now().plus(AUTHORITY_LIFETIME));
    return new KeyCertificate(keys.getPrivate(), signCertificate(builder, keys.getPrivate()));
  }

  /**
   * Issues, as this authority, a new key for a replica that clients reach at {@code hosts}. The
   * certificate expires with the authority at the latest.
   */
  KeyCertificate issueReplicaCertificate(
      String replicaId, Collection<String> hosts, Duration lifetime)
      throws IOException, GeneralSecurityException {
    List<GeneralName> names = new ArrayList<>();
    names.add(
        new GeneralName(
            GeneralName.uniformResourceIdentifier,
            CertificateIdentity.formatUri(getClusterId(), replicaId)));
    for (String host : hosts) {
      names.add(
          new GeneralName(
              IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host));
    }
    Instant expiry = Collections.min(List.of(Instant.now().plus(lifetime), getExpiry()));
    KeyPair keys = generateKeys();
    X509v3CertificateBuilder builder =
        createBuilder(
                JcaX500NameUtil.getSubject(certificate),
                createName(getClusterId(), replicaId),
                keys.getPublic(),
                expiry)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(
                    new KeyPurposeId[] {
                      KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils()
                    .createAuthorityKeyIdentifier(certificate.getPublicKey()))
            .addExtension(
                Extension.subjectAlternativeName,
                false,
                new GeneralNames(names.toArray(GeneralName[]::new)));
    return new KeyCertificate(keys.getPrivate(), signCertificate(builder, key));
  }

  /**
   * Returns another certificate of this authority, valid only for servers at {@code hosts} and
   * their subdomains. A type of name that does not occur in {@code hosts} would be unrestricted.
   */
  String formatConstrainedCertificate(Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    GeneralSubtree[] permitted =
        hosts.stream().map(KeyCertificate::createSubtree).toArray(GeneralSubtree[]::new);
    X509v3CertificateBuilder builder =
        createAuthorityBuilder(
                JcaX500NameUtil.getSubject(certificate), certificate.getPublicKey(), getExpiry())
            .addExtension(Extension.nameConstraints, true, new NameConstraints(permitted, null))
            .addExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_serverAuth));
    return formatPem(signCertificate(builder, key));
  }

  String getClusterId() {
    return DERUTF8String.getInstance(
            JcaX500NameUtil.getSubject(certificate).getRDNs(BCStyle.O)[0].getFirst().getValue())
        .getString();
  }

  Instant getExpiry() {
    return certificate.getNotAfter().toInstant();
  }

  String formatCertificate() throws IOException {
    return formatPem(certificate);
  }

  String formatKey() throws IOException {
    return formatPem(new JcaPKCS8Generator(key, null));
  }

  private static String formatPem(Object object) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
      writer.writeObject(object);
    }
    return text.toString();
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
    return generator.generateKeyPair();
  }

  private static X500Name createName(String clusterId, String commonName) {
    return new X500NameBuilder()
        .addRDN(BCStyle.O, new DERUTF8String(clusterId))
        .addRDN(BCStyle.CN, new DERUTF8String(commonName))
        .build();
  }

  private static X509v3CertificateBuilder createAuthorityBuilder(
      X500Name name, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException {
    return createBuilder(name, name, publicKey, expiry)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
  }

  private static GeneralSubtree createSubtree(String host) {
    if (!IPAddress.isValid(host)) {
      return new GeneralSubtree(new GeneralName(GeneralName.dNSName, host));
    }
    String prefixLength = IPAddress.isValidIPv4(host) ? "/32" : "/128";
    return new GeneralSubtree(new GeneralName(GeneralName.iPAddress, host + prefixLength));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, PublicKey publicKey, Instant expiry)
      throws IOException, GeneralSecurityException {
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(SERIAL_NUMBER_BITS, RANDOM).add(BigInteger.ONE),
            Date.from(Instant.now().minus(CLOCK_TOLERANCE)),
            Date.from(expiry),
            subject,
            publicKey)
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(publicKey));
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PrivateKey signingKey) throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signingKey)));
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }
}
