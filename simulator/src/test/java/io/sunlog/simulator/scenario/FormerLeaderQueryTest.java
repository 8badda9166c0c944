package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** LOSS-262. The leader is cut off before it learns of the commit, and keeps running. */
class FormerLeaderQueryTest extends FormerLeaderScenario {
  @Test
  void leaderKeepsItsCopyAlthoughAQueryStallsThroughoutTheInstall() {
    builder.setMaxBatchDuration(ofMillis(1));
    Rule lag = startClusterWithThreeHolders();
    List<Runnable> stalledQueries = new ArrayList<>();
    getReplica(TOKYO_1).interceptQueries(stalledQueries::add);
    submitRead(TOKYO_1, SEAT);
    pollUntil("the query's task", () -> !stalledQueries.isEmpty());
    Rule acknowledgements = network.dropMessages(hasType(Message.AppendAccepted.class));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(5));
    saleIndex = cluster.getStatus(TOKYO_1).lastIndex();
    submitRecords(TOKYO_1, 30);
    cluster.runFor(ofMillis(150));
    network.isolateReplicas(TOKYO_1);
    acknowledgements.releaseMessages();
    lag.releaseMessages();
    // The next leader needs a third holder, which is then rebuilt from a snapshot.
    lag = dropEntriesToReplicasAfter(FRANKFURT_1);
    assertWritesResume(TOKYO_2, SEOUL);
    compactLog(SEOUL);
    getReplica(FRANKFURT_1).wipeDisk();
    getReplica(FRANKFURT_1).startProcess();
    lag.releaseMessages();
    assertWritesResume(getReplicasExcept(TOKYO_1));
    assertThat(listHolders(getAllReplicas())).containsExactly(TOKYO_2, SEOUL);
    awaitMove(LONDON_1, LONDON_1);
    controller.setReplicationQuorum(7);
    cluster.runFor(ofSeconds(2));
    applyToReplicas(SimulatedReplica::killProcess, TOKYO_2, SEOUL);

    network.healAllLinks();
    network.reopenStreams(TOKYO_1);
    cluster.runFor(ofSeconds(10));
    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(TOKYO_1);
    assertThat(listHolders(TOKYO_1)).isEmpty();
    getReplica(TOKYO_1).interceptQueries(Runnable::run);
    stalledQueries.forEach(Runnable::run);

    assertSaleSurvivesTheLossOfTheOtherHolders();
  }
}
