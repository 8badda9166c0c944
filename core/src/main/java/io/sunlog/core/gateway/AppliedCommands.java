package io.sunlog.core.gateway;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.log.AppliedEntry.Disposition;
import io.sunlog.core.log.CommandBatch;
import io.sunlog.core.log.CommandCursor;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingResults;
import io.sunlog.core.session.SessionTable;
import org.jspecify.annotations.Nullable;

/** Passes the outcomes of a batch to a gateway that tracks single writes. */
public final class AppliedCommands {
  private AppliedCommands() {}

  public static @Nullable PendingResults findResults(
      Gateway gateway, Applier applier, LogEntry entry) {
    CommandBatch batch = entry.getBatch();
    if (batch == null || batch.isScheduled() || gateway.getPendingCount() == 0) {
      return null;
    }
    return new PendingResults(
        CommandBatch.MAX_COMMAND_COUNT,
        applier.createProtocolSink(
            results -> {
              for (CommandCursor cursor = batch.openCursor(); cursor.moveToNext(); ) {
                gateway.handleAppliedCommand(
                    (Payload.ClientCommand) cursor.toPayload(),
                    convertOutcome(results.getOutcome(cursor.getOrdinal())),
                    entry.getLogTimeMillis());
              }
            }));
  }

  private static SessionTable.Execution convertOutcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written written ->
          new SessionTable.Execution(Disposition.EXECUTED, written.index(), written.result());
      case Outcome.SequenceReused _ ->
          new SessionTable.Execution(Disposition.SEQUENCE_REUSED, 0, new byte[0]);
      default -> new SessionTable.Execution(Disposition.SESSION_EXPIRED, 0, new byte[0]);
    };
  }
}
