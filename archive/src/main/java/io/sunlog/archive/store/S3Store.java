package io.sunlog.archive.store;

import io.sunlog.node.StableApi;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The objects under one prefix of a bucket. The server must honor {@code If-None-Match}. */
public final class S3Store implements ObjectStore {
  private static final Pattern URL_PATTERN =
      Pattern.compile("s3://([A-Za-z0-9._-]{3,255})((?:/[^/]+)*)/?");

  private static final int PRECONDITION_FAILED = 412;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(1);

  private final S3Client client;
  private final String bucket;

  /** Empty, or with a slash at its end. */
  private final String prefix;

  /** Builds a client for {@code url}, which has the form {@code s3://BUCKET/PREFIX}. */
  public S3Store(String url, S3ClientBuilder builder) throws IOException {
    Matcher parts = URL_PATTERN.matcher(url);
    if (!parts.matches()) {
      throw new IOException("\"" + url + "\" does not have the form s3://BUCKET/PREFIX");
    }
    bucket = parts.group(1);
    prefix = (parts.group(2) + "/").substring(1);
    try {
      client = builder.build();
    } catch (SdkException e) {
      throw new IOException("cannot open " + url + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns a builder that finds its credentials and region as the AWS SDK does.
   *
   * @param endpoint a server other than Amazon's. It gets path-style requests, for the region
   *     {@code $AWS_REGION} or us-east-1
   */
  public static S3ClientBuilder createClientBuilder(@Nullable URI endpoint) {
    S3ClientBuilder builder =
        S3Client.builder()
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(CONNECT_TIMEOUT)
                    .socketTimeout(SILENCE_TIMEOUT))
            .overrideConfiguration(options -> options.apiCallAttemptTimeout(ATTEMPT_TIMEOUT));
    return endpoint == null
        ? builder
        : builder
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            // Some servers misread the trailer in which the SDK would send a checksum.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .serviceConfiguration(options -> options.chunkedEncodingEnabled(false))
            .region(
                Region.of(Objects.requireNonNullElse(System.getenv("AWS_REGION"), "us-east-1")));
  }

  /** Opens {@code url} with the client of {@link #createClientBuilder}. */
  @StableApi
  public static ObjectStore openStore(String url, @Nullable URI endpoint) throws IOException {
    return new S3Store(url, createClientBuilder(endpoint));
  }

  @Override
  public String getLocation(String key) {
    return "s3://" + bucket + "/" + prefix + key;
  }

  @Override
  public byte @Nullable [] readObject(String key) throws IOException {
    try {
      return client.getObject(
          request -> request.bucket(bucket).key(prefix + key), (_, input) -> readContent(input));
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("read", key, e);
    }
  }

  @Override
  public boolean createObject(String key, byte[] content) throws IOException {
    return writeObject(key, content, /* replaces= */ false);
  }

  @Override
  public void replaceObject(String key, byte[] content) throws IOException {
    writeObject(key, content, /* replaces= */ true);
  }

  @Override
  public void deleteObject(String key) throws IOException {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(prefix + key));
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("delete", key, e);
    }
  }

  @Override
  public List<String> listNames(String directory, String afterName, String beforeName)
      throws IOException {
    String directoryKey = prefix + directory + "/";
    try {
      return client
          .listObjectsV2Paginator(
              request ->
                  request.bucket(bucket).prefix(directoryKey).startAfter(directoryKey + afterName))
          .contents()
          .stream()
          .map(object -> object.key().substring(directoryKey.length()))
          .takeWhile(name -> name.compareTo(beforeName) < 0)
          .toList();
    } catch (SdkException | UncheckedIOException e) {
      throw createFailure("list", directory, e);
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private static byte[] readContent(InputStream input) {
    try {
      return input.readNBytes(MAX_OBJECT_BYTES);
    } catch (IOException e) {
      // The SDK repeats a download that fails in its body only for this exception.
      throw RetryableException.create(e.toString(), e);
    }
  }

  private boolean writeObject(String key, byte[] content, boolean replaces) throws IOException {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(prefix + key).ifNoneMatch(replaces ? null : "*"),
          RequestBody.fromBytes(content));
      return true;
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw createFailure("write", key, e);
    }
  }

  private IOException createFailure(String operation, String key, Exception cause) {
    return new IOException(
        "cannot %s %s: %s".formatted(operation, getLocation(key), cause.getMessage()), cause);
  }
}
