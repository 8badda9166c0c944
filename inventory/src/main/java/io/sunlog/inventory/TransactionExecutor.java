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

  /** It bounds the time for which one transaction delays all other writes. */
  private static final Result TOO_MUCH_WORK = new Result.Rejected(Rejection.CAPACITY_EXCEEDED);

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
    long searchedCount = 0;
    int freedCount = 0;
    for (EventCommand write : transaction.writes()) {
      searchedCount += countSearchedSeats(events, write);
      Result result =
          searchedCount > Limits.MAX_EVENT_SEATS
              ? TOO_MUCH_WORK
              : executor.executeWrite(
                  ReservationId.createId(index, results.size()), timeMillis, write);
      freedCount += countFreedSeats(result);
      results.add(freedCount > Limits.MAX_TRANSACTION_SEATS ? TOO_MUCH_WORK : result);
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

  /**
   * The real work of a search depends on caches that differ between replicas, so this is a bound.
   */
  private static int countSearchedSeats(EventStore events, EventCommand write) {
    Event event =
        write instanceof Command.SeatRequest request
                && request.selection() instanceof SeatSelection.BestAvailable
            ? events.findEvent(write.eventId())
            : null;
    return event == null ? 0 : event.getSeats().getSeatCount();
  }

  private static int countFreedSeats(Result result) {
    return switch (result) {
      case Result.Released released -> released.seats().length;
      case Result.Refunded refunded -> refunded.seats().length;
      case Result.Exchanged exchanged -> exchanged.freedSeats().length;
      default -> 0;
    };
  }
}
