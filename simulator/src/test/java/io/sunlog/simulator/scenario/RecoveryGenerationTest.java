package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.ELECTION_STARTED;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Request.Recover;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;

/** Each recovery has its own term and index range, whatever the surviving disks remember. */
class RecoveryGenerationTest extends Scenario {
  private static final long START_CLOCK_MICROS = 1_800_000_000_000_000L;

  private long clockLagMicros;

  @Test
  void directoryOfRecoveryThatNoSurvivorRemembersIsFenced() {
    assertSecondRecoveryFromOneCopyFencesTheFirst(() -> getReplica(LONDON_1).losePower());
  }

  @Test
  void markOrdersTwoRecoveriesAlthoughTheClockWasSetBack() {
    assertSecondRecoveryFromOneCopyFencesTheFirst(() -> clockLagMicros = 3_600_000_000L);
  }

  @Test
  void peersMarkOrdersTwoRecoveriesAlthoughTheWinnerRebooted() {
    assertSecondRecoveryFromOneCopyFencesTheFirst(
        () -> {
          clockLagMicros = 3_600_000_000L;
          applyToReplicas(SimulatedReplica::losePower, getReplicasExcept(TOKYO_2));
        });
  }

  private void assertSecondRecoveryFromOneCopyFencesTheFirst(Runnable faultBetweenRecoveries) {
    startCluster();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem survivor = getReplica(LONDON_1).copyDisk();
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());
    long lostIndex = sellSeat(LONDON_1, SEAT).getResponse().getIndex();
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem oldDirectory = getReplica(SEOUL).copyDisk();

    faultBetweenRecoveries.run();
    getReplica(LONDON_1).restoreFiles(survivor);
    replaceDisks(getReplicasExcept(LONDON_1));
    awaitOk(confirmRecovery());

    assertThat(sellSeat(LONDON_1, SEAT).getResponse().getIndex()).isGreaterThan(lostIndex);
    assertFenced(SEOUL, oldDirectory);
  }

  @Test
  void directoryThatVotedInFailedRecoveryIsFenced() {
    startCluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    confirmRecovery();
    int candidate = cluster.awaitEvent(ELECTION_STARTED).replica();
    network.isolateReplicas(candidate);
    cluster.runFor(ofSeconds(1));
    MemoryFileSystem oldDirectory = getReplica(candidate).copyDisk();

    replaceDisks(candidate);
    awaitOk(confirmRecovery());

    assertFenced(candidate, oldDirectory);
  }

  /** A later restore starts at the clock. */
  @Test
  void repeatedRecoveriesIssueNoIndexAheadOfTheClock() {
    startCluster();
    for (int seat = 0; seat < 2; seat++) {
      replaceDisks(getReplicasExcept(seat == 0 ? LONDON_1 : LONDON_2));
      awaitOk(confirmRecovery());

      assertThat(sellSeat(LONDON_1, seat).getResponse().getIndex()).isLessThan(getClockMicros());
      cluster.runFor(ofSeconds(1));
    }
  }

  @Test
  void recoveryIsAcknowledgedOnlyOnceThreeFeedsHaveItsEntry() {
    startCluster();
    replaceDisks(TOKYO_1, TOKYO_2, SEOUL);
    var recovery = prepareChange(LONDON_1, new Recover(true, getClockMicros()));
    network.dropMessages(envelope -> envelope.message() instanceof Message.FeedChunk);

    assertThat(cluster.awaitCall(cluster.submitRequest(LONDON_1, recovery)).isOk()).isFalse();

    assertThat(cluster.getAppliedEntries())
        .anyMatch(record -> record.entry().decodePayload() instanceof Payload.Recovery);
    network.releaseAllRules();
    cluster.runFor(ofSeconds(5));
    awaitOk(cluster.submitRequest(LONDON_1, recovery));
  }

  private void assertFenced(int replica, MemoryFileSystem directory) {
    cluster.awaitReady();
    getReplica(replica).rollBackDisk(directory);
    getReplica(replica).expectFailure();
    getReplica(replica).startProcess();
    cluster.runFor(ofSeconds(2));

    assertThat(getReplica(replica).getStopReason()).contains("fenced");
    getReplica(replica).wipeDisk();
    healAndCheckHistory();
  }

  private long getClockMicros() {
    return START_CLOCK_MICROS + cluster.getNowNanos() / 1000 - clockLagMicros;
  }

  private Call confirmRecovery() {
    return cluster.submitRequest(LONDON_1, new Recover(true, getClockMicros()));
  }

  private void replaceDisks(int... replicas) {
    cluster.acceptRecoveryLoss();
    applyToReplicas(SimulatedReplica::wipeDisk, replicas);
    cluster.runFor(ofSeconds(1));
    network.healAllLinks();
    applyToReplicas(SimulatedReplica::startProcess, getAllReplicas());
    cluster.runFor(ofSeconds(5));
  }
}
