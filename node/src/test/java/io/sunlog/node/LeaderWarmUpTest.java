package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.context.ProtocolEvent;
import org.junit.jupiter.api.Test;

class LeaderWarmUpTest {
  @Test
  void coversElectionHandoffGrantRevocationAndFailover() {
    assertThat(new LeaderWarmUp().runCluster())
        .contains(
            ProtocolEvent.ELECTION_WON,
            ProtocolEvent.HANDOFF_COMPLETED,
            ProtocolEvent.GRANT_APPENDED,
            ProtocolEvent.GRANT_RELEASED,
            ProtocolEvent.FAST_VOTE_CAST);
  }
}
