package io.sunlog.checker;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The invoked reads whose answers the model has not given yet.
 *
 * <p>Each read is filed under a trigger: a change without which its answer cannot start to match.
 * After an entry only the reads whose triggers fired are evaluated again, so the cost does not grow
 * with the number of reads that wait through an outage. A trigger is a seat number (that seat
 * changed), {@link #ANY_CHANGE}, or a negative encoding of the event's held and sold counts (the
 * event changed and has those counts).
 */
final class PendingReads {
  private static final long ANY_CHANGE = -1;
  private static final String ALL_EVENTS = "";

  private final InventoryModel model;
  private final Map<String, Map<Long, List<PendingRead>>> readsByEvent = new HashMap<>();

  /** A read that did not match the model when it was invoked. */
  static final class PendingRead {
    final Operation operation;
    final Response response;

    /** The model's answer when the read was invoked. */
    final Response initialAnswer;

    /** Whether the read still waits for a state that gives its answer. */
    boolean waiting = true;

    private PendingRead(Operation operation, Response response, Response initialAnswer) {
      this.operation = operation;
      this.response = response;
      this.initialAnswer = initialAnswer;
    }

    @SuppressWarnings("ReferenceEquality") // It saves the comparison of a large response.
    private boolean sharesResponseWith(PendingRead other) {
      return response == other.response && operation.request().equals(other.operation.request());
    }
  }

  PendingReads(InventoryModel model) {
    this.model = model;
  }

  /** Returns null if the model gives {@code response} now, and otherwise the registered read. */
  @Nullable PendingRead addRead(Operation operation, Response response) {
    Response answer = model.executeRead(operation.request(), response);
    if (Responses.hasSameResult(answer, response)) {
      return null;
    }
    PendingRead read = new PendingRead(operation, response, answer);
    String eventId = Requests.getEventId(operation.request());
    fileRead(eventId, read);
    return read;
  }

  /** Evaluates the reads that a change to {@code changedSeats} of the event may satisfy. */
  void handleChange(String eventId, List<Integer> changedSeats) {
    evaluateAllReads(ALL_EVENTS);
    Map<Long, List<PendingRead>> reads = readsByEvent.get(eventId);
    EventModel event = reads == null ? null : model.findEvent(eventId);
    if (reads == null || event == null) {
      return;
    }
    for (int seat : changedSeats) {
      evaluateReads(eventId, reads.remove((long) seat));
    }
    SeatStates.Counts counts = event.seats.eventCounts;
    evaluateReads(eventId, reads.remove(encodeCounts(counts.held, counts.sold)));
    evaluateReads(eventId, reads.remove(ANY_CHANGE));
    if (reads.isEmpty()) {
      readsByEvent.remove(eventId);
    }
  }

  /** Evaluates every read of an event after a write that does not act on a hold or an order. */
  void handleLifecycleChange(String eventId) {
    evaluateAllReads(eventId);
    evaluateAllReads(ALL_EVENTS);
  }

  private void evaluateAllReads(String eventId) {
    Map<Long, List<PendingRead>> reads = readsByEvent.remove(eventId);
    if (reads != null) {
      reads.values().forEach(triggered -> evaluateReads(eventId, triggered));
    }
  }

  private void evaluateReads(String eventId, @Nullable List<PendingRead> reads) {
    if (reads == null) {
      return;
    }
    PendingRead evaluated = null;
    for (PendingRead read : reads) {
      if (!read.waiting) {
        continue;
      }
      read.waiting =
          (evaluated != null && evaluated.sharesResponseWith(read))
              ? evaluated.waiting
              : !Responses.hasSameResult(
                  model.executeRead(read.operation.request(), read.response), read.response);
      evaluated = read;
      if (read.waiting) {
        fileRead(eventId, read);
      }
    }
  }

  private void fileRead(String eventId, PendingRead read) {
    readsByEvent
        .computeIfAbsent(eventId, _ -> new HashMap<>())
        .computeIfAbsent(selectTrigger(eventId, read), _ -> new ArrayList<>(2))
        .add(read);
  }

  private long selectTrigger(String eventId, PendingRead read) {
    Request request = read.operation.request();
    Response response = read.response;
    if (request.hasGetSeat()) {
      return request.getGetSeat().getSeat();
    }
    if (response.hasEvent()) {
      return encodeCounts(response.getEvent().getHeld(), response.getEvent().getSold());
    }
    EventModel event = model.findEvent(eventId);
    if (response.hasSeatRange() && event != null) {
      SeatRange range = response.getSeatRange();
      String states = range.getStates();
      for (int i = 0; i < states.length() && event.seats.hasSeat(range.getFrom() + i); i++) {
        if (states.charAt(i) != ChannelModel.OTHER_CHANNEL
            && event.seats.getState(range.getFrom() + i) != states.charAt(i)) {
          return (long) range.getFrom() + i;
        }
      }
    }
    return ANY_CHANGE;
  }

  private static long encodeCounts(int heldCount, int soldCount) {
    return Long.MIN_VALUE | ((long) heldCount << 32) | Integer.toUnsignedLong(soldCount);
  }
}
