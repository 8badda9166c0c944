package io.sunlog.bench.run;

import io.sunlog.bench.monitor.ClockOffset;
import io.sunlog.bench.monitor.Timeline;
import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.statistics.Latency;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.RegionMapping;
import io.sunlog.bench.workload.Schedule;
import io.sunlog.bench.workload.Workload;
import io.sunlog.bench.workload.WorkloadReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Combines the parts that the regions' load processes wrote into one history and one report. */
public final class PartMerger {
  /** Allows for the error of the measured offsets on a nearly symmetric path. */
  private static final Duration OFFSET_MARGIN = Duration.ofMillis(1);

  private final List<Path> directories;
  private final List<RegionalPart> parts = new ArrayList<>();

  /** Reads the parts, and refuses those of different runs. */
  public PartMerger(List<Path> directories) throws IOException {
    this.directories = directories;
    for (Path directory : directories) {
      parts.add(RegionalPart.readFile(directory));
    }
    requireEqual("--start-at", part -> part.parameters().eventPrefix());
    requireEqual("the workload file", RegionalPart::workloadText);
    requireEqual("--seed", part -> part.parameters().seed());
    requireEqual("--time-scale", part -> part.parameters().timeScale());
    requireEqual("--rate-scale", part -> part.parameters().rateScale());
    requireEqual("--api", part -> part.parameters().api());
    requireEqual("--no-clock-tokens", part -> part.parameters().withoutClockTokens());
    requireEqual("--target", part -> part.parameters().target());
    requireEqual("the region mapping", part -> part.parameters().regionMapping());
    requireEqual(
        "the replica that the clock was compared with",
        part -> part.clockOffsets().getFirst().replicaId());
  }

  /**
   * Checks the merged history, and writes and returns the report.
   *
   * @param topology gives the network floors, if it is known
   * @param clockOffset replaces the measured offset
   */
  public Report mergeParts(
      OutputDirectory output,
      @Nullable Topology topology,
      @Nullable Duration clockOffset,
      Consumer<String> progress)
      throws IOException {
    for (Path directory : directories) {
      if (Files.isSameFile(directory, output.getPath())) {
        throw new IllegalArgumentException("--out must not be the part " + directory);
      }
    }
    Workload workload = readWorkload(output);
    List<String> regions = workload.getRegions();
    List<String> partRegions = parts.stream().map(RegionalPart::region).toList();
    if (partRegions.size() != regions.size() || !partRegions.containsAll(regions)) {
      throw new IllegalArgumentException(
          "expected one part for each of the regions " + regions + ", but got " + partRegions);
    }
    if (topology != null && !topology.getRegions().containsAll(regions)) {
      throw new IllegalArgumentException(
          "--topology has the regions " + topology.getRegions() + ", expected " + regions);
    }
    parts.sort(Comparator.comparingInt(part -> regions.indexOf(part.region())));
    output.deleteResults();
    copyHistories(output.getHistoryDirectory());
    RegionalPart first = parts.getFirst();
    return new ResultWriter(output, workload, topology, progress)
        .writeReport(
            first.parameters(),
            mergeMeasurements(workload, clockOffset == null ? getClockSpread() : clockOffset),
            first.hasChangeFeed());
  }

  private Workload readWorkload(OutputDirectory output) throws IOException {
    RegionalPart part = parts.getFirst();
    Workload workload =
        WorkloadReader.readFile(
                Files.writeString(
                    output.getPath().resolve("merged-workload.yaml"), part.workloadText()))
            .withSeed(part.parameters().seed());
    return RegionMapping.create(workload.getRegions(), part.clusterRegions())
        .applyTo(workload)
        .applyScales(part.parameters().timeScale(), part.parameters().rateScale());
  }

  private void copyHistories(Path destination) throws IOException {
    Files.createDirectories(destination);
    for (Path directory : directories) {
      try (Stream<Path> files = Files.list(directory.resolve("history"))) {
        for (Path file : files.toList()) {
          Files.copy(file, destination.resolve(file.getFileName()));
        }
      }
    }
  }

  private Measurements mergeMeasurements(Workload workload, Duration clockOffset)
      throws IOException {
    Schedule schedule = Schedule.create(workload);
    List<RegionStatistics> statistics = new ArrayList<>();
    for (RegionalPart part : parts) {
      statistics.add(RegionStatistics.decodeStatistics(part.region(), schedule, part.statistics()));
    }
    return new Measurements(
        0,
        statistics,
        Timeline.restoreChanges(parts.getFirst().initialState(), parts.getFirst().changes()),
        List.of(),
        parts.stream()
            .map(RegionalPart::generatorLateness)
            .max(Comparator.comparingDouble(Latency::p99Ms))
            .orElseThrow(),
        null,
        null,
        null,
        parts.stream().flatMap(part -> part.errors().stream()).toList(),
        clockOffset);
  }

  /** Returns the largest difference between two load processes' clocks, before or after the run. */
  private Duration getClockSpread() {
    LongSummaryStatistics offsets =
        parts.stream()
            .flatMap(part -> part.clockOffsets().stream())
            .mapToLong(ClockOffset::offsetMicros)
            .summaryStatistics();
    return OFFSET_MARGIN.plus(offsets.getMax() - offsets.getMin(), ChronoUnit.MICROS);
  }

  private void requireEqual(String name, Function<RegionalPart, Object> property) {
    for (int index = 1; index < parts.size(); index++) {
      if (!property.apply(parts.get(index)).equals(property.apply(parts.getFirst()))) {
        throw new IllegalArgumentException(
            "the parts %s and %s differ in %s"
                .formatted(directories.getFirst(), directories.get(index), name));
      }
    }
  }
}
