package io.sunlog.node.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads certificates and private keys. No error message quotes a file's content. */
public final class PemFiles {
  private PemFiles() {}

  /** Returns the one or more certificates in {@code file}. */
  public static List<X509Certificate> readCertificates(Path file) throws IOException {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : readBlocks(file, "CERTIFICATE")) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (CertificateException e) {
      throw new IOException(file + ": a certificate is malformed", e);
    }
    return List.copyOf(certificates);
  }

  /** Returns the private key in {@code file}, which must be the key of {@code certificate}. */
  public static PrivateKey readPrivateKey(Path file, X509Certificate certificate)
      throws IOException {
    PosixFileAttributeView view = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    if (view != null
        && view.readAttributes().permissions().contains(PosixFilePermission.OTHERS_READ)) {
      throw new IOException(file + ": every user can read this private key; run chmod 600 on it");
    }
    byte[] encodedKey = readBlocks(file, "PRIVATE KEY").getFirst();
    String mismatch = file + ": not the key of " + certificate.getSubjectX500Principal();
    try {
      PrivateKey key =
          KeyFactory.getInstance(certificate.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(encodedKey));
      if (!matchesCertificate(key, certificate)) {
        throw new IOException(mismatch);
      }
      return key;
    } catch (GeneralSecurityException e) {
      throw new IOException(mismatch, e);
    }
  }

  /** Returns the one or more blocks with {@code label}. A file may hold other blocks too. */
  private static List<byte[]> readBlocks(Path file, String label) throws IOException {
    Matcher matcher =
        Pattern.compile("-----BEGIN %1$s-----([^-]+)-----END %1$s-----".formatted(label))
            .matcher(Files.readString(file, StandardCharsets.ISO_8859_1));
    List<byte[]> blocks;
    try {
      blocks =
          matcher.results().map(block -> Base64.getMimeDecoder().decode(block.group(1))).toList();
    } catch (IllegalArgumentException e) {
      throw new IOException(file + ": a " + label + " block is not valid Base64", e);
    }
    if (blocks.isEmpty()) {
      throw new IOException(file + ": expected a PEM block that starts with BEGIN " + label);
    }
    return blocks;
  }

  private static boolean matchesCertificate(PrivateKey key, X509Certificate certificate)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            key.getAlgorithm().equals("EC") ? "SHA256withECDSA" : "SHA256withRSA");
    signature.initSign(key);
    byte[] proof = signature.sign();
    signature.initVerify(certificate.getPublicKey());
    return signature.verify(proof);
  }
}
