package io.sunlog.bench.load;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.HistoryWriter;
import io.sunlog.checker.Operation;
import io.sunlog.client.Session;
import io.sunlog.client.SunlogClient;
import java.util.List;

/**
 * A part of one region's clients, with its own connections, event loop and history file.
 *
 * @param buyers the buyer name of each session
 * @param historyOffsetNanos what is added to a {@link System#nanoTime} value in the history
 */
record ClientShard(
    String region,
    SunlogClient client,
    List<Session> sessions,
    List<String> buyers,
    HistoryWriter<Operation> history,
    long historyOffsetNanos) {

  /** Appends an operation to the history. The times are {@link System#nanoTime} values. */
  void recordOperation(
      Request request,
      Response response,
      boolean write,
      long invokeNanoTime,
      long completeNanoTime) {
    boolean neverSent =
        write
            && response.getOutcome() == Outcome.OUTCOME_UNKNOWN
            && WriteIdentity.readFrom(request).clientId().isEmpty();
    if (!neverSent) {
      history.append(
          new Operation(
              request,
              response,
              invokeNanoTime + historyOffsetNanos,
              completeNanoTime + historyOffsetNanos));
    }
  }
}
