package io.sunlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.bench.load.ClientPool.Route;
import io.sunlog.bench.load.ConnectionPlan.RegionClients;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ConnectionPlanTest {
  @Test
  void usesAsFewProcessesAsTheLimitAllows() throws IOException {
    assertThat(countSockets("one-sale", new ConnectionPlan(Transport.STREAM, 30_000, 19_000)))
        .containsExactly(18_000L, 12_000L);
    assertThat(countSockets("one-sale", new ConnectionPlan(Transport.STREAM, 30_000, 30_000)))
        .containsExactly(30_000L);
  }

  @Test
  void givesWritesMoreShardsThanReadsAtTheSameRate() throws IOException {
    ConnectionPlan plan = new ConnectionPlan(Transport.STREAM, 0, 19_000);

    // Each shard has one connection to each of two gateways.
    assertThat(countSockets("watched-sale", plan)).containsExactly(6L);
    assertThat(countSockets("gateway-peak", plan)).containsExactly(6L);
  }

  @Test
  void keepsFullHttpPoolsWithinTheLimit() throws IOException {
    for (int limit : List.of(512, 19_000)) {
      assertThat(countSockets("follow-the-sun", new ConnectionPlan(Transport.HTTP, 0, limit)))
          .hasSizeGreaterThan(1)
          .allMatch(socketCount -> socketCount <= limit);
    }
  }

  @Test
  void reservesDescriptorsForHttpFailover() throws IOException {
    assertThat(countSockets("one-sale", new ConnectionPlan(Transport.HTTP, 30_000, 19_000)))
        .hasSize(5);
  }

  @Test
  void refusesARegionThatExceedsTheLimit() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> countSockets("one-sale", new ConnectionPlan(Transport.GRPC, 30_000, 5000)))
        .withMessageStartingWith("the clients in tokyo need 6000 connections");
  }

  /** Returns the sockets of each process, with two gateways in each region. */
  private static List<Long> countSockets(String workloadName, ConnectionPlan plan)
      throws IOException {
    Workload workload = WorkloadReader.readFile(Path.of("../workloads", workloadName + ".yaml"));
    Map<String, Route> routes = new HashMap<>();
    workload.getRegions().forEach(name -> routes.put(name, new Route(List.of("unused:1"), 2)));
    return plan.assignRegions(workload, routes).stream()
        .map(regions -> regions.stream().mapToLong(RegionClients::countSockets).sum())
        .toList();
  }
}
