package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.server.monitoring.Diagnosis;
import io.sunlog.simulator.cluster.InventoryRequests;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A gateway's direct route to the leader fails, and a route through its peers works. */
class BrokenRouteTest extends LivenessScenario {
  @BeforeEach
  void startIdleCluster() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startCluster();
  }

  @Test
  @ExpectedToFail(value = "HANG-368", withExceptions = AssertionError.class)
  void largeWriteCompletesAlthoughTheLinkToTheLeaderDropsIt() {
    dropProposalsToLeader();

    assertThat(resendLargeWrite()).as("the write succeeded in 3 attempts").isTrue();
  }

  @Test
  @ExpectedToFail(value = "OTHER-386", withExceptions = AssertionError.class)
  void gatewayWhoseWritesTimeOutIsNotDiagnosedAsHealthy() {
    dropProposalsToLeader();

    boolean succeeded = resendLargeWrite();

    ReplicaStatus status = cluster.getStatus(FRANKFURT_1);
    Diagnosis diagnosis =
        Diagnosis.diagnoseCluster(cluster.getMembership(), status, status.createdNanos());
    assertThat(succeeded || diagnosis.state() != Diagnosis.State.HEALTHY)
        .as("the write succeeded, or %s names the fault", diagnosis)
        .isTrue();
  }

  @Test
  @ExpectedToFail(value = "HANG-368", withExceptions = AssertionError.class)
  void gatewayTwoHopsFromTheLeaderServesWrites() {
    cutLinks(FRANKFURT_1, getReplicasExcept(FRANKFURT_1, FRANKFURT_2));
    cutLinks(FRANKFURT_2, TOKYO_1);
    cluster.runFor(ofSeconds(3));

    assertWritesResume(FRANKFURT_1, FRANKFURT_2);
  }

  /** Only the large write is proposed, so this equals a link that drops large packets. */
  private void dropProposalsToLeader() {
    network.dropMessages(
        isFrom(FRANKFURT_1).and(isTo(TOKYO_1)).and(Messages.hasType(Message.Propose.class)));
  }

  /** Returns whether one of 3 attempts succeeded. The third starts after 10 s. */
  private boolean resendLargeWrite() {
    Request write = session.assignSequence(InventoryRequests.appendRecord(4000));
    for (int attempt = 0; attempt < 3; attempt++) {
      if (cluster.awaitCall(cluster.submitRequest(FRANKFURT_1, write)).isOk()) {
        return true;
      }
    }
    return false;
  }
}
