package io.sunlog.node;

import static io.sunlog.node.InProcessCluster.submitRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SunlogNodeTest {
  /** Takes a snapshot every few dozen writes. */
  private static final Limits SMALL_LIMITS =
      new Limits.Builder()
          .setMaxSessionCount(1024)
          .setMaxSessionBytes(1 << 20)
          .setMaxPendingRequests(4096)
          .setMaxBatchBytes(4096)
          .setMaxBacklogBytes(1 << 20)
          .setLogCacheBytes(1024)
          .setSnapshotIntervalBytes(2048)
          .setSnapshotChunkBytes(512)
          .build();

  @TempDir private Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void writesAndReadsThroughEveryReplicaAndPublishesTheFeed() throws IOException {
    cluster = new InProcessCluster(directory, 3, Limits.DEFAULT);
    cluster.startAllNodes();
    SunlogNode node = cluster.getNode(2);
    AtomicLong announcedIndex = new AtomicLong();
    node.addFeedListener(announcedIndex::set);

    for (int gateway = 0; gateway < 3; gateway++) {
      assertThat(cluster.addToCounter(gateway, 10)).isEqualTo(10L * (gateway + 1));
      assertThat(cluster.readCounter((gateway + 1) % 3)).isEqualTo(10L * (gateway + 1));
    }

    long appliedIndex = node.getStatus().appliedIndex();
    cluster.waitUntil(() -> announcedIndex.get() >= appliedIndex);
    FeedPage page = node.readFeed(node.getFirstFeedIndex(), 100, 1 << 20);
    assertThat(page.lastIndex()).isBetween(appliedIndex, node.getLastFeedIndex());
    assertThat(page.records())
        .filteredOn(record -> record.disposition() == AppliedEntry.Disposition.EXECUTED)
        .extracting(record -> CounterMachine.decodeValue(record.result()))
        .containsExactly(10L, 20L, 30L);
  }

  @Test
  void handsOffWithinTheTermWhileWritesArePending() throws IOException {
    cluster = new InProcessCluster(directory, 3, Limits.DEFAULT);
    cluster.startAllNodes();
    int leader = cluster.waitForLeader();
    int target = (leader + 1) % 3;
    int gateway = (leader + 2) % 3;
    cluster.addToCounter(target, 1);
    cluster.waitUntil(() -> cluster.getNode(leader).getStatus().toleratedFailures() == 1);
    cluster.waitUntil(() -> cluster.getNode(leader).getStatus().peers().get(target).isAvailable());
    cluster.waitUntil(
        () -> cluster.getNode(leader).getStatus().peers().get(target).heartbeat().electable());
    long term = cluster.getNode(leader).getStatus().term();

    List<CompletableFuture<Outcome>> writes =
        IntStream.range(0, 500)
            .mapToObj(_ -> cluster.createWrite(gateway, CounterMachine.encodeValue(1)))
            .map(write -> submitRequest(cluster.getNode(gateway), write))
            .toList();
    cluster.executeRequest(gateway, new Request.MoveLeader(target), Outcome.Completed.class);

    assertThat(writes).map(CompletableFuture::join).hasOnlyElementsOfType(Outcome.Written.class);
    assertThat(cluster.readCounter(leader)).isEqualTo(501);
    assertThat(cluster.waitForLeader()).isEqualTo(target);
    assertThat(cluster.getNode(target).getStatus().term()).isEqualTo(term);
  }

  @Test
  void keepsWritesAndSessionsAcrossRestarts() throws IOException {
    cluster = new InProcessCluster(directory, 3, SMALL_LIMITS);
    cluster.startAllNodes();
    int leader = cluster.waitForLeader();
    int follower = (leader + 1) % 3;
    Request firstWrite = cluster.createWrite(leader, CounterMachine.encodeValue(5));
    long firstIndex = cluster.executeRequest(leader, firstWrite, Outcome.Written.class).index();

    cluster.stopNode(leader);
    for (int count = 1; count <= 100; count++) {
      assertThat(cluster.addToCounter(follower, 1)).isEqualTo(5 + count);
    }
    cluster.startNode(leader);
    cluster.waitUntilReady();
    assertThat(cluster.readCounter(leader)).isEqualTo(105);

    cluster.close();
    cluster.startAllNodes();
    assertThat(cluster.executeRequest(follower, firstWrite, Outcome.Written.class).index())
        .isEqualTo(firstIndex);
    assertThat(cluster.readCounter(follower)).isEqualTo(105);
  }

  @Test
  void rejoinsWithAnEmptyDirectory() throws IOException {
    cluster = new InProcessCluster(directory, 3, SMALL_LIMITS);
    cluster.startAllNodes();
    int leader = cluster.waitForLeader();
    int follower = (leader + 1) % 3;
    for (int count = 0; count < 200; count++) {
      cluster.addToCounter(leader, 1);
    }

    cluster.stopNode(follower);
    Files.move(
        cluster.createConfiguration("test", follower).dataDirectory(),
        directory.resolve("removed"));
    cluster.startNode(follower);
    cluster.waitUntilReady();

    assertThat(cluster.readCounter(follower)).isEqualTo(200);
    cluster.waitUntil(() -> cluster.getNode(follower).getStatus().appliedIndex() > 200);

    SunlogNode node = cluster.getNode(follower);
    cluster.waitUntil(() -> node.getLastFeedIndex() > 200);
    assertThat(node.readFeed(1, 1, 1).records()).hasSize(1);
    cluster.waitUntil(
        () -> {
          var self = node.getStatus().peers().get(follower);
          return self.hasCompleteFeed() && self.heartbeat().feed().lastIndex() > 200;
        });
    cluster.stopNode(leader);
    cluster.stopNode((leader + 2) % 3);
    assertThat(node.readFeed(1, 200, 1 << 20).records()).hasSize(200);
  }

  @Test
  void answersPendingAndLaterRequestsWithUnknownWhenClosed() throws IOException {
    cluster = new InProcessCluster(directory, 3, Limits.DEFAULT);
    SunlogNode node = cluster.startNode(0);
    CompletableFuture<Outcome> pending = submitRequest(node, new Request.ReadBarrier());

    node.close();

    assertThat(node.getTerminationFuture()).isCompleted();
    assertThat(pending.getNow(null)).isInstanceOf(Outcome.Unknown.class);
    assertThat(submitRequest(node, new Request.ReadBarrier()).getNow(null))
        .isInstanceOf(Outcome.Unknown.class);
    assertThatIOException().isThrownBy(() -> node.readFeed(1, 1, 1));
  }

  @Test
  void survivesAFailingCallbackButStopsWithTheStateMachinesFailure() throws IOException {
    cluster = new InProcessCluster(directory, 1, Limits.DEFAULT);
    cluster.startAllNodes();
    SunlogNode node = cluster.getNode(0);
    node.submit(
        new Request.ReadBarrier(),
        _ -> {
          throw new IllegalStateException("failure of a callback");
        });
    assertThat(cluster.addToCounter(0, 1)).isEqualTo(1);

    Outcome outcome = submitRequest(node, cluster.createWrite(0, new byte[3])).join();

    assertThat(outcome).isInstanceOf(Outcome.Unknown.class);
    cluster.waitUntil(node.getTerminationFuture()::isDone);
    assertThat(node.getTerminationFuture().exceptionNow())
        .hasStackTraceContaining("a counter value cannot have 3 bytes");
  }

  @Test
  void stopsWhenStorageFails() throws IOException {
    cluster = new InProcessCluster(directory, 1, SMALL_LIMITS);
    cluster.startAllNodes();
    SunlogNode node = cluster.getNode(0);
    cluster.addToCounter(0, 1);

    // The next snapshot cannot create its file.
    Files.move(cluster.createConfiguration("test", 0).dataDirectory(), directory.resolve("moved"));
    cluster.waitUntil(
        () -> {
          submitRequest(node, cluster.createWrite(0, CounterMachine.encodeValue(1))).join();
          return node.getTerminationFuture().isDone();
        });

    assertThat(node.getTerminationFuture().exceptionNow())
        .isInstanceOf(IOException.class)
        .hasMessageContaining("storage in data directory");
  }

  @Test
  void refusesRequestsThatCannotBeEncoded() throws IOException {
    cluster = new InProcessCluster(directory, 3, Limits.DEFAULT);
    SunlogNode node = cluster.startNode(0);
    byte[] query = new byte[Payload.ClientCommand.MAX_COMMAND_BYTES + 1];

    assertThat(submitRequest(node, new Request.Read(query)).join())
        .isEqualTo(new Outcome.Refused("a command or query may have 2097152 bytes, not 2097153"));
    assertThat(submitRequest(node, new Request.MoveLeader(3)).join())
        .isEqualTo(new Outcome.Refused("target must be from 0 to 2, not 3"));
  }

  @Test
  void releasesItsDirectoryAfterAFailedStart() throws IOException {
    cluster = new InProcessCluster(directory, 1, Limits.DEFAULT);
    InetSocketAddress address = cluster.createConfiguration("test", 0).listenAddress();
    try (var _ = new ServerSocket(address.getPort(), 1, address.getAddress())) {
      assertThatIOException()
          .isThrownBy(() -> cluster.startNode(0))
          .withMessageContaining("cannot listen for peers on");
    }
    assertThatIOException()
        .isThrownBy(
            () -> SunlogNode.start(cluster.createConfiguration("other", 0), CounterMachine.FACTORY))
        .withMessageContaining("other");

    cluster.startAllNodes();

    assertThat(cluster.readCounter(0)).isZero();
  }

  @Test
  void rejectsAnInvalidClusterId() throws IOException {
    cluster = new InProcessCluster(directory, 1, Limits.DEFAULT);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> cluster.createConfiguration("x".repeat(65), 0))
        .withMessage("clusterId must have 1 to 64 characters, not 65");
  }
}
