package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_COMPLETED;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Message.Propose;
import io.sunlog.core.model.message.Message.ProxyBatchMessage;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProxyTest extends Scenario {
  @BeforeEach
  void cutGatewayFromLeader() {
    startCluster();
    network.cutLink(LONDON_1, TOKYO_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() == LONDON_2);
  }

  @Test
  void repeatedProxyRequestIsAdmittedOnce() {
    Rule lostProposals = network.dropMessages(hasType(Propose.class));
    List<Envelope> proxyRequests =
        recordMessages(hasType(ProxyBatchMessage.class).and(isTo(LONDON_2)));

    Call sale = submitOrder(LONDON_1, SEAT);
    pollUntil("two repetitions of the request", () -> proxyRequests.size() == 3);

    assertThat(cluster.getStatus(LONDON_2).pendingRequestCount()).isOne();
    lostProposals.releaseMessages();
    awaitOk(sale);
    healAndCheckHistory();
  }

  @Test
  void gatewayCutFromLeaderMovesTheLeader() {
    // The gateway does not reach the target either, so only the proxy can report the completion.
    network.cutLink(LONDON_1, VIRGINIA_1);

    awaitMove(LONDON_1, VIRGINIA_1);

    assertThat(cluster.findLeader()).isEqualTo(VIRGINIA_1);
    assertThat(getReporters(HANDOFF_COMPLETED)).containsExactly(VIRGINIA_1);
    assertThat(getEvents(ELECTION_STARTED)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void gatewayCutFromLeaderChangesThePolicy() {
    awaitOk(
        cluster.submitRequest(LONDON_1, new ChangePolicy(Setting.PINNED_REPLICATION_QUORUM, 5)));

    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(5);
    healAndCheckHistory();
    awaitStatus("all to have the pin", status -> status.policy().pinnedReplicationQuorum() == 5);
  }

  @Test
  void noGatewayProxiesWhileAllHaveLostTheLeader() {
    startCluster();
    startLoad(getReplicasExcept(TOKYO_1));
    cluster.runFor(ofSeconds(1));
    List<Envelope> proxyRequests = recordMessages(hasType(ProxyBatchMessage.class));

    getReplica(TOKYO_1).killProcess();
    awaitElection();
    cluster.runFor(ofSeconds(1));

    assertThat(proxyRequests).isEmpty();
    assertLoadSucceeded(ofSeconds(2));
    healAndCheckHistory();
  }
}
