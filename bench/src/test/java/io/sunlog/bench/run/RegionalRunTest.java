package io.sunlog.bench.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.sunlog.bench.report.Report;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two independent runs, one for each region, load one replica and are merged. */
class RegionalRunTest {
  private static final String WORKLOAD =
      """
      seed: 3
      clients: 20
      events: [{name: tour, region: west, count: 1, seats: 2000}]
      catalog: {events_per_region: 2, seats: 500}
      phases:
        - name: sale
          duration_s: 2
          rate: 1000
          read_fraction: 0.5
          regions: {east: 0.25, west: 0.75}
          sale: tour
          sale_share: {hot: 0.8, other: 0.8}
          reads: {seat: 0.4, range: 0.4, summary: 0.2}
          writes: {hold: 0.5, purchase: 0.3, release: 0.1, refund: 0.1}
      """;

  @TempDir Path directory;

  @Test
  void mergesRegionsIntoOneCheckedHistory() throws Exception {
    Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    Instant startTime = Instant.now().plusSeconds(10);
    try (ModelReplica replica = new ModelReplica(false);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<List<String>> east = executor.submit(() -> runRegion(replica, "east", startTime));
      assertThat(runRegion(replica, "west", startTime)).isEmpty();
      assertThat(east.get()).isEmpty();
      assertThat(replica.getClientCount()).isEqualTo(20);
    }

    Report report = mergeParts("west", "east");

    assertThat(report.errors()).isEmpty();
    assertThat(report.linearizable()).isTrue();
    assertThat(report.operations()).isCloseTo(2000, withinPercentage(8));
    assertThat(report.seconds().stream().mapToLong(second -> second.all().count()).sum())
        .isEqualTo(report.operations());
    assertThat(report.phases().getFirst().regions().get("west").saleWrites().count())
        .isCloseTo(600, withinPercentage(12));
    // Both regions share this clock, which is an hour ahead of the replica's.
    assertThat(report.clockOffsetMs()).isBetween(1.0, 1000.0);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> mergeParts("east"))
        .withMessage("expected one part for each of the regions [east, west], but got [east]");

    // Without one region's operations, the feed has writes that no client sent.
    Files.delete(directory.resolve("west/history/shard-1.operations"));
    assertThat(mergeParts("east", "west").linearizable()).isFalse();
  }

  private List<String> runRegion(ModelReplica replica, String region, Instant startTime)
      throws IOException, InterruptedException {
    TargetCluster target =
        TargetCluster.discoverRemote(List.of(replica.getAddress()), Transport.STREAM, null);
    target.routes().put(region, target.routes().get("only"));
    BenchOptions options =
        new BenchOptions(
            "test",
            "model",
            WorkloadReader.readFile(directory.resolve("workload.yaml")),
            1,
            1,
            Transport.STREAM,
            true,
            0,
            0,
            Map.of(),
            1,
            null);
    try (OutputDirectory output = OutputDirectory.open(directory.resolve(region))) {
      return new Benchmark(options, output, List.of("east", "west"), null, _ -> {})
          .measureRegion(target, new RegionalStart(region, startTime), WORKLOAD);
    }
  }

  private Report mergeParts(String... regions) throws IOException {
    try (OutputDirectory output = OutputDirectory.open(directory.resolve("merged"))) {
      return new PartMerger(List.of(regions).stream().map(directory::resolve).toList())
          .mergeParts(output, null, null, _ -> {});
    }
  }
}
