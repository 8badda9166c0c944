package io.sunlog.checker;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The definition of linearizability as a search over all orders of at most 31 operations, with the
 * writes in log order. It assumes that the writes' results are right.
 */
final class ExhaustiveSearch {
  private final List<LogEntry> feed;
  private final List<Operation> operations = new ArrayList<>();
  private final Set<Long> visitedStates = new HashSet<>();

  private ExhaustiveSearch(List<Operation> history, List<LogEntry> feed) {
    this.feed = feed;
    for (Operation operation : history) {
      if (isDecided(operation) || feed.stream().anyMatch(entry -> isExecution(entry, operation))) {
        operations.add(operation);
      }
    }
  }

  static boolean isLinearizable(List<Operation> history, List<LogEntry> feed) {
    return new ExhaustiveSearch(history, feed).searchOrders(0, 0);
  }

  /** Returns the model after the first {@code entryCount} entries. */
  static InventoryModel replayPrefix(List<LogEntry> feed, int entryCount) {
    InventoryModel model = new InventoryModel();
    for (LogEntry entry : feed.subList(0, entryCount)) {
      if (entry.hasWrite()) {
        model.applyWrite(entry.getIndex(), entry.getLogTimeMs(), entry.getWrite().getRequest());
      } else if (entry.hasExpiry()) {
        model.applyExpiry(
            entry.getLogTimeMs(),
            entry.getExpiry().getEventId(),
            entry.getExpiry().getHoldIdsList());
      }
    }
    return model;
  }

  private boolean searchOrders(int orderedMask, int entryCount) {
    if (Integer.bitCount(orderedMask) == operations.size()) {
      return true;
    }
    if (!visitedStates.add(((long) entryCount << 32) | orderedMask)) {
      return false;
    }
    LogEntry next = entryCount < feed.size() ? feed.get(entryCount) : null;
    if (next != null && !next.hasWrite() && searchOrders(orderedMask, entryCount + 1)) {
      return true;
    }
    InventoryModel model = replayPrefix(feed, entryCount);
    for (int i = 0; i < operations.size(); i++) {
      Operation operation = operations.get(i);
      if ((orderedMask & (1 << i)) != 0 || hasUnorderedPredecessor(operation, orderedMask)) {
        continue;
      }
      boolean isWrite = WriteIdentity.isWrite(operation.request());
      boolean isNext =
          isWrite
              ? next != null && isExecution(next, operation)
              : InventoryModel.hasSameResult(
                  model.executeRead(operation.request()), operation.response());
      if (isNext && searchOrders(orderedMask | (1 << i), entryCount + (isWrite ? 1 : 0))) {
        return true;
      }
    }
    return false;
  }

  private boolean hasUnorderedPredecessor(Operation operation, int orderedMask) {
    for (int i = 0; i < operations.size(); i++) {
      Operation other = operations.get(i);
      if ((orderedMask & (1 << i)) == 0
          && isDecided(other)
          && other.completeNanos() < operation.invokeNanos()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isDecided(Operation operation) {
    Response response = operation.response();
    return response != null && Responses.isDecided(response);
  }

  private static boolean isExecution(LogEntry entry, Operation operation) {
    if (!entry.hasWrite() || !WriteIdentity.isWrite(operation.request())) {
      return false;
    }
    WriteIdentity identity = WriteIdentity.readFrom(operation.request());
    return entry.getWrite().getClientId().equals(identity.clientId())
        && entry.getWrite().getSequence() == identity.sequence();
  }
}
