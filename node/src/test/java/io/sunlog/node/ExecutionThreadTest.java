package io.sunlog.node;

import static io.sunlog.node.InProcessCluster.submitRequest;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that run every batch of commands on the execution thread. */
final class ExecutionThreadTest {

  @TempDir private Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void backupsUnderLoadHoldExactlyTheWritesUpToTheirIndex() throws IOException {
    SunlogNode node = startCluster();
    List<CompletableFuture<Outcome>> writes = new ArrayList<>();
    List<CompletableFuture<Backup>> backups = new ArrayList<>();

    for (int count = 0; count < 1000; count++) {
      writes.add(submitRequest(node, cluster.createWrite(0, CounterMachine.encodeValue(1))));
      backups.add(node.captureBackup());
      writes.get(Math.max(0, count - 20)).join();
    }

    List<Long> writeIndexes =
        writes.stream().map(write -> ((Outcome.Written) write.join()).index()).toList();
    for (CompletableFuture<Backup> backup : backups) {
      StateImage image = backup.join().image();
      ByteArrayOutputStream bytes = new ByteArrayOutputStream();
      image.stateMachine().writeTo(new DataOutputStream(bytes));
      assertThat(CounterMachine.decodeValue(bytes.toByteArray()))
          .isEqualTo(writeIndexes.stream().filter(index -> index <= image.index()).count());
    }
    assertThat(cluster.readCounter(1)).isEqualTo(1000);
  }

  @Test
  void failureOfTheStateMachineStopsTheReplica() throws IOException {
    SunlogNode node = startCluster();

    Outcome outcome = submitRequest(node, cluster.createWrite(0, new byte[3])).join();

    assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    cluster.waitUntil(node.getTerminationFuture()::isDone);
    assertThat(node.getTerminationFuture().exceptionNow())
        .hasStackTraceContaining("a counter value cannot have 3 bytes")
        .hasStackTraceContaining("ThreadPoolExecutor");
  }

  @Test
  void stateMachineThatHangsOnTheLeaderCausesAFailover() throws IOException {
    cluster = new InProcessCluster(directory, 3, InProcessCluster.BACKGROUND_LIMITS);
    AtomicInteger hungReplica = new AtomicInteger(Membership.NO_REPLICA);
    CompletableFuture<Void> endOfHang = new CompletableFuture<>();
    for (int replica : List.of(0, 1, 2)) {
      cluster.startNode(
          replica,
          CounterMachine.createFactory(
              () -> {
                if (hungReplica.get() == replica) {
                  endOfHang.join();
                }
              }));
    }
    cluster.waitUntilReady();
    int leader = cluster.waitForLeader();
    int gateway = (leader + 1) % 3;
    long term = cluster.getNode(leader).getStatus().term();

    hungReplica.set(leader);
    try {
      assertThat(cluster.addToCounter(gateway, 1)).isEqualTo(1);
      cluster.waitUntil(() -> cluster.getNode(gateway).getStatus().term() > term);
      assertThat(cluster.addToCounter(gateway, 1)).isEqualTo(2);
    } finally {
      endOfHang.complete(null);
    }
  }

  private SunlogNode startCluster() throws IOException {
    cluster = new InProcessCluster(directory, 3, InProcessCluster.BACKGROUND_LIMITS);
    cluster.startAllNodes();
    return cluster.getNode(cluster.waitForLeader());
  }
}
