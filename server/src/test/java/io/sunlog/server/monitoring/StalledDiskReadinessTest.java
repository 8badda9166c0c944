package io.sunlog.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.state.Drain;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.Measurements;
import io.sunlog.core.tuning.ExportedState;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Replica 0 leads 9 replicas, all of which are in sync with it. */
class StalledDiskReadinessTest {
  @Test
  void stalledFollowerIsNotReadyAndIsNoCompleteFeedCopy() {
    ReplicaStatus status = createStatus(1, Set.of(1, 2));

    assertThat(HealthChecks.checkReadiness(status, 0))
        .extracting(HealthChecks.Failure::reason)
        .isEqualTo("disk_stalled");
    assertThat(status.countCompleteFeedCopies()).isEqualTo(7);
    assertThat(HealthChecks.checkReadiness(createStatus(3, Set.of(1, 2)), 0)).isNull();
  }

  @Test
  void stallOfTheLeaderOrOfAMajorityDoesNotChangeReadiness() {
    for (Set<Integer> stalled : List.of(Set.of(0, 1), Set.of(1, 2, 3, 4, 5))) {
      for (int replica : stalled) {
        assertThat(HealthChecks.checkReadiness(createStatus(replica, stalled), 0)).isNull();
      }
    }
  }

  private static ReplicaStatus createStatus(int self, Set<Integer> stalledReplicas) {
    return new ReplicaStatus(
        self,
        self == 0 ? ReplicaStatus.Role.LEADER : ReplicaStatus.Role.FOLLOWER,
        VoterState.VOTER,
        1,
        0,
        -1,
        -1,
        /* leaderLinkLossy= */ false,
        /* stateUnconfirmed= */ false,
        true,
        Drain.Phase.NONE,
        new QuorumConfiguration(3, 3),
        7,
        0,
        0,
        0,
        0,
        IndexSet.EMPTY,
        /* formerClusterId= */ null,
        0,
        false,
        List.of(),
        TuningPolicy.AUTOMATIC_WITH_LEASES,
        ExportedState.NONE,
        0,
        0,
        0,
        Measurements.NONE,
        new MemoryUse(0, 0, null, 0),
        List.of(),
        List.of(),
        IntStream.range(0, 9)
            .mapToObj(replica -> createPeer(stalledReplicas.contains(replica)))
            .toList());
  }

  private static ReplicaStatus.PeerStatus createPeer(boolean diskStalled) {
    var heartbeat =
        new Message.Heartbeat(
            Epoch.createRoot(1, 1),
            1,
            0,
            /* leader= */ 0,
            0,
            VoterState.VOTER,
            DurableWatermark.NONE,
            LogPosition.ORIGIN,
            /* commitIndex= */ 0,
            LogPosition.ORIGIN,
            false,
            diskStalled,
            true,
            true,
            false,
            Candidacy.UNKNOWN_DISTANCE,
            Candidacy.NONE,
            ElectionState.NONE,
            new int[9],
            new int[9],
            0,
            0,
            FeedCoverage.EMPTY,
            /* stateDigest= */ 0,
            new Telemetry(GatewayLoad.NONE, true, new long[4], 0, 0, null, List.of()));
    return new ReplicaStatus.PeerStatus(true, false, true, 0, 0, 0, heartbeat);
  }
}
