package io.sunlog.bench.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class JvmOptionsTest {
  private static final JvmOptions LARGE_MACHINE = new JvmOptions(32, 128 << 10, true);

  @Test
  void givesSunlogTheOptionsOfTheLauncher() throws IOException {
    assertThat(
            LARGE_MACHINE.getReplicaOptions(
                LocalCluster.REPLICA_MAIN_CLASS, 9, true, Confinement.NONE))
        .containsAll(readOptions("replica.options"));
  }

  @Test
  void gatewayOptionsFollowAndOverrideTheReplicaOptions() throws IOException {
    assertThat(JvmOptions.getGatewayOptions(readOptions("replica.options")))
        .containsSubsequence("-XX:+UseZGC", "-XX:MaxInlineLevel=9", "-XX:MaxInlineLevel=15");
  }

  @Test
  void givesAnotherSystemOnlyItsOwnOptionsAndAFixedHeap() throws IOException {
    List<String> expected = new ArrayList<>(readOptions("baseline.options"));
    expected.addAll(
        List.of("-XX:ActiveProcessorCount=4", "-Xms1536m", "-Xmx1536m", "-XX:+AlwaysPreTouch"));

    assertThat(
            LARGE_MACHINE.getReplicaOptions(FakeReplica.class.getName(), 9, true, Confinement.NONE))
        .containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void omitsOnlyTheHeapSizesAboveAnExtraMaximum() throws IOException {
    List<String> defaults =
        LARGE_MACHINE.getReplicaOptions(LocalCluster.REPLICA_MAIN_CLASS, 9, true, Confinement.NONE);

    assertThat(JvmOptions.mergeOptions(defaults, List.of("-Xmx1g")))
        .contains("-Xms32m")
        .endsWith("-Xmx1g")
        .doesNotContain("-XX:SoftMaxHeapSize=1344m");
    assertThat(JvmOptions.mergeOptions(defaults, List.of("-Xmx1g", "-Xmx2G")))
        .contains("-XX:SoftMaxHeapSize=1344m");
    assertThat(JvmOptions.mergeOptions(defaults, List.of())).isEqualTo(defaults);
  }

  private static List<String> readOptions(String name) throws IOException {
    return Files.readAllLines(Path.of("../distribution/jvm", name)).stream()
        .filter(line -> !line.isBlank() && !line.startsWith("#"))
        .toList();
  }
}
