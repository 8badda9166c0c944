package io.sunlog.server;

import static io.sunlog.server.MonitoredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.BackupFile;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.storage.FeedRetention;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replica returns after the retention of its peers has passed the end of its feed. */
@Timeout(240)
class ExpiredGapTest {
  private static final int RETURNING_REPLICA = 2;

  @Test
  void readWithoutFromStartsAfterTheGap(@TempDir Path directory) throws Exception {
    List<ServerConfiguration> configurations = createConfigurations(directory);
    try (MonitoredCluster cluster = new MonitoredCluster(configurations)) {
      restartReplicaAfterExpiry(cluster, configurations);
      assertThat(
              cluster
                  .sendGet(RETURNING_REPLICA, "/v1/log?event=" + MonitoredCluster.EVENT_ID)
                  .body())
          .contains("log_compacted");
      assertThat(cluster.sendGet(RETURNING_REPLICA, "/v1/log?from=1").body())
          .contains("log_compacted");

      BackupFile backup =
          downloadBackup(configurations.get(RETURNING_REPLICA), directory.resolve("backup"));
      List<Long> indexes = new ArrayList<>();
      backup.readFeed(1, record -> indexes.add(record.entry().getIndex()));
      assertThat(indexes).as("the backup's indexes").startsWith(backup.getFirstFeedIndex());
      assertThat(backup.getFirstFeedIndex()).as("the index after the gap").isGreaterThan(1);
    }
  }

  @Test
  void readStartsAfterTheGapThatOnlyOnePeerReportsAsDeleted(@TempDir Path directory)
      throws Exception {
    List<ServerConfiguration> configurations = createConfigurations(directory);
    try (MonitoredCluster cluster = new MonitoredCluster(configurations)) {
      restartReplicaAfterExpiry(cluster, configurations);

      cluster.stopReplica(1);
      Files.move(configurations.get(1).node().dataDirectory(), directory.resolve("lost"));
      cluster.startReplica(1);
      waitUntil(() -> assertThat(cluster.sendGet(1, "/readyz").statusCode()).isEqualTo(200));

      assertThat(cluster.getJson(RETURNING_REPLICA, "/v1/log").path("truncated_before").asLong())
          .as("truncated_before after the disk replacement")
          .isGreaterThan(1);
    }
  }

  private static List<ServerConfiguration> createConfigurations(Path directory) throws Exception {
    return TestConfigurations.createCluster(directory, 3).stream()
        .map(server -> limitRetention(server, 128 << 10))
        .collect(Collectors.toCollection(ArrayList::new));
  }

  private static void restartReplicaAfterExpiry(
      MonitoredCluster cluster, List<ServerConfiguration> configurations) throws Exception {
    cluster.startCluster();
    cluster.moveLeader(0);
    cluster.sendTraffic(RETURNING_REPLICA);
    cluster.stopReplica(RETURNING_REPLICA);
    // The log is kept for at most 4 snapshots.
    for (int snapshotCount = 0; snapshotCount < 8; snapshotCount++) {
      long snapshotIndex = getSnapshotIndex(cluster);
      while (getSnapshotIndex(cluster) == snapshotIndex) {
        cluster.sendWrite(0, "/v1/log", "'data':'" + "A".repeat(32 << 10) + "'");
      }
    }
    // The writes can end before the leader counts the stopped replica as disconnected.
    waitUntil(
        () ->
            assertThat(cluster.getJson(0, "/v1/log").path("truncated_before").asLong())
                .isGreaterThan(1));
    // The returning replica's own retention deletes nothing.
    configurations.set(
        RETURNING_REPLICA, limitRetention(configurations.get(RETURNING_REPLICA), 1 << 30));
    cluster.startReplica(RETURNING_REPLICA);

    waitUntil(
        () -> {
          JsonNode page = cluster.getJson(RETURNING_REPLICA, "/v1/log");
          assertThat(page.path("truncated_before").asLong()).as("%.300s", page).isGreaterThan(1);
          assertThat(page.path("next_index").asLong()).isGreaterThan(page.path("index").asLong());
        });
  }

  private static BackupFile downloadBackup(ServerConfiguration server, Path file) throws Exception {
    ManagedChannel channel =
        ManagedChannelBuilder.forAddress("localhost", server.grpcAddress().getPort())
            .usePlaintext()
            .build();
    try (OutputStream output = Files.newOutputStream(file)) {
      Iterator<Response> responses =
          SunlogGrpc.newBlockingStub(channel).streamBackup(BackupRequest.getDefaultInstance());
      while (responses.hasNext()) {
        responses.next().getBackupChunk().getData().writeTo(output);
      }
    } finally {
      channel.shutdownNow();
    }
    return BackupFile.verifyFile(file);
  }

  private static long getSnapshotIndex(MonitoredCluster cluster) throws Exception {
    return cluster.getJson(0, "/v1/status").get("snapshot_index").asLong();
  }

  private static ServerConfiguration limitRetention(
      ServerConfiguration server, long retentionBytes) {
    NodeConfiguration node = server.node();
    return new ServerConfiguration(
        new NodeConfiguration(
            node.clusterId(),
            node.membership(),
            node.self(),
            node.dataDirectory(),
            node.listenAddress(),
            node.peerAddresses(),
            node.policy(),
            new FeedRetention(retentionBytes, 1, Duration.ofDays(1)),
            new Limits.Builder().setSnapshotIntervalBytes(64 << 10).setLogCacheBytes(1024).build(),
            false,
            null,
            node.logId()),
        server.grpcAddress(),
        server.httpAddress());
  }
}
