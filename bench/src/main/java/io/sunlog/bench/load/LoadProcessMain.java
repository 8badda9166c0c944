package io.sunlog.bench.load;

import io.sunlog.bench.load.LoadProtocol.Assignment;
import io.sunlog.bench.load.LoadProtocol.Command;
import io.sunlog.bench.load.LoadProtocol.Job;
import io.sunlog.bench.load.LoadProtocol.Ready;
import io.sunlog.bench.load.LoadProtocol.Results;
import io.sunlog.bench.load.LoadProtocol.Start;
import io.sunlog.bench.statistics.RegionStatistics;
import io.sunlog.bench.workload.Workload;
import io.sunlog.client.security.Credentials;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entry point of a {@link LoadProcess}. */
public final class LoadProcessMain {
  private LoadProcessMain() {}

  public static void main(String[] arguments) {
    LoadProtocol protocol = new LoadProtocol(System.in, System.out);
    System.setOut(System.err);
    try {
      runAssignment(protocol.readMessage(Assignment.class), protocol);
      System.exit(0);
    } catch (IOException | InterruptedException | RuntimeException failure) {
      exitWithFailure(failure);
    }
  }

  private static void exitWithFailure(Exception failure) {
    System.err.println("sunlog: a load process failed: " + failure);
    System.exit(1);
  }

  private static void runAssignment(Assignment assignment, LoadProtocol protocol)
      throws IOException, InterruptedException {
    try (ClientPool clients =
        new ClientPool(
            assignment.transport(),
            assignment.clockTokens(),
            Path.of(assignment.historyDirectory()),
            createCredentials(assignment.caFile(), assignment.token()),
            assignment.historyOffsetNanos())) {
      clients.connectRegions(assignment.regions());
      protocol.writeMessage(new Ready(System.nanoTime()));
      Map<String, LoadGenerator> loads = new HashMap<>();
      while (true) {
        switch (readCommand(protocol)) {
          case Job(Workload workload, String eventPrefix) -> {
            loads.put(eventPrefix, new LoadGenerator(clients, workload, eventPrefix));
            protocol.writeMessage(new Ready(System.nanoTime()));
          }
          case Start(String eventPrefix, long clockStartNanoTime) -> {
            LoadGenerator load = Objects.requireNonNull(loads.remove(eventPrefix));
            load.startLoadAt(clockStartNanoTime);
            // This thread keeps reading, so that the process exits as soon as its parent does.
            Thread.ofPlatform().daemon().start(() -> reportResults(assignment, load, protocol));
          }
          case null -> {
            return;
          }
        }
      }
    }
  }

  /** Returns null at the end of the input. */
  private static @Nullable Command readCommand(LoadProtocol protocol) throws IOException {
    try {
      return protocol.readMessage(Command.class);
    } catch (EOFException end) {
      return null;
    }
  }

  private static void reportResults(
      Assignment assignment, LoadGenerator load, LoadProtocol protocol) {
    try (load) {
      load.awaitCompletion();
      protocol.writeMessage(collectResults(assignment, load));
    } catch (IOException | InterruptedException | RuntimeException failure) {
      exitWithFailure(failure);
    }
  }

  private static Results collectResults(Assignment assignment, LoadGenerator load)
      throws IOException {
    Map<String, byte[]> encoded = new HashMap<>();
    for (RegionStatistics statistics : load.getStatistics()) {
      if (assignment.regions().stream().anyMatch(own -> own.region().equals(statistics.region()))) {
        encoded.put(statistics.region(), statistics.encodeStatistics());
      }
    }
    return new Results(encoded, load.getLateness(), load.getHighestIndex());
  }

  private static @Nullable Credentials createCredentials(
      @Nullable String caFile, @Nullable String token) throws IOException {
    return token == null
        ? null
        : Credentials.createWithToken(caFile == null ? null : Path.of(caFile), token);
  }
}
