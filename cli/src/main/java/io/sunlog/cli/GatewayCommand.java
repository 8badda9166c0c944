package io.sunlog.cli;

import io.sunlog.cli.remote.ShutdownHook;
import io.sunlog.server.GatewayConfiguration;
import io.sunlog.server.HeapManager;
import io.sunlog.server.SunlogGateway;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code sunlog gateway}. */
@Command(
    name = "gateway",
    description = "Run a stateless gateway to the replicas, until SIGTERM or Ctrl-C drains it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class GatewayCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "F",
      description = "The gateway's configuration file, in YAML or JSON.")
  private Path configurationFile;

  @Option(
      names = "--insecure",
      description = "Allow a configuration without TLS and tokens to listen beyond loopback.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CompletableFuture<Void> started = new CompletableFuture<>();
    HeapManager.start(started);
    try (SunlogGateway gateway =
            new SunlogGateway(GatewayConfiguration.load(configurationFile, insecure));
        ShutdownHook _ = new ShutdownHook(() -> drainAndHalt(gateway))) {
      started.complete(null);
      // The shutdown hook ends the process.
      Thread.currentThread().join();
    }
    return 0;
  }

  private static void drainAndHalt(SunlogGateway gateway) {
    try {
      gateway.drainAndClose();
      ServeCommand.haltProcess(0);
    } catch (InterruptedException _) {
      ServeCommand.haltProcess(1);
    }
  }
}
