package io.sunlog.bench.watch;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.bench.statistics.LatencyHistogram;
import io.sunlog.client.Inventory;
import io.sunlog.client.security.Credentials;
import java.io.Closeable;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A run's watchers of one event. They are in child processes, which have descriptors of their own
 * and do not delay the load generator.
 */
public final class Watchers implements Closeable {
  private static final int MAX_RANGE_SEATS = 100_000;
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration COMPARISON_INTERVAL = Duration.ofMillis(200);

  private final String eventId;
  private final int watcherCount;
  private final ChangeTimes changeTimes;
  private final List<Process> processes = new ArrayList<>();
  private final List<WatchProtocol> protocols = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();

  public Watchers(String eventId, int watcherCount) {
    this.eventId = eventId;
    this.watcherCount = watcherCount;
    changeTimes = new ChangeTimes(eventId);
  }

  /** Takes the next entry of the change feed. Any thread may call it. */
  public void recordEntry(LogEntry entry) {
    changeTimes.recordEntry(entry);
  }

  /** Spreads the watchers over the HTTP {@code addresses}, and waits until they have their maps. */
  public void attachWatchers(
      List<String> addresses, @Nullable Credentials credentials, int socketLimit)
      throws IOException {
    Path caFile = credentials == null ? null : credentials.getCaFile();
    int processCount = Math.ceilDiv(watcherCount, socketLimit);
    for (int number = 0; number < processCount; number++) {
      startProcess()
          .writeMessage(
              new WatchProtocol.Assignment(
                  eventId,
                  (watcherCount + number) / processCount,
                  addresses,
                  caFile == null ? null : caFile.toString(),
                  credentials == null ? null : credentials.getToken()));
    }
    int attachedCount = sumCounts();
    if (attachedCount < watcherCount) {
      errors.add("only " + attachedCount + " of " + watcherCount + " watchers got a snapshot");
    }
  }

  /** Waits until every watcher has the map that {@code inventory} reads, and ends the watchers. */
  public WatcherReport compareMaps(Inventory inventory) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    int matchingCount = 0;
    String states = "";
    // Holds may still expire, so each attempt reads the map again.
    while (matchingCount < watcherCount
        && System.nanoTime() - startNanos < CONVERGENCE_TIMEOUT.toNanos()) {
      states = readStates(inventory);
      Thread.sleep(COMPARISON_INTERVAL);
      sendToAll(new WatchProtocol.Comparison(states, false));
      matchingCount = sumCounts();
    }
    sendToAll(new WatchProtocol.Comparison(states, true));
    List<WatchProtocol.Results> results = new ArrayList<>();
    for (WatchProtocol protocol : protocols) {
      results.add(protocol.readMessage(WatchProtocol.Results.class));
    }
    if (matchingCount < watcherCount) {
      errors.add(
          "%d of %d watchers did not end with the cluster's map; last failure: %s"
              .formatted(
                  watcherCount - matchingCount, watcherCount, results.getFirst().lastFailure()));
    }
    return createReport(matchingCount, results);
  }

  public List<String> getErrors() {
    return List.copyOf(errors);
  }

  @Override
  public void close() {
    processes.forEach(Process::destroyForcibly);
  }

  private WatchProtocol startProcess() throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:+ExitOnOutOfMemoryError",
                "-Dio.netty.leakDetection.level=disabled",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                ManagementFactory.getRuntimeMXBean().getClassPath(),
                WatcherPool.class.getName())
            .redirectError(Redirect.INHERIT)
            .start();
    processes.add(process);
    protocols.add(new WatchProtocol(process.getInputStream(), process.getOutputStream()));
    return protocols.getLast();
  }

  private void sendToAll(WatchProtocol.Comparison comparison) throws IOException {
    for (WatchProtocol protocol : protocols) {
      protocol.writeMessage(comparison);
    }
  }

  private int sumCounts() throws IOException {
    int count = 0;
    for (WatchProtocol protocol : protocols) {
      count += protocol.readMessage(WatchProtocol.Count.class).watcherCount();
    }
    return count;
  }

  private String readStates(Inventory inventory) {
    int seatCount = inventory.getEvent(eventId).getValueOrThrow().getSeats();
    StringBuilder states = new StringBuilder();
    while (states.length() < seatCount) {
      states.append(
          inventory
              .getSeatRange(eventId, states.length(), MAX_RANGE_SEATS)
              .getValueOrThrow()
              .getStates());
    }
    return states.toString();
  }

  private WatcherReport createReport(int matchingCount, List<WatchProtocol.Results> results) {
    LatencyHistogram delays = LatencyHistogram.createPrecise();
    for (WatchProtocol.Results result : results) {
      for (WatchProtocol.Receipts receipts : result.receipts()) {
        OptionalLong delayMillis = changeTimes.findDelayMillis(receipts.receipt());
        for (int count = 0; delayMillis.isPresent() && count < receipts.watcherCount(); count++) {
          delays.recordNanos(TimeUnit.MILLISECONDS.toNanos(delayMillis.getAsLong()));
        }
      }
    }
    return new WatcherReport(
        eventId,
        watcherCount,
        matchingCount,
        changeTimes.getChangeCount(),
        delays.getSummary(),
        results.stream().mapToLong(WatchProtocol.Results::reconnectionCount).sum(),
        results.stream().mapToLong(WatchProtocol.Results::snapshotCount).sum(),
        results.stream().mapToLong(WatchProtocol.Results::receivedBytes).sum() / watcherCount);
  }
}
