package io.sunlog.core.apply;

import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.session.SessionTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Executes queries and then committed entries. It uses only the state machine and the sessions, so
 * another thread may run it while the protocol continues.
 */
final class ExecutionBatch implements Runnable {
  private static final int PREFETCH_COUNT = 64;
  private static final byte[] NO_RESULT = {};

  private final AppliedState state;
  private final List<byte @Nullable []> queries;
  private final List<LogEntry> entries;
  private final byte[][] queryResults;
  private final Payload[] payloads;
  private final SessionTable.Execution[] executions;
  private final List<AppliedEntry> feedRecords;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  /** A null query stands for a barrier, without a result. */
  ExecutionBatch(AppliedState state, List<byte @Nullable []> queries, List<LogEntry> entries) {
    this.state = state;
    this.queries = queries;
    this.entries = entries;
    queryResults = new byte[queries.size()][];
    payloads = new Payload[entries.size()];
    executions = new SessionTable.Execution[entries.size()];
    feedRecords = new ArrayList<>(entries.size());
  }

  @Override
  public void run() {
    // The queries come first, because their conflict tests rest on the present state.
    executeQueries();
    executeEntries();
  }

  List<LogEntry> getEntries() {
    return entries;
  }

  byte[] getQueryResult(int offset) {
    return queryResults[offset];
  }

  Payload getPayload(int offset) {
    return payloads[offset];
  }

  SessionTable.Execution getExecution(int offset) {
    return executions[offset];
  }

  List<AppliedEntry> getFeedRecords() {
    return feedRecords;
  }

  /** Loads the results into this processor's cache. In short loops the cache misses overlap. */
  void prefetchResults() {
    long sum = 0;
    for (byte[] result : queryResults) {
      sum += result.length;
    }
    for (int offset = 0; offset < payloads.length; offset++) {
      sum += entries.get(offset).getLogTimeMillis() + executions[offset].index();
      if (payloads[offset] instanceof Payload.ClientCommand command) {
        sum += command.clientId().randomBits() + command.command().length;
      }
    }
    prefetchedSum = sum;
  }

  private void executeQueries() {
    long sum = 0;
    for (byte[] query : queries) {
      sum += query == null ? 0 : query.length;
    }
    prefetchedSum = sum;
    for (int offset = 0; offset < queryResults.length; offset++) {
      byte[] query = queries.get(offset);
      queryResults[offset] =
          query == null ? NO_RESULT : state.getStateMachine().executeQuery(query);
    }
  }

  private void executeEntries() {
    for (int start = 0; start < payloads.length; start += PREFETCH_COUNT) {
      int end = Math.min(start + PREFETCH_COUNT, payloads.length);
      preparePayloads(start, end);
      for (int offset = start; offset < end; offset++) {
        LogEntry entry = entries.get(offset);
        SessionTable.Execution execution = state.executeEntry(entry, payloads[offset]);
        executions[offset] = execution;
        feedRecords.add(new AppliedEntry(entry, execution.disposition(), execution.result()));
      }
    }
  }

  /** Decodes the entries in [{@code start}, {@code end}), and prefetches their state. */
  private void preparePayloads(int start, int end) {
    long sum = 0;
    for (int offset = start; offset < end; offset++) {
      byte[] encoded = entries.get(offset).getEncoded();
      sum += encoded[encoded.length - 1];
    }
    prefetchedSum = sum;
    for (int offset = start; offset < end; offset++) {
      payloads[offset] = entries.get(offset).decodePayload();
    }
    state.prefetchState(Arrays.copyOfRange(payloads, start, end));
  }
}
