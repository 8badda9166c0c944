package io.sunlog.cli.inventory;

import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.cli.remote.JsonOutput;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Prints a seat stream: a line for each snapshot and each change. */
final class SeatWatch implements SeatStream.Listener {
  private final RemoteOptions remote;
  private final CompletableFuture<Void> end = new CompletableFuture<>();
  private long remainingLineCount;
  private volatile long lastUpdateNanos = System.nanoTime();
  private volatile String lastFailure = "no replica is reachable";

  SeatWatch(RemoteOptions remote, long maxLineCount) {
    this.remote = remote;
    remainingLineCount = maxLineCount;
  }

  /** Blocks until the last line is printed, the stream ends, or no replica serves it. */
  void printStream(StreamSeatsRequest request) throws IOException, InterruptedException {
    // The minimum leaves time for a heartbeat and one failover.
    long timeoutNanos = Math.max(remote.getTimeout().toNanos(), TimeUnit.SECONDS.toNanos(10));
    try (SunlogClient client = remote.connectClient();
        var _ = client.openSeatStream(request, this)) {
      while (System.nanoTime() - lastUpdateNanos < timeoutNanos) {
        try {
          end.get(100, TimeUnit.MILLISECONDS);
          return;
        } catch (TimeoutException _) {
          // The stream continues.
        } catch (ExecutionException failure) {
          throw (SunlogException) failure.getCause();
        }
      }
      throw new IOException("no replica serves the seat stream; last failure: " + lastFailure);
    }
  }

  @Override
  public void onUpdate(long index, SeatUpdate update) {
    if (!update.getStates().isEmpty()) {
      printEvent("snapshot", index, Map.of("states", update.getStates()), update.getStates());
    }
    for (SeatChange change : update.getChangesList()) {
      String name = change.getState().name();
      String state = name.substring(name.lastIndexOf('_') + 1).toLowerCase(Locale.ROOT);
      printEvent(
          "change",
          change.getIndex(),
          new TreeMap<>(Map.of("seats", change.getSeatsList(), "state", state)),
          state + " " + change.getSeatsList());
    }
    lastUpdateNanos = System.nanoTime();
  }

  @Override
  public void onInterruption(Response cause) {
    lastFailure = String.valueOf(new SunlogException(cause).getMessage());
    remote.printWarning("reconnecting after " + lastFailure);
  }

  @Override
  public void onEnd(Response cause) {
    end.completeExceptionally(new SunlogException(cause));
  }

  private void printEvent(String kind, long index, Map<String, Object> fields, String text) {
    if (end.isDone()) {
      return;
    }
    Map<String, Object> object = new LinkedHashMap<>();
    object.put("event", kind);
    object.put("index", index);
    object.putAll(fields);
    remote.printLine(
        remote.isJson()
            ? JsonOutput.formatJson(object)
            : "%d  %s  %s".formatted(index, kind, text));
    // checkError is true once the reader of a pipe has exited.
    if (--remainingLineCount == 0 || remote.getOutput().checkError()) {
      end.complete(null);
    }
  }
}
