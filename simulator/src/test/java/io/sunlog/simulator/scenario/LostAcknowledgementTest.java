package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.DISK_VOUCHED_FOR;
import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A follower restarts while it is cut from some replicas. */
class LostAcknowledgementTest extends Scenario {
  @ParameterizedTest(name = "the other two followers restart too: {0}")
  @ValueSource(booleans = {false, true})
  void leaderDoesNotCountAcknowledgementOfEarlierStart(boolean restartsFollowers) {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    changeReplicationQuorum(4);
    MemoryFileSystem backup = getReplica(VIRGINIA_1).copyDisk();
    Rule entries = network.dropMessages(isTo(VIRGINIA_1).negate().and(carriesEntry(_ -> true)));
    Rule marks = network.dropMessages(isFrom(VIRGINIA_1).and(isTo(TOKYO_1).negate()));
    Call order = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(250));
    network.cutLink(TOKYO_1, VIRGINIA_1);
    getReplica(VIRGINIA_1).rollBackDisk(backup);
    cluster.runFor(ofMillis(150));
    marks.releaseMessages();
    getReplica(VIRGINIA_1).startProcess();
    cluster.awaitEvent(DISK_VOUCHED_FOR);

    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    if (restartsFollowers) {
      // They forget the new boot id, and become voters without a reply from virginia-1.
      network.healAllLinks();
      network.isolateReplicas(VIRGINIA_1);
      applyToReplicas(SimulatedReplica::restartProcess, TOKYO_2, SEOUL);
      cluster.runFor(ofMillis(1050));
      network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    }
    entries.releaseMessages();
    cluster.runFor(ofMillis(400));

    assertThat(cluster.getStatus(SEOUL).lastIndex())
        .isEqualTo(cluster.getStatus(TOKYO_1).lastIndex());
    assertThat(getEvents(LEADER_STEPPED_DOWN)).isEmpty();
    assertThat(order.isOk()).as("acknowledged with 3 copies").isFalse();
    healAndCheckHistory();
  }

  @Test
  void followersThatCannotReachEachOtherStillFormQuorum() {
    startCluster();
    changeReplicationQuorum(4);
    network.cutLink(SEOUL, VIRGINIA_1);
    getReplica(VIRGINIA_1).restartProcess();
    cluster.runFor(ofSeconds(3));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(3));

    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL, VIRGINIA_1);

    assertThat(sellSeat(TOKYO_1, SEAT).getLatency()).isLessThan(ofMillis(200));
    healAndCheckHistory();
  }
}
