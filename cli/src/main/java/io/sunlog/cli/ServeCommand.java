package io.sunlog.cli;

import io.sunlog.cli.logging.NonBlockingOutput;
import io.sunlog.cli.remote.ShutdownHook;
import io.sunlog.server.BackgroundPriority;
import io.sunlog.server.HeapManager;
import io.sunlog.server.ServerConfiguration;
import io.sunlog.server.SunlogServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code sunlog serve}. */
@Command(
    name = "serve",
    description = "Run one replica in the foreground, until SIGTERM or Ctrl-C drains it.")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ServeCommand implements Callable<Integer> {
  /** Leaves time to exit within 10 s of the signal. */
  private static final Duration STOP_TIMEOUT = Duration.ofMillis(9500);

  @Option(
      names = "--config",
      required = true,
      paramLabel = "F",
      description = "The replica's configuration file, in YAML or JSON.")
  private Path configurationFile;

  @Option(
      names = "--insecure",
      description = "Allow a configuration without TLS and tokens to listen beyond loopback.")
  private boolean insecure;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CompletableFuture<Void> serverStarted = new CompletableFuture<>();
    BackgroundPriority.startOnSmallMachine();
    HeapManager.start(serverStarted);
    try (SunlogServer server =
        SunlogServer.start(ServerConfiguration.load(configurationFile, insecure))) {
      serverStarted.complete(null);
      try (ShutdownHook _ = new ShutdownHook(() -> stopServer(server))) {
        server.awaitTermination();
      }
    }
    return 0;
  }

  /** Only {@link Runtime#halt} replaces the exit code that the JVM derives from a signal. */
  private static void stopServer(SunlogServer server) {
    Thread stopper =
        Thread.ofPlatform()
            .name("sunlog-stop")
            .uncaughtExceptionHandler(
                (thread, failure) -> {
                  thread.getThreadGroup().uncaughtException(thread, failure);
                  haltProcess(1);
                })
            .start(() -> drainAndHalt(server));
    try {
      stopper.join(STOP_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    // A stalled disk blocks the stop. A kill is safe at any time.
    haltProcess(0);
  }

  static void haltProcess(int exitCode) {
    NonBlockingOutput.drainStandardError();
    Runtime.getRuntime().halt(exitCode);
  }

  private static void drainAndHalt(SunlogServer server) {
    try {
      server.drainAndClose();
      server.awaitTermination();
      haltProcess(0);
    } catch (IOException | InterruptedException failure) {
      // The replica has logged the failure.
      haltProcess(1);
    }
  }
}
