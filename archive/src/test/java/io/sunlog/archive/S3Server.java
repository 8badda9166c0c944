package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.sunlog.archive.store.S3Store;
import io.sunlog.node.transport.LoopbackAddresses;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** A SeaweedFS process on loopback, with the bucket "sales". */
final class S3Server implements AutoCloseable {
  static final String SECRET_KEY = "test-secret";
  private static final String ACCESS_KEY = "test";

  private final Process process;
  private final URI endpoint;
  private final List<File> socketFiles = new ArrayList<>();

  /** Without the program the test is skipped, or fails if SUNLOG_REQUIRE_PROGRAMS is set. */
  S3Server(Path directory) throws IOException {
    assumeTrue(
        System.getenv("SUNLOG_REQUIRE_PROGRAMS") != null
            || Arrays.stream(System.getenv("PATH").split(File.pathSeparator, -1))
                .anyMatch(path -> Files.isExecutable(Path.of(path, "weed"))),
        "weed is not on the PATH");
    Path identities =
        Files.writeString(
            directory.resolve("identities.json"),
            """
            {"identities": [{"name": "test", "actions": ["Admin", "Read", "Write", "List"],
              "credentials": [{"accessKey": "%s", "secretKey": "%s"}]}]}
            """
                .formatted(ACCESS_KEY, SECRET_KEY));
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "server",
                "-s3",
                "-dir=" + directory,
                "-s3.config=" + identities,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=32",
                "-s3.port.iceberg=0",
                "-volume.minFreeSpace=0"));
    List<InetSocketAddress> addresses = new ArrayList<>(LoopbackAddresses.findUnusedAddresses(8));
    endpoint = URI.create("http://127.0.0.1:" + addresses.getFirst().getPort());
    for (String service : List.of("s3", "master", "volume", "filer")) {
      int port = addresses.removeFirst().getPort();
      int grpcPort = addresses.removeFirst().getPort();
      command.add("-%s.port=%d".formatted(service, port));
      command.add("-%s.port.grpc=%d".formatted(service, grpcPort));
      socketFiles.add(new File("/tmp/seaweedfs-%s-%d.sock".formatted(service, port)));
      socketFiles.add(new File("/tmp/seaweedfs-%s-grpc-%d.sock".formatted(service, grpcPort)));
    }
    Path log = directory.resolve("output.txt");
    process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try (S3Client client = createClientBuilder(SECRET_KEY).build()) {
      Conditions.waitUntil(
          () -> {
            assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
            return isConditionRefused(client);
          });
    } catch (RuntimeException | AssertionError e) {
      close();
      throw e;
    }
  }

  S3ClientBuilder createClientBuilder(String secretKey) {
    return S3Store.createClientBuilder(endpoint)
        .credentialsProvider(
            StaticCredentialsProvider.create(AwsBasicCredentials.create(ACCESS_KEY, secretKey)));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
    socketFiles.forEach(File::delete);
  }

  /** The server's locks for conditional writes are ready about 13 s after its start. */
  private static boolean isConditionRefused(S3Client client) {
    try {
      if (client.listBuckets().buckets().isEmpty()) {
        client.createBucket(request -> request.bucket("sales"));
      }
      client.putObject(
          request -> request.bucket("sales").key("probe").ifNoneMatch("*"),
          RequestBody.fromBytes(new byte[1]));
      return false;
    } catch (SdkException e) {
      return e instanceof S3Exception refusal && refusal.statusCode() == 412;
    }
  }
}
