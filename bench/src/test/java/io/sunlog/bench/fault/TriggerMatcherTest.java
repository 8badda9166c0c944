package io.sunlog.bench.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.bench.cluster.Leadership;
import io.sunlog.bench.workload.Fault.Trigger;
import org.junit.jupiter.api.Test;

class TriggerMatcherTest {
  @Test
  void matchesHandoffInProgress() {
    TriggerMatcher matcher = new TriggerMatcher(Trigger.HANDOFF, createLeader("a", 2).build());
    assertThat(matcher.matchStatus(createLeader("a", 2).build())).isEmpty();
    assertThat(
            matcher.matchStatus(
                createLeader("a", 2).setRole("follower").setHandoffTarget("b").build()))
        .contains(new Leadership("a", "b"));
  }

  @Test
  void matchesCompletedHandoffButNoElection() {
    TriggerMatcher matcher = new TriggerMatcher(Trigger.HANDOFF, createLeader("a", 2).build());
    assertThat(matcher.matchStatus(createLeader("b", 3).build())).isEmpty();
    assertThat(matcher.matchStatus(createLeader("c", 3).build()))
        .contains(new Leadership("b", "c"));
  }

  @Test
  void matchesFirstEntryOfQuorumChangeOnCurrentLeaderOnly() {
    TriggerMatcher matcher =
        new TriggerMatcher(Trigger.QUORUM_CHANGE, createLeader("a", 2).build());
    assertThat(matcher.matchStatus(createLeader("deposed", 1).setReadQuorum(7).build())).isEmpty();
    assertThat(matcher.matchStatus(createLeader("a", 2).setReadQuorum(7).build()))
        .contains(new Leadership("a", null));
  }

  private static ReplicaStatus.Builder createLeader(String id, long term) {
    return ReplicaStatus.newBuilder()
        .setId(id)
        .setRole("leader")
        .setTerm(term)
        .setReplicationQuorum(7)
        .setReadQuorum(3);
  }
}
