package io.sunlog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeaderPlanTest {
  @Test
  void bestLeaderOfTwoSalesLiesBetweenThem() throws IOException {
    Workload workload = WorkloadReader.readFile(Path.of("../workloads/two-sales.yaml"));
    Topology topology = Topology.load(Path.of("../topologies/paired.yaml"));
    List<String> regions = topology.getRegions();

    assertThat(new LeaderPlan("sale", workload, regions, topology).getRegion(0)).isEqualTo("tokyo");
    assertThat(new LeaderPlan("best", workload, regions, topology).getRegion(0))
        .isEqualTo("virginia");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new LeaderPlan("best", workload, regions, null))
        .withMessage("leader=best needs --topology");
  }
}
