package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.sunlog.cli.CommandProcesses;
import io.sunlog.client.ReplicaView;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class RollingRestartTest {
  private static final int REPLICA_COUNT = 3;

  @Test
  void failsNoRequestOnAnyTransport(@TempDir Path directory) throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    try (TestDeployment deployment = new TestDeployment(directory, REPLICA_COUNT);
        ExecutorService executor = Executors.newCachedThreadPool()) {
      deployment.writeFiles("");
      for (int replica = 0; replica < REPLICA_COUNT; replica++) {
        deployment.startServer(replica);
      }
      SunlogClient monitor = deployment.connectAdmin(Transport.STREAM);
      waitUntilAllAreReady(monitor);
      List<Future<Integer>> writeCounts = new ArrayList<>();
      try {
        for (Transport transport : Transport.values()) {
          SunlogClient client = deployment.connectAdmin(transport);
          writeCounts.add(executor.submit(() -> writeUntilStopped(client, stopped)));
        }
        for (int replica = 0; replica < REPLICA_COUNT; replica++) {
          deployment.drainServer(replica);
          deployment.startServer(replica);
          waitUntilAllAreReady(monitor);
        }
      } finally {
        stopped.set(true);
      }
      for (Future<Integer> writeCount : writeCounts) {
        assertThat(writeCount.get()).isPositive();
      }
    }
  }

  @Test
  void sigtermDrainsAndExitsWithZero(@TempDir Path directory) throws Exception {
    try (TestDeployment deployment = new TestDeployment(directory, 1)) {
      deployment.writeFiles("");
      Path log = directory.resolve("replica.log");
      Process process =
          CommandProcesses.createProcessBuilder(
                  List.of("serve", "--config=" + deployment.getReplicaFile(0, "sunlog.yaml")))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        SunlogClient client = deployment.connectAdmin(Transport.HTTP);
        client.getInventory().appendRecord(ByteString.copyFromUtf8("x")).getValueOrThrow();
        process.destroy();
        assertThat(process.waitFor()).isZero();
        assertThat(Files.readString(log)).contains("DRAIN_STARTED", "The drain took");
      } finally {
        process.destroyForcibly();
      }
    }
  }

  private static int writeUntilStopped(SunlogClient client, AtomicBoolean stopped) {
    int writeCount = 0;
    for (; !stopped.get(); writeCount++) {
      client.getInventory().appendRecord(ByteString.copyFromUtf8("x")).getValueOrThrow();
    }
    return writeCount;
  }

  private static void waitUntilAllAreReady(SunlogClient client) throws Exception {
    TestDeployment.waitUntil(
        () ->
            client.getReachableReplicas().stream()
                    .map(ReplicaView::status)
                    .filter(status -> status.getReady())
                    .count()
                == REPLICA_COUNT);
  }
}
