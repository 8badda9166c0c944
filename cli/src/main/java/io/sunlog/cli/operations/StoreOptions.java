package io.sunlog.cli.operations;

import io.sunlog.archive.store.DirectoryStore;
import io.sunlog.archive.store.ObjectStore;
import io.sunlog.archive.store.S3Store;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Opens the location of an archive, as a picocli mixin. */
final class StoreOptions {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "An S3 server other than Amazon's. The credentials are found as by the AWS CLI.")
  private @Nullable URI endpoint;

  static boolean isUrl(String location) {
    return location.matches("(?s)[A-Za-z0-9]+://.*");
  }

  static boolean isArchive(String location) {
    return isUrl(location) || Files.isDirectory(Path.of(location));
  }

  /** {@code location} is null if the command has none. */
  void validateOptions(@Nullable String location) {
    if (endpoint != null && (location == null || !isUrl(location))) {
      throw new ParameterException(
          spec.commandLine(), "--s3-endpoint needs an archive at s3://BUCKET/PREFIX");
    }
    if (endpoint != null
        && (endpoint.getHost() == null
            || !String.valueOf(endpoint.getScheme()).matches("https?"))) {
      throw new ParameterException(
          spec.commandLine(),
          "--s3-endpoint '" + endpoint + "' must be an http:// or https:// URL");
    }
  }

  ObjectStore openStore(String location) throws IOException {
    return isUrl(location)
        ? S3Store.openStore(location, endpoint)
        : new DirectoryStore(Path.of(location));
  }
}
