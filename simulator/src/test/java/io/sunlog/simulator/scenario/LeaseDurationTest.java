package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.Heartbeat;
import io.sunlog.core.model.message.Message.HeartbeatReply;
import io.sunlog.core.model.request.Request.MoveLeader;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Promises and renewals whose duration follows the round trips. */
class LeaseDurationTest extends GrantScenario {
  /** Without Virginia, Tokyo's majority includes its most distant peers. */
  @Test
  void readsUseLeasesThroughOneLostHeartbeat() {
    startClusterWithGrant();
    applyToReplicas(SimulatedReplica::killProcess, VIRGINIA_1, VIRGINIA_2);
    cluster.getDefaultCaller().setMinTokenAge(ofMillis(650));
    cluster.runFor(ofSeconds(1));
    List<Call> leaseReads = pollSeat(TOKYO_1);
    List<Call> regionalReads = pollSeat(HOLDER);

    for (int gateway : new int[] {TOKYO_1, HOLDER}) {
      Rule loss = network.dropMessages(isFrom(gateway).and(hasType(Heartbeat.class)));
      cluster.runFor(ofMillis(110));
      loss.releaseMessages();
      assertThat(loss.getMatchCount()).isGreaterThanOrEqualTo(8);
      cluster.runFor(ofSeconds(1));
    }
    healAndCheckHistory();

    assertThat(leaseReads).map(Scenario::getStrategy).containsOnly(ReadStrategy.LEASE);
    assertThat(regionalReads).map(Scenario::getStrategy).containsOnly(ReadStrategy.REGIONAL);
  }

  @Test
  void shorterDurationDoesNotEndEarlierPromise() {
    useShortLinks();
    startCluster();
    for (int replica : getReplicasExcept(TOKYO_2)) {
      network.delayOneWay(TOKYO_2, replica, ofMillis(700));
    }
    cluster.runFor(ofSeconds(3));
    getReplica(TOKYO_2).killProcess();
    long shortestNanos = SHORTEST_LEASE.toNanos();
    List<Envelope> shortPromises =
        recordMessages(
            isFrom(SEOUL)
                .and(hasType(HeartbeatReply.class, reply -> reply.leaseNanos() == shortestNanos)));
    pollUntil("a short promise", () -> !shortPromises.isEmpty());
    sellSeat(TOKYO_1, SEAT);

    getReplica(TOKYO_1).killProcess();
    cluster.runFor(ofMillis(650));

    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void successorWaitsForLongestRenewalThatItsPredecessorCanHaveSent() {
    useShortLinks();
    startCluster();
    grantEvent(HOLDER);
    network.delayOneWay(LONDON_2, TOKYO_1, ofMillis(700));
    cluster.runFor(ofSeconds(3));
    network.dropMessages(isTo(HOLDER).and(hasType(Message.ReleaseRequest.class)));

    cluster.submitRequest(TOKYO_1, new MoveLeader(TOKYO_2));
    long handoffNanos = cluster.awaitEvent(HANDOFF_STARTED).timeNanos();
    controller.revokeGrants();

    long expiryNanos = cluster.awaitEvent(GRANT_EXPIRED).timeNanos();
    assertThat(ofNanos(expiryNanos - handoffNanos)).isGreaterThan(ofSeconds(1));
    healAndCheckHistory();
  }
}
