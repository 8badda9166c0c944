package io.sunlog.core.apply;

import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.CommandCursor;
import io.sunlog.core.log.FeedRecord;
import io.sunlog.core.log.FeedRecordBuilder;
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
  private final List<FeedRecord> feedRecords;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  /** A null query stands for a barrier, without a result. */
  ExecutionBatch(AppliedState state, List<byte @Nullable []> queries, List<LogEntry> entries) {
    this.state = state;
    this.queries = queries;
    this.entries = entries;
    queryResults = new byte[queries.size()][];
    payloads = new Payload[countIndexes(entries)];
    executions = new SessionTable.Execution[payloads.length];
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

  List<FeedRecord> getFeedRecords() {
    return feedRecords;
  }

  /** Loads the results into this processor's cache. In short loops the cache misses overlap. */
  void prefetchResults() {
    long sum = 0;
    for (byte[] result : queryResults) {
      sum += result.length;
    }
    for (int offset = 0; offset < payloads.length; offset++) {
      sum += executions[offset].index();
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

  static int countIndexes(List<LogEntry> entries) {
    return entries.isEmpty()
        ? 0
        : (int) (entries.getLast().getLastIndex() - entries.getFirst().getFirstIndex() + 1);
  }

  private void executeEntries() {
    if (entries.isEmpty()) {
      return;
    }
    decodePayloads();
    FeedRecordBuilder results = new FeedRecordBuilder();
    int offset = 0;
    for (LogEntry entry : entries) {
      for (long index = entry.getFirstIndex(); index <= entry.getLastIndex(); index++) {
        if (offset % PREFETCH_COUNT == 0) {
          state.prefetchState(
              Arrays.copyOfRange(
                  payloads, offset, Math.min(offset + PREFETCH_COUNT, payloads.length)));
        }
        SessionTable.Execution execution = state.executeEntry(entry, index, payloads[offset]);
        executions[offset++] = execution;
        results.addResult(execution.disposition(), execution.result());
      }
      feedRecords.add(results.build(entry));
    }
  }

  private void decodePayloads() {
    int offset = 0;
    for (LogEntry entry : entries) {
      CommandBatch batch = entry.getBatch();
      if (batch == null) {
        payloads[offset++] = entry.decodePayload();
        continue;
      }
      for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
        payloads[offset++] = cursor.toPayload();
      }
    }
  }
}
