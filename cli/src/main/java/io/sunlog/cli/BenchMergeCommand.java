package io.sunlog.cli;

import io.sunlog.bench.report.Report;
import io.sunlog.bench.run.OutputDirectory;
import io.sunlog.bench.run.PartMerger;
import io.sunlog.bench.topology.Topology;
import io.sunlog.cli.remote.JsonOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sunlog bench-merge}. */
@Command(
    name = "bench-merge",
    sortOptions = false,
    description = "Merge the results of 'bench --region', check the history and write a report.")
@SuppressWarnings("NullAway.Init")
public final class BenchMergeCommand implements Callable<Integer> {
  private static final long MAX_CLOCK_OFFSET_MILLIS = 3_600_000;

  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "PART", arity = "1..*", description = "Each region's --out directory.")
  private List<Path> partDirectories;

  @Option(
      names = "--out",
      paramLabel = "DIR",
      required = true,
      description = "The directory for the reports and the merged history.")
  private Path outputPath;

  @Option(
      names = "--topology",
      paramLabel = "F",
      description = "The cluster's topology file, which gives the network floors.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--clock-offset-ms",
      paramLabel = "MS",
      description = "The largest difference between the machines' clocks. Default: as measured.")
  private @Nullable Long clockOffsetMillis;

  @Mixin private JsonOutput json;

  @Override
  public Integer call() throws IOException {
    if (clockOffsetMillis != null
        && (clockOffsetMillis < 0 || clockOffsetMillis > MAX_CLOCK_OFFSET_MILLIS)) {
      throw new ParameterException(
          spec.commandLine(),
          "--clock-offset-ms must be from 0 to %d, but is %d"
              .formatted(MAX_CLOCK_OFFSET_MILLIS, clockOffsetMillis));
    }
    PartMerger merger = new PartMerger(partDirectories);
    Topology topology = topologyFile == null ? null : Topology.load(topologyFile);
    Report report;
    try (OutputDirectory output = OutputDirectory.open(outputPath)) {
      report =
          merger.mergeParts(
              output,
              topology,
              clockOffsetMillis == null ? null : Duration.ofMillis(clockOffsetMillis),
              spec.commandLine().getErr()::println);
    }
    ReportOutput.printReport(json, spec, report, outputPath);
    return 0;
  }
}
