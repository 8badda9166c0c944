package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_FLAGGED;
import static io.sunlog.core.state.context.ProtocolEvent.REJOINED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_SAVED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader restarts without its last commit index, and seoul-1 has a snapshot after that. */
class MissingDigestTest extends Scenario {
  /** Without its log, only the snapshot of seoul-1 shows that the leader was not reverted. */
  @Test
  void intactLeaderKeepsRunningBesideAPeerWithACorruptLog() {
    killLeaderAfterSnapshot();
    getReplica(SEOUL).corruptDisk(MissingDigestTest::corruptLogSegments);

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, SEOUL);

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(getReporters(DISK_FLAGGED)).containsExactly(SEOUL);
  }

  @Test
  void intactLeaderKeepsRunningBesideAnIntactPeer() {
    killLeaderAfterSnapshot();

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, SEOUL);
    cluster.runFor(ofSeconds(2));

    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    healAndCheckHistory();
  }

  /** Others commit the entry, and seoul-1 saves its snapshot before its own fsync of the log. */
  @Test
  void intactLeaderKeepsRunningBesideAPeerWhoseSnapshotIsAheadOfItsLog() {
    killLeaderAfterSnapshot(() -> getReplica(SEOUL).hangDiskQueue(DiskRequest.Queue.LOG));
    getReplica(SEOUL).repairDiskSpeed();

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, SEOUL);

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(getEvents(DISK_FLAGGED)).isEmpty();
    healAndCheckHistory();
  }

  /** Such a snapshot's digest is 0, which cannot confirm the leader's last entry. No peer can. */
  @Test
  void intactLeaderRejoinsWithoutARestartBesideASnapshotOfAnEarlierRelease() {
    restartLeaderBesideSnapshotWithoutDigest();
    network.rewriteMessages(MissingDigestTest::eraseDigests);

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(getReporters(DISK_FLAGGED)).containsExactly(TOKYO_1);
    healAndCheckHistory();
    assertThat(getReporters(REJOINED)).containsExactly(TOKYO_1);
    assertThat(getReplica(TOKYO_1).getStopReason()).isNull();
  }

  @Test
  @ExpectedToFail(value = "CRASH-358", withExceptions = AssertionError.class)
  void intactDiskIsNotFlaggedIfNoPeerCanConfirmItsLastEntry() {
    restartLeaderBesideSnapshotWithoutDigest();
    network.rewriteMessages(MissingDigestTest::eraseDigests);

    cluster.runFor(ofSeconds(2));

    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
  }

  @Test
  void intactDiskIsNotFlaggedIfTheConfirmationFollowsTheSnapshotsCheck() {
    restartLeaderBesideSnapshotWithoutDigest();
    Rule confirmations = network.holdMessages(isTo(TOKYO_1).and(isFrom(SEOUL).negate()));
    cluster.runFor(ofMillis(600));

    confirmations.releaseMessages();
    cluster.runFor(ofSeconds(2));

    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
    healAndCheckHistory();
  }

  /** The next leader's heartbeats arrive, and none of its entries. */
  @Test
  void intactFollowerKeepsRunningBesideASnapshotOfAnEarlierRelease() {
    restartLeaderBesideSnapshotWithoutDigest();
    network.releaseAllRules();
    network.rewriteMessagesFrom(ReplicaSets.of(SEOUL), MissingDigestTest::eraseDigests);
    network.dropMessages(isTo(TOKYO_1, SEOUL).and(carriesEntry(_ -> true)));
    network.dropMessages(isFrom(TOKYO_1, SEOUL).and(hasType(Message.VoteRequest.class)));
    Rule snapshotHolder = network.holdMessages(isFrom(SEOUL).and(isTo(TOKYO_1)));
    pollUntil("another leader", () -> cluster.getStatus(TOKYO_1).leader() > TOKYO_1);
    cluster.runFor(ofSeconds(1));

    snapshotHolder.releaseMessages();

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
  }

  /** No digest of another peer arrives, as if they had compacted their logs past the entry. */
  @Test
  void intactFollowerRejoinsWithoutARestartIfNoPeerCanConfirmItsLastEntry() {
    restartLeaderBesideSnapshotWithoutDigest();
    network.releaseAllRules();
    network.rewriteMessagesFrom(ReplicaSets.of(SEOUL), MissingDigestTest::eraseDigests);
    network.dropMessages(
        isTo(TOKYO_1).and(isFrom(SEOUL).negate()).and(hasType(Message.ContinuityCheck.class)));
    network.dropMessages(isTo(TOKYO_1, SEOUL).and(carriesEntry(_ -> true)));
    network.dropMessages(isFrom(TOKYO_1, SEOUL).and(hasType(Message.VoteRequest.class)));
    Rule snapshotHolder = network.holdMessages(isFrom(SEOUL).and(isTo(TOKYO_1)));
    pollUntil("another leader", () -> cluster.getStatus(TOKYO_1).leader() > TOKYO_1);
    cluster.runFor(ofSeconds(1));
    // The promotion has ended the monitor's permission of a flag.
    getReplica(TOKYO_1).corruptDisk(_ -> {});

    snapshotHolder.releaseMessages();

    assertThatCode(() -> cluster.runFor(ofSeconds(2))).doesNotThrowAnyException();
    assertThat(getReporters(DISK_FLAGGED)).containsExactly(TOKYO_1);
    healAndCheckHistory();
    assertThat(getReporters(REJOINED)).containsExactly(TOKYO_1);
    assertThat(getReplica(TOKYO_1).getStopReason()).isNull();
  }

  @Test
  void intactDiskIsNotFlaggedBesideASnapshotOfAnEarlierRelease() {
    restartLeaderBesideSnapshotWithoutDigest();

    cluster.runFor(ofSeconds(2));

    assertThat(getReporters(DISK_FLAGGED)).isEmpty();
  }

  private void restartLeaderBesideSnapshotWithoutDigest() {
    killLeaderAfterSnapshot(() -> getReplica(SEOUL).hangDiskQueue(DiskRequest.Queue.LOG));
    getReplica(SEOUL).repairDiskSpeed();
    network.rewriteMessagesFrom(ReplicaSets.of(SEOUL), MissingDigestTest::eraseDigests);
    // Changes no file. The monitor then allows the flag, which a fork would need.
    getReplica(TOKYO_1).corruptDisk(_ -> {});

    applyToReplicas(SimulatedReplica::startProcess, TOKYO_1, SEOUL);
  }

  private static Message eraseDigests(Message message) {
    return message instanceof Message.ContinuityCheck(long number, boolean reply, PeerEvidence seen)
        ? new Message.ContinuityCheck(
            number,
            reply,
            new PeerEvidence(
                seen.bootId(),
                seen.mark(),
                seen.answeredSentNanos(),
                seen.entries().stream()
                    .map(entry -> new PeerEvidence.EntryDigest(entry.position(), 0))
                    .toList()))
        : message;
  }

  private void killLeaderAfterSnapshot() {
    killLeaderAfterSnapshot(() -> {});
  }

  private void killLeaderAfterSnapshot(Runnable faultBeforeWrite) {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(4096).build());
    startCluster();
    faultBeforeWrite.run();
    getReplica(TOKYO_1).hangDiskQueue(DiskRequest.Queue.SNAPSHOT);
    awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(20_000)));
    pollUntil("the snapshot", () -> getReporters(SNAPSHOT_SAVED).contains(SEOUL));
    cluster.runFor(ofMillis(10));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_1, SEOUL);
    // A power loss can drop this file's last write.
    try {
      getReplica(TOKYO_1).getFileSystem().deleteFile("commit-position");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    getReplica(TOKYO_1).repairDiskSpeed();
    network.dropMessages(hasType(Message.VoteRequest.class).or(hasType(Message.FastVote.class)));
  }

  private static void corruptLogSegments(MemoryFileSystem fileSystem) {
    try {
      for (String name : fileSystem.listFiles()) {
        if (name.matches("log-\\d+")) {
          fileSystem.flipBit(name, 44, 0);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
