package io.sunlog.bench.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** The content of {@code cluster.json}: how clients and scripts reach a local cluster. */
public record ClusterFile(
    int version, String clusterId, List<Replica> replicas, List<Gateway> gateways) {
  static final int VERSION = 1;
  static final String FILE_NAME = "cluster.json";

  /**
   * One replica, with addresses that bypass the delay relay.
   *
   * @param http a URL such as {@code http://127.0.0.1:7002}
   * @param grpc an address such as {@code 127.0.0.1:7001}
   * @param pid the id of the replica's latest process, which may have exited
   */
  public record Replica(
      String id, String region, String http, String grpc, long pid, String dataDir) {}

  /** One gateway, with the fields of a {@link Replica}. */
  public record Gateway(String id, String region, String http, String grpc, long pid) {}

  /** Reads {@code directory/cluster.json}. */
  public static ClusterFile read(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(
          "%s does not exist; start a cluster with 'sunlog cluster up --dir %s'"
              .formatted(file, directory));
    }
    ClusterFile content =
        JsonFiles.readFile(file, ClusterFile.class, Map.of("gateways", List.of()));
    if (content.version != VERSION) {
      throw new IOException(file + " has version " + content.version + ", expected " + VERSION);
    }
    return content;
  }

  /** Like {@link #read}, but refuses a stopped cluster, whose ports another may now be using. */
  public static ClusterFile readRunningCluster(Path directory) throws IOException {
    ClusterFile content = read(directory);
    ClusterDirectory files = new ClusterDirectory(directory);
    if (files.hasState() && !files.readState().hasRunningProcess()) {
      throw new IOException(
          "the cluster in %s is not running; start it with 'sunlog cluster up --dir %s'"
              .formatted(directory, directory));
    }
    return content;
  }

  void write(Path directory) throws IOException {
    JsonFiles.writeFile(directory.resolve(FILE_NAME), this);
  }
}
