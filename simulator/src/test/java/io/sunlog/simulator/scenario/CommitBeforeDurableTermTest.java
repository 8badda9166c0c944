package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_TRANSFER_STARTED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject.SnapshotFile;
import io.sunlog.core.model.support.Limits;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A follower learns from a new leader that an entry of the old one is committed. */
class CommitBeforeDurableTermTest extends Scenario {
  @Test
  void oldLeaderKeepsRunningIfTheFollowerIsKilledBeforeItsTermIsDurable() {
    assertOldLeaderKeepsRunning(replica -> replica.slowDisk(ofSeconds(20)));
  }

  @Test
  void followerSavesNoSnapshotBeforeItsTermIsDurable() {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(1).build());
    assertOldLeaderKeepsRunning(replica -> replica.hangDiskQueue(DiskRequest.Queue.LOG));
  }

  @Test
  void followerFetchesNoSnapshotOfTheOldTermBeforeItsTermIsDurable() {
    builder.setLimits(new Limits.Builder().setSnapshotIntervalBytes(16 << 10).build());
    startCluster();
    long oldTerm = cluster.getStatus(TOKYO_1).term();
    network.isolateReplicas(LONDON_2);
    long lastIndex = cluster.getStatus(TOKYO_1).lastIndex();
    for (int snapshotCount = 0; snapshotCount < 4; snapshotCount++) {
      awaitOk(submitWrite(TOKYO_1, InventoryRequests.appendRecord(60_000)));
      cluster.runFor(ofSeconds(1));
    }
    network.isolateReplicas(TOKYO_1);
    pollUntil("a new term", () -> cluster.getStatus(LONDON_1).term() > oldTerm);
    cluster.runFor(ofSeconds(2));
    getReplica(LONDON_2).hangDiskQueue(DiskRequest.Queue.LOG);
    List<Message> chunkRequests = new ArrayList<>();
    network.dropMessages(
        envelope -> {
          if (envelope.sender() == LONDON_2
              && Messages.fetches(SnapshotFile.class).test(envelope)) {
            chunkRequests.add(envelope.message());
          }
          return false;
        });
    network.healAllLinks();
    cluster.runFor(ofSeconds(5));
    assertThat(cluster.getStatus(LONDON_2).term()).isGreaterThan(oldTerm);
    assertThat(getReporters(SNAPSHOT_TRANSFER_STARTED)).contains(LONDON_2);
    // The install waits for the log only if the offer has a digest.
    assertThat(chunkRequests).isEmpty();

    restartIsolatedFollower();

    assertThat(cluster.getStatus(LONDON_2).term()).isEqualTo(oldTerm);
    assertThat(cluster.getStatus(LONDON_2).commitIndex()).isLessThanOrEqualTo(lastIndex);
    healAndCheckHistory();
  }

  private void restartIsolatedFollower() {
    network.isolateReplicas(LONDON_2);
    getReplica(LONDON_2).killProcess();
    cluster.runFor(ofSeconds(1));
    getReplica(LONDON_2).repairDiskSpeed();
    getReplica(LONDON_2).startProcess();
  }

  private void assertOldLeaderKeepsRunning(Consumer<SimulatedReplica> delayLogWrites) {
    startCluster();
    long oldTerm = cluster.getStatus(TOKYO_1).term();
    long index = cluster.getStatus(TOKYO_1).lastIndex() + 1;
    network.dropMessages(isTo(TOKYO_1));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(300));
    network.isolateReplicas(TOKYO_1);
    delayLogWrites.accept(getReplica(LONDON_2));
    network.dropMessages(isTo(LONDON_2).and(carriesEntry(entry -> entry.getTerm() > oldTerm)));
    pollUntil("london-2 to commit", () -> cluster.getStatus(LONDON_2).commitIndex() == index);
    cluster.runFor(ofMillis(50));

    restartIsolatedFollower();
    network.releaseAllRules();
    network.healLink(TOKYO_1, LONDON_2);
    cluster.runFor(ofSeconds(2));

    assertThat(cluster.getStatus(LONDON_2).term()).isEqualTo(oldTerm);
    assertThat(getReplica(TOKYO_1).getStopReason()).isNull();
    healAndCheckHistory();
  }
}
