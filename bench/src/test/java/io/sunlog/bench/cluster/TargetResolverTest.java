package io.sunlog.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.bench.cluster.ReplicaProbe.Status;
import io.sunlog.bench.topology.Topology;
import java.io.IOException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TargetResolverTest {
  private static final List<String> RUNNING_IDS = List.of("tokyo-1", "london-1", "seoul-1");

  private static List<String> resolveTargets(Leadership leadership, String... targets)
      throws IOException {
    return new TargetResolver(Topology.loadDefault(), RUNNING_IDS, leadership)
        .resolveTargetLists(List.of(List.of(targets)), new Random(1))
        .getFirst();
  }

  @Test
  void resolvesEachKindOfTarget() throws IOException {
    Leadership leadership = new Leadership("tokyo-1", "virginia-2");
    assertThat(resolveTargets(leadership, "leader", "leader_region", "handoff_target", "london"))
        .containsExactly("tokyo-1", "tokyo-2", "virginia-2", "london-1", "london-2");
    assertThat(resolveTargets(leadership, "random", "leader", "nearest"))
        .containsExactly("london-1", "tokyo-1", "seoul-1");
  }

  @Test
  void refusesTargetsThatNameNoReplica() {
    Leadership leadership = new Leadership("tokyo-1", null);
    assertThatThrownBy(() -> resolveTargets(leadership, "tokyo-3"))
        .hasMessageContaining("unknown target 'tokyo-3'");
    assertThatThrownBy(() -> resolveTargets(leadership, "handoff_target"))
        .hasMessageContaining("needs a handoff in progress");
  }

  @Test
  void ignoresADeposedLeader() {
    assertThat(
            ReplicaProbe.selectLeadership(
                List.of(
                    new Status("a", 1, "a", ""),
                    new Status("c", 2, "b", ""),
                    new Status("d", 3, "", ""))))
        .contains(new Leadership("b", null));
  }

  @Test
  void namesTheOldLeaderDuringAHandoff() {
    assertThat(
            ReplicaProbe.selectLeadership(
                List.of(new Status("a", 2, "b", "b"), new Status("b", 2, "b", ""))))
        .contains(new Leadership("a", "b"));
  }
}
