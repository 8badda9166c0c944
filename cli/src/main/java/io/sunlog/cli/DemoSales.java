package io.sunlog.cli;

import io.sunlog.api.v1.EventListing;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.bench.cluster.Endpoint;
import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.run.BenchOptions;
import io.sunlog.bench.run.Benchmark;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.TargetCluster;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The demo's load: benchmark runs on one cluster, each with its own events and history check. */
final class DemoSales implements AutoCloseable {
  private static final String WORKLOAD_RESOURCE = "/io/sunlog/cli/demo.yaml";
  private static final double RATE_PER_CORE = 100;
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_EVENT_PAGE_SIZE = 1000;

  /** How often a later run repeats the sales. The load pauses between runs. */
  private static final int REPEAT_COUNT = 4;

  private final LocalCluster cluster;
  private final OutputDirectory output;
  private final Map<String, String> settings;
  private final Workload workload;
  private final SunlogClient client;
  private long initialTerm;
  private long unknownCount;
  private int repeatedRunCount;

  DemoSales(LocalCluster cluster, OutputDirectory output, Map<String, String> settings)
      throws IOException {
    this.cluster = cluster;
    this.output = output;
    this.settings = settings;
    this.workload = WorkloadReader.readResource(WORKLOAD_RESOURCE);
    this.client =
        SunlogClient.connect(
            cluster.getDirectEndpoints().stream().map(Endpoint::grpc).toArray(String[]::new));
  }

  /** Runs the warm-up and each sale once, on the empty cluster. */
  Report runFirstSales(Consumer<String> progress) throws IOException, InterruptedException {
    if (!client.waitUntilReady(READY_TIMEOUT)) {
      throw new IOException("no replica is ready after " + READY_TIMEOUT.toSeconds() + " s");
    }
    initialTerm = getHighestTerm();
    return runWorkload(workload, /* fresh= */ true, progress, _ -> {});
  }

  /**
   * Runs the sales again, on events that it then deletes, and replaces the history and report.
   * {@code prefixListener} gets the prefix of their ids at the start.
   */
  Report repeatSales(Consumer<String> prefixListener) throws IOException, InterruptedException {
    OutputDirectory.deleteTree(output.getHistoryDirectory());
    repeatedRunCount++;
    Workload repeated =
        new Workload(
            workload.seed() + repeatedRunCount,
            workload.clientCount(),
            REPEAT_COUNT,
            workload.eventGroups(),
            workload.catalog(),
            workload.orders(),
            workload.phases().subList(1, workload.phases().size()),
            List.of());
    Report report = runWorkload(repeated, /* fresh= */ false, _ -> {}, prefixListener);
    if (report.errors().isEmpty()) {
      deleteEvents(report.parameters().eventPrefix());
    }
    return report;
  }

  /** Returns what has happened that a run without faults should not show, or null. */
  @Nullable String findAnomaly() {
    if (initialTerm == 0) {
      return null;
    }
    if (getHighestTerm() > initialTerm) {
      return "an election raised the term from " + initialTerm + " to " + getHighestTerm();
    }
    if (unknownCount > 0) {
      return unknownCount + " operations had an unknown outcome";
    }
    int unreachableCount = client.getEndpoints().size() - client.getReachableReplicas().size();
    return unreachableCount == 0 ? null : unreachableCount + " of the replicas did not answer";
  }

  private long getHighestTerm() {
    return client.getReachableReplicas().stream()
        .mapToLong(replica -> replica.status().getTerm())
        .max()
        .orElse(0);
  }

  private Report runWorkload(
      Workload selected, boolean fresh, Consumer<String> progress, Consumer<String> prefixListener)
      throws IOException, InterruptedException {
    double maxRate = RATE_PER_CORE * Runtime.getRuntime().availableProcessors();
    double rateScale = Math.min(1, maxRate / selected.phases().getLast().rate());
    var options =
        new BenchOptions(
            "demo",
            "paired.yaml",
            selected,
            1,
            rateScale,
            Transport.STREAM,
            true,
            0,
            0,
            settings,
            1,
            null);
    Topology topology = cluster.getTopology();
    Benchmark benchmark = new Benchmark(options, output, topology.getRegions(), topology, progress);
    benchmark.setPrefixListener(prefixListener);
    Report report =
        benchmark.createReport(
            benchmark.measureCluster(TargetCluster.createLocal(cluster, fresh, Transport.STREAM)));
    unknownCount += report.unknown();
    return report;
  }

  private void deleteEvents(String prefix) {
    var request = ListEventsRequest.newBuilder().setLimit(MAX_EVENT_PAGE_SIZE).build();
    client.getInventory().listEvents(request).getValueOrThrow().getEventsList().stream()
        .map(EventListing::getEventId)
        .filter(eventId -> eventId.startsWith(prefix))
        .map(client.getAsyncInventory()::forceDeleteEvent)
        .toList()
        .forEach(deletion -> deletion.join().getValueOrThrow());
  }

  @Override
  public void close() {
    client.close();
  }
}
