package io.sunlog.baselines.jraft;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.execution.session.SessionTable.Execution;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.AppliedEntry.Disposition;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.Payload.ClientCommand;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The inventory, the sessions and the latest part of the change feed. Its indexes count commands,
 * because one SOFAJRaft entry holds many. Thread-safe.
 */
final class InventoryState {
  private static final int FEED_CAPACITY = 1 << 18;

  /** One applied command. */
  record FeedRecord(
      long index, long term, long timeMillis, ClientCommand command, Execution execution) {
    AppliedEntry createAppliedEntry() {
      Payload payload =
          CommandBatch.isExpiry(command)
              ? new Payload.ScheduledCommand(command.command())
              : command;
      return new AppliedEntry(
          LogEntry.create(index, term, timeMillis, payload),
          execution.disposition(),
          execution.result());
    }
  }

  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final SessionTable sessions = new SessionTable(Limits.DEFAULT);
  private final FeedRecord[] feed = new FeedRecord[FEED_CAPACITY];
  private long index;
  private long timeMillis;

  synchronized long getIndex() {
    return index;
  }

  synchronized void applyBatch(
      long term, CommandBatch batch, BiConsumer<ClientCommand, Execution> listener) {
    timeMillis = Math.max(timeMillis, batch.timeMillis());
    for (ClientCommand command : batch.commands()) {
      index++;
      Execution execution =
          CommandBatch.isExpiry(command)
              ? new Execution(Disposition.EXECUTED, index, executeCommand(command))
              : sessions.applyCommand(index, command, () -> executeCommand(command));
      feed[Math.floorMod(index, FEED_CAPACITY)] =
          new FeedRecord(index, term, timeMillis, command, execution);
      listener.accept(command, execution);
    }
  }

  /** The caller must have waited for a read index. */
  synchronized Outcome executeQuery(byte[] query) {
    return new Outcome.Answered(
        index, ReadStrategy.LEADER, timeMillis, inventory.executeQuery(query));
  }

  synchronized List<byte[]> getDueCommands(long nowMillis) {
    return inventory.getDueCommands(Math.max(timeMillis, nowMillis));
  }

  synchronized long getFirstFeedIndex() {
    return Math.max(1, index - FEED_CAPACITY + 1);
  }

  /** Returns nothing if {@code fromIndex} is no longer kept. */
  synchronized Optional<List<FeedRecord>> readFeed(long fromIndex, int limit) {
    if (fromIndex < getFirstFeedIndex()) {
      return Optional.empty();
    }
    List<FeedRecord> records = new ArrayList<>();
    for (long next = fromIndex; next <= index && records.size() < limit; next++) {
      records.add(feed[Math.floorMod(next, FEED_CAPACITY)]);
    }
    return Optional.of(records);
  }

  private byte[] executeCommand(ClientCommand command) {
    return inventory.apply(index, timeMillis, command.command());
  }
}
