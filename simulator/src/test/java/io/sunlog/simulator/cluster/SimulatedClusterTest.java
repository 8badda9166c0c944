package io.sunlog.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.SeatState;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.state.context.ProtocolEvent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SimulatedClusterTest {
  private final SimulatedCluster cluster = new ClusterBuilder().startCluster();

  @Test
  void keepsSaleAfterLeaderLosesPowerAndFollowerIsWiped() {
    int leader = cluster.awaitReady();
    int follower = (leader + 1) % 9;
    ClientSession session = cluster.awaitSession(follower);
    cluster.awaitCall(
        cluster.submitRequest(
            follower, session.assignSequence(InventoryRequests.createEvent("show", 10))));
    Call order =
        cluster.submitRequest(
            follower, session.assignSequence(InventoryRequests.createOrder("show", "ann", 3)));
    assertThat(cluster.awaitCall(order).isOk()).isTrue();

    cluster.getReplica(leader).losePower();
    cluster.getReplica(follower).wipeDisk();
    cluster.getReplica(follower).startProcess();
    assertThat(cluster.awaitEvent(ProtocolEvent.REJOINED).replica()).isEqualTo(follower);

    Call read =
        cluster.awaitCall(cluster.submitRequest(follower, InventoryRequests.getSeat("show", 3)));
    assertThat(read.getResponse().getSeat().getState()).isEqualTo(SeatState.SEAT_STATE_SOLD);
    assertThat(cluster.checkHistory().writes()).isEqualTo(2);
  }

  @Test
  void completesHandoffOnceHeldMessagesAreReleased() {
    int leader = cluster.awaitReady();
    int target = (leader + 4) % 9;
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedNetwork.Rule rule =
        cluster.getNetwork().holdMessages(envelope -> envelope.recipient() == target);
    Call move = cluster.submitRequest(leader, new Request.MoveLeader(target));
    cluster.runFor(Duration.ofMillis(400));
    assertThat(cluster.findLeader()).isEqualTo(Membership.NO_REPLICA);

    assertThat(move.isOk()).isTrue();

    rule.releaseMessages();
    cluster.runFor(Duration.ofMillis(50));
    assertThat(cluster.findLeader()).isEqualTo(target);
  }
}
