package io.sunlog.cli;

import io.sunlog.bench.cluster.LocalCluster;
import io.sunlog.cli.remote.JsonOutput;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code sunlog cluster down}. */
@Command(name = "down", description = "Stop all the cluster's processes, and keep its data.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClusterDownCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private JsonOutput json;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "The cluster's directory.")
  private Path directory;

  @Override
  public Integer call() throws IOException {
    LocalCluster.open(directory).stop();
    json.printResult(
        spec.commandLine().getOut(),
        Map.of("stopped", true),
        "The cluster is stopped. Its data remains in " + directory);
    return 0;
  }
}
