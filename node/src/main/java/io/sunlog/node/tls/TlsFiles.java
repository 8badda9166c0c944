package io.sunlog.node.tls;

import java.nio.file.Path;

/**
 * The PEM files of one replica.
 *
 * @param caFile the certificates of the trusted authorities
 * @param certificateFile the replica's certificate, followed by any intermediate certificates
 * @param keyFile the unencrypted PKCS #8 private key, EC or RSA
 */
public record TlsFiles(Path caFile, Path certificateFile, Path keyFile) {}
