package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Checks that a recovery's winner applies its whole log, and commits the entries that it moves. */
final class MovedTailMonitor {
  private final LogMonitor logs;

  /** The entries after the certain prefix that have yet to be applied. */
  private final ArrayDeque<EntryNode> tail = new ArrayDeque<>();

  private @Nullable EntryNode lastApplied;

  MovedTailMonitor(LogMonitor logs) {
    this.logs = logs;
  }

  /** Observes an entry that is added to the feed while the replica's log ends at {@code last}. */
  void observeFeedEntry(LogEntry entry, EntryNode last) {
    if (entry.getPreviousIndex() != entry.getFirstIndex() - 1) {
      EntryNode node = last;
      for (; node.getIndex() > entry.getPreviousIndex(); node = node.getParent()) {
        tail.addFirst(node);
      }
      if (((Payload.Recovery) entry.decodePayload()).movedCount() != tail.size()) {
        throw new InvariantViolation(
            Kind.LOST_COMMITTED_ENTRY,
            "%s does not move all %d entries through %s"
                .formatted(entry.decodePayload(), tail.size(), last.position));
      }
      commitEntry(node, entry);
    } else if (!tail.isEmpty()) {
      LogEntry original = Objects.requireNonNull(tail.removeFirst().entry);
      if (entry.getLogTimeMillis() != original.getLogTimeMillis()
          || !describeWrite(entry).equals(describeWrite(original))) {
        throw new InvariantViolation(
            Kind.LOG_MISMATCH, "a recovery moves entry %s to %s".formatted(original, entry));
      }
      logs.observeMove(original.getPosition(), entry.getIndex());
      commitEntry(Objects.requireNonNull(lastApplied), entry);
    }
  }

  private void commitEntry(EntryNode previous, LogEntry entry) {
    lastApplied = logs.observeEntries(previous, List.of(entry));
    logs.observeRecovery(lastApplied);
  }

  private static String describeWrite(LogEntry entry) {
    return entry.decodePayload() instanceof Payload.ClientCommand command
        ? command.clientId() + " " + command.sequence()
        : Boolean.toString(entry.hasCommands());
  }
}
