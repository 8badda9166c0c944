package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.node.TrainingCluster;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void coversElectionHandoffGrantRevocationSnapshotFailoverAndExpiry() {
    TrainingCluster.Coverage coverage = WarmUp.runTraining();

    assertThat(coverage.events())
        .contains(
            ProtocolEvent.ELECTION_WON,
            ProtocolEvent.HANDOFF_COMPLETED,
            ProtocolEvent.GRANT_APPENDED,
            ProtocolEvent.GRANT_RELEASED,
            ProtocolEvent.SNAPSHOT_SAVED,
            ProtocolEvent.FAST_VOTE_CAST);
    assertThat(coverage.scheduledCommandApplied()).isTrue();
  }
}
