package io.sunlog.archive.store;

import io.sunlog.node.StableApi;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.regions.providers.AwsProfileRegionProvider;
import software.amazon.awssdk.regions.providers.AwsRegionProviderChain;
import software.amazon.awssdk.regions.providers.SystemSettingsRegionProvider;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects under one prefix of a bucket. The server must honor {@code If-None-Match}. */
public final class S3Store implements ObjectStore {
  private static final Pattern URL_PATTERN =
      Pattern.compile("s3://([A-Za-z0-9._-]{3,255})((?:/[^/]+)*)/?");

  private static final int MAX_OVERFLOW_RETRIES = 2;
  private static final int PRECONDITION_FAILED = 412;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(1);

  private final S3Client client;
  private final String bucket;

  /** Whether the SDK adds no checksum of its own. A bucket with Object Lock requires one. */
  private final boolean sendsMd5;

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
    sendsMd5 = client.serviceClientConfiguration().endpointOverride().isPresent();
  }

  /**
   * Returns a builder that finds its credentials and region as the AWS SDK does.
   *
   * @param endpoint a server other than Amazon's. It gets path-style requests, for the region of
   *     {@code $AWS_REGION} or the profile, or else us-east-1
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
            .region(findConfiguredRegion());
  }

  /** Unlike the SDK's default, this does not ask EC2's metadata service. */
  private static Region findConfiguredRegion() {
    try {
      return new AwsRegionProviderChain(
              new SystemSettingsRegionProvider(), new AwsProfileRegionProvider())
          .getRegion();
    } catch (SdkException notConfigured) {
      return Region.US_EAST_1;
    }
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

  /**
   * The SDK ends an attempt by an interrupt and a close. Neither ends a platform thread's blocked
   * TLS write, whose lock the close needs, but a virtual thread's interrupt closes its socket.
   */
  private boolean writeObject(String key, byte[] content, boolean replaces) throws IOException {
    return writeObject(key, content, replaces, MAX_OVERFLOW_RETRIES);
  }

  private boolean writeObject(String key, byte[] content, boolean replaces, int remainingRetries)
      throws IOException {
    FutureTask<Boolean> upload = new FutureTask<>(() -> putObject(key, content, replaces));
    Thread.ofVirtual().name("sunlog-archive-upload").start(upload);
    try {
      return upload.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof IOException failure) {
        throw failure;
      }
      // The JDK's close after that interrupt sends a TLS alert, and calls itself again if the send
      // buffer has no room for it. The socket ends up closed, but the SDK does not retry an Error.
      if (!(e.getCause() instanceof StackOverflowError)) {
        throw new IllegalStateException(e.getCause());
      }
      if (remainingRetries == 0) {
        throw new IOException("the upload of " + getLocation(key) + " has stalled repeatedly");
      }
      return writeObject(key, content, replaces, remainingRetries - 1);
    } catch (InterruptedException e) {
      upload.cancel(/* mayInterruptIfRunning= */ true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the write of " + getLocation(key) + " was interrupted");
    }
  }

  private boolean putObject(String key, byte[] content, boolean replaces) throws IOException {
    PutObjectResponse response;
    try {
      response =
          client.putObject(
              request ->
                  request
                      .bucket(bucket)
                      .key(prefix + key)
                      .ifNoneMatch(replaces ? null : "*")
                      .contentMD5(sendsMd5 ? Md5Utils.md5AsBase64(content) : null),
              RequestBody.fromBytes(content));
    } catch (SdkException | UncheckedIOException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == PRECONDITION_FAILED) {
        return false;
      }
      throw createFailure("write", key, e);
    }
    // The SDK does not read the body, which can be an error document or a proxy's page.
    if (response.eTag() == null && !Arrays.equals(readObject(key), content)) {
      throw new IOException(
          "cannot write %s: the response has the status %d, but no ETag, and the object is not stored"
              .formatted(getLocation(key), response.sdkHttpResponse().statusCode()));
    }
    return true;
  }

  private IOException createFailure(String operation, String key, Exception cause) {
    return new IOException(
        "cannot %s %s: %s".formatted(operation, getLocation(key), cause.getMessage()), cause);
  }
}
