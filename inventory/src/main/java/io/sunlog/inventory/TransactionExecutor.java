package io.sunlog.inventory;

import io.sunlog.inventory.Command.EventCommand;
import java.util.ArrayList;
import java.util.List;

/** Executes the writes of a transaction, and undoes them if one is rejected. */
final class TransactionExecutor {
  /** Executes one write, as it would run alone. */
  interface WriteExecutor {
    Result executeWrite(long reservationId, long timeMillis, EventCommand write);
  }

  private TransactionExecutor() {}

  static Result executeWrites(
      EventStore events,
      long index,
      long timeMillis,
      Command.Transaction transaction,
      WriteExecutor executor) {
    UndoLog undoLog = new UndoLog();
    List<Event> changed = new ArrayList<>();
    for (String eventId : transaction.listEventIds()) {
      Event event = events.findEvent(eventId);
      if (event != null) {
        event.setUndoLog(undoLog);
        changed.add(event);
      }
    }
    List<Result> results = new ArrayList<>(transaction.writes().size());
    for (EventCommand write : transaction.writes()) {
      results.add(
          executor.executeWrite(ReservationId.createId(index, results.size()), timeMillis, write));
      if (results.getLast().isRejection()) {
        break;
      }
    }
    changed.forEach(event -> event.setUndoLog(null));
    if (!results.getLast().isRejection()) {
      return new Result.Committed(results);
    }
    changed.forEach(event -> events.getTotals().addEvent(new EventEntry.Summary(event), -1));
    undoLog.undoSteps();
    changed.forEach(event -> events.getTotals().addEvent(new EventEntry.Summary(event), 1));
    return new Result.Aborted(results.size() - 1, results.getLast());
  }
}
