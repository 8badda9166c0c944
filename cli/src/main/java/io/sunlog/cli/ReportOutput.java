package io.sunlog.cli;

import io.sunlog.bench.report.Report;
import io.sunlog.bench.report.ReportFiles;
import io.sunlog.bench.report.Summary;
import io.sunlog.cli.remote.JsonOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;

/** Turns a benchmark's report into a command's output and exit status. */
final class ReportOutput {
  private ReportOutput() {}

  /** Prints the report, and then fails the command if the report has errors. */
  static void printReport(JsonOutput json, CommandSpec spec, Report report, Path outputPath)
      throws IOException {
    json.printResult(
        spec.commandLine().getOut(),
        report,
        Summary.formatText(report) + "\nreport: " + outputPath.resolve(ReportFiles.HTML_FILE_NAME));
    requireNoErrors(report.errors());
  }

  /** Fails the command if the run had a wrong answer or could not be completed. */
  static void requireNoErrors(List<String> errors) {
    if (!errors.isEmpty()) {
      throw new IllegalStateException("the run failed: " + errors.getFirst());
    }
  }
}
