package io.sunlog.bench.run;

import io.sunlog.bench.report.Measurements;
import io.sunlog.bench.report.Report;
import io.sunlog.bench.report.ReportBuilder;
import io.sunlog.bench.report.ReportFiles;
import io.sunlog.bench.topology.Topology;
import io.sunlog.bench.workload.Workload;
import io.sunlog.checker.CheckOptions;
import io.sunlog.checker.CheckResult;
import io.sunlog.checker.HistoryChecker;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Checks the history in an output directory, and writes the reports there. */
record ResultWriter(
    OutputDirectory output,
    Workload workload,
    @Nullable Topology topology,
    Consumer<String> progress) {
  /** A history with no change feed cannot be checked, and is deleted. */
  Report writeReport(Report.Parameters parameters, Measurements measurements, boolean hasChangeFeed)
      throws IOException {
    CheckResult check = null;
    if (hasChangeFeed) {
      progress.accept("checking the history");
      check =
          HistoryChecker.checkHistory(
              output.getHistoryDirectory(),
              CheckOptions.DEFAULT.withClockOffset(measurements.clockOffset()));
    } else {
      OutputDirectory.deleteTree(output.getHistoryDirectory());
    }
    Report report =
        new ReportBuilder(workload, topology, measurements).buildReport(parameters, check);
    ReportFiles.writeFiles(report, output.getPath());
    return report;
  }
}
