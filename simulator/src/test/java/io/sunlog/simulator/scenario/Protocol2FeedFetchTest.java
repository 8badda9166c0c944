package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.IndexSet;
import io.sunlog.core.log.Payload.ClusterVersion;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.VersionReport;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Peers of protocol 2 offer no extent for a gap that starts or ends inside one of their records.
 */
class Protocol2FeedFetchTest extends LivenessScenario {
  /** The peers offer no extent for a range within these indexes. */
  private IndexSet refusedIndexes = IndexSet.ofRange(1, Integer.MAX_VALUE);

  @Test
  void gapIsFilledByReads() {
    startCluster();
    assertGapIsFilled(createGap());
  }

  /** e15b2a44 drops a read's reply with a result above its frame limit of 4 MiB. */
  @Test
  @ExpectedToFail(value = "HANG-98", withExceptions = AssertionError.class)
  void gapIsFilledAlthoughPeersDropTheirReadReplies() {
    startCluster();
    network.dropMessages(hasType(Message.FeedReadReply.class));
    SimulatedReplica replica = createGap();
    refusedIndexes = IndexSet.ofRange(1, cluster.getStatus(SEOUL).commitIndex());
    // A wider request, which includes this index, gets an extent.
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(10_000)));

    assertGapIsFilled(replica);
  }

  private SimulatedReplica createGap() {
    for (int count = 0; count < 40; count++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(10_000)));
    }
    cluster.runFor(ofSeconds(1));
    SimulatedReplica replica = getReplica(SEOUL);
    replica
        .getFileSystem()
        .setUnreadableFiles(
            name -> name.startsWith("detached") || name.equals("feed-0000000000000000001"));
    cluster.awaitCondition("a feed read", replica.readFeed(1, 1, 1)::isDone);
    replica.getFileSystem().setUnreadableFiles(name -> name.startsWith("detached"));
    assertThat(replica.hasCompleteFeed()).isFalse();
    return replica;
  }

  private void assertGapIsFilled(SimulatedReplica replica) {
    cluster.runFor(ofSeconds(4));

    assertThat(replica.hasCompleteFeed()).isTrue();
    healAndCheckHistory();
  }

  @Override
  void startProcesses() {
    super.startProcesses();
    network.rewriteMessages(this::rewriteMessage);
  }

  private Message rewriteMessage(Message message) {
    return switch (message) {
      case Message.FeedExtentReply reply when refusedIndexes.containsIndex(reply.gap().last()) ->
          new Message.FeedExtentReply(reply.gap(), null);
      case Message.HeartbeatReply reply -> reportProtocol2(reply);
      default -> message;
    };
  }

  private static Message reportProtocol2(Message.HeartbeatReply reply) {
    VersionReport versions = reply.versions();
    return new Message.HeartbeatReply(
        reply.requesterBootId(),
        reply.sentNanos(),
        reply.logTimeMillis(),
        reply.heapBytes(),
        new VersionReport(
            versions.software(),
            versions.minProtocol(),
            versions.dataDirectoryFormat(),
            versions.backupFormat(),
            new ClusterVersion(2, versions.supported().stateMachine()),
            versions.enabled()),
        reply.disk(),
        reply.term(),
        reply.withholdingNanos(),
        reply.leaseNanos(),
        reply.renewedGrants(),
        0);
  }
}
