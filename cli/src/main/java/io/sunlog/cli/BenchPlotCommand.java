package io.sunlog.cli;

import io.sunlog.bench.report.ReportFiles;
import io.sunlog.bench.report.SalePlot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code sunlog bench-plot}. */
@Command(
    name = "bench-plot",
    description = "Print an SVG of the sale writes' p99 in each second of 'bench' runs.")
@SuppressWarnings("NullAway.Init")
public final class BenchPlotCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "LABEL=DIR",
      arity = "1..*",
      description = "Each run's name and --out directory. The first gives the floor and markers.")
  private List<String> arguments;

  @Override
  public Integer call() throws IOException {
    List<SalePlot.Run> runs = new ArrayList<>();
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), "expected LABEL=DIR, but got '%s'".formatted(argument));
      }
      runs.add(new SalePlot.Run(parts[0], ReportFiles.readReport(Path.of(parts[1]))));
    }
    spec.commandLine().getOut().append(SalePlot.formatSvg(runs)).flush();
    return 0;
  }
}
