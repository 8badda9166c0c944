package io.sunlog.node;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import java.util.ArrayList;
import java.util.List;

/**
 * The executed commands in a range of the change feed. Resends and protocol entries are omitted.
 *
 * @param firstIndex the first index that the feed keeps. If it exceeds the requested index, the
 *     commands between them are gone, and the page is empty
 * @param nextIndex the index at which the next read continues
 */
@StableApi
public record CommandPage(long firstIndex, long nextIndex, List<ExecutedCommand> commands) {
  /**
   * The arguments and the result of one call of {@link io.sunlog.statemachine.StateMachine#apply}.
   */
  @StableApi
  public record ExecutedCommand(long index, long logTimeMillis, byte[] command, byte[] result) {}

  static CommandPage createFromFeed(long fromIndex, FeedPage page) {
    List<ExecutedCommand> commands = new ArrayList<>();
    long nextIndex = Math.max(fromIndex, page.firstIndex());
    for (AppliedEntry record : page.records()) {
      LogEntry entry = record.entry();
      nextIndex = entry.getIndex() + 1;
      if (entry.decodePayload() instanceof Payload.Command command
          && (record.disposition() == AppliedEntry.Disposition.EXECUTED
              || command instanceof Payload.ScheduledCommand)) {
        commands.add(
            new ExecutedCommand(
                entry.getIndex(), entry.getLogTimeMillis(), command.command(), record.result()));
      }
    }
    return new CommandPage(page.firstIndex(), nextIndex, List.copyOf(commands));
  }
}
