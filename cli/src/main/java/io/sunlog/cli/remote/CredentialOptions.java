package io.sunlog.cli.remote;

import io.sunlog.bench.cluster.CredentialPaths;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that reach a secured cluster, as a picocli mixin. None takes the token itself, which
 * every user could read in the process list.
 */
public final class CredentialOptions {
  private static final String CA_VARIABLE = "SUNLOG_CA_FILE";
  private static final String TOKEN_VARIABLE = "SUNLOG_TOKEN_FILE";

  @Option(
      names = "--token-file",
      paramLabel = "F",
      description =
          "The file with a bearer token; it selects TLS. Default: $" + TOKEN_VARIABLE + ".")
  private @Nullable Path tokenFile;

  @Option(
      names = "--ca-file",
      paramLabel = "F",
      description =
          "The cluster's ca.crt. Default: $" + CA_VARIABLE + ", or the JVM's authorities.")
  private @Nullable Path caFile;

  /** Returns the credentials for {@code --endpoints}, or null for a cluster without TLS. */
  public @Nullable Credentials readCredentials() throws IOException {
    return readFiles(
        caFile == null ? readVariable(CA_VARIABLE) : caFile,
        tokenFile == null ? readVariable(TOKEN_VARIABLE) : tokenFile);
  }

  /** Returns the credentials for a local cluster. The default is its admin token, if it has one. */
  public @Nullable Credentials readLocalCredentials(Path clusterDirectory) throws IOException {
    CredentialPaths paths = CredentialPaths.locateInCluster(clusterDirectory);
    return paths.hasCredentials()
        ? readFiles(
            caFile == null ? paths.getClientCaFile() : caFile,
            tokenFile == null ? paths.getAdminTokenFile() : tokenFile)
        : readFiles(caFile, tokenFile);
  }

  private static @Nullable Credentials readFiles(@Nullable Path caFile, @Nullable Path tokenFile)
      throws IOException {
    if (tokenFile == null && caFile != null) {
      throw new IllegalArgumentException(
          "a cluster with a CA file needs a token: give --token-file or set " + TOKEN_VARIABLE);
    }
    return tokenFile == null ? null : Credentials.readFiles(caFile, tokenFile);
  }

  private static @Nullable Path readVariable(String name) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : Path.of(value);
  }
}
