package io.sunlog.checker;

import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Section;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sequential model of the ticket inventory, written from docs/inventory.md and sharing no code
 * with the inventory. Not thread-safe.
 *
 * <p>Requests must have passed validation. Session fields are ignored. A returned response sets
 * only {@code outcome}, {@code reason} and the result; compare it with {@link #hasSameResult}.
 */
public final class InventoryModel {
  static final String BUDGET_REASON = "memory_budget_exceeded";

  private static final int MAX_EVENTS = 100_000;
  private static final long MAX_TOTAL_SEATS = 500_000_000;
  private static final long MAX_SEATS_PER_EVENT = 10_000_000;

  private final Map<String, EventModel> events = new HashMap<>();
  private final IntConsumer seatChangeListener;
  private long totalSeatCount;
  private long modelledBytes;
  private long budgetBytes = Long.MAX_VALUE;

  public InventoryModel() {
    this(seat -> {});
  }

  /** Creates a model that reports each seat that a write or an expiry changes. */
  InventoryModel(IntConsumer seatChangeListener) {
    this.seatChangeListener = seatChangeListener;
  }

  /** Returns whether two responses have the same outcome, reason and result. */
  public static boolean hasSameResult(Response first, Response second) {
    return Responses.hasSameResult(first, second);
  }

  /** Executes {@code write} at log index {@code index} and log time {@code logTimeMillis}. */
  public Response applyWrite(long index, long logTimeMillis, Request write) {
    return applyNormalizedWrite(index, logTimeMillis, Requests.normalizeWrite(write));
  }

  /** Executes a {@code memory_budget} entry. */
  public void setMemoryBudget(long budgetBytes) {
    this.budgetBytes = budgetBytes;
  }

  /** Returns the size that the memory budget limits. */
  public long getModelledBytes() {
    return modelledBytes;
  }

  /** Executes an expiry and returns those of {@code holdIds} that expired, in order. */
  public List<String> applyExpiry(long logTimeMillis, String eventId, List<String> holdIds) {
    EventModel event = events.get(eventId);
    List<String> expiredIds = new ArrayList<>();
    if (event == null) {
      return expiredIds;
    }
    long previousBytes = event.getModelledBytes();
    for (String holdId : holdIds) {
      if (event.expireHold(holdId, logTimeMillis)) {
        expiredIds.add(holdId);
      }
    }
    modelledBytes += event.getModelledBytes() - previousBytes;
    return expiredIds;
  }

  /** Answers an inventory read from the current state. */
  public Response executeRead(Request read) {
    if (!Requests.isInventoryRead(read)) {
      throw new IllegalArgumentException(read.getOperationCase() + " is not an inventory read");
    }
    if (read.hasListEvents()) {
      return ModelReads.listEvents(events.values(), read.getListEvents());
    }
    EventModel event = events.get(Requests.getEventId(read));
    return event == null ? createRejection("event_not_found") : ModelReads.readEvent(event, read);
  }

  static boolean isWithinCapacity(long eventCount, long seatCount) {
    return eventCount <= MAX_EVENTS && seatCount <= MAX_TOTAL_SEATS;
  }

  @Nullable EventModel findEvent(String eventId) {
    return events.get(eventId);
  }

  Response applyNormalizedWrite(long index, long logTimeMillis, Request write) {
    if (write.hasAppendRecord()) {
      return createOk().build();
    }
    if (write.hasCreateEvent()) {
      return createEvent(write.getCreateEvent());
    }
    EventModel event = events.get(Requests.getEventId(write));
    if (event == null) {
      return createRejection("event_not_found");
    }
    if (write.hasDeleteEvent()) {
      if (!write.getDeleteEvent().getForce() && event.holds.size() + event.orders.size() > 0) {
        return createRejection("event_not_empty");
      }
      modelledBytes -= event.getModelledBytes();
      events.remove(event.id);
      totalSeatCount -= event.seatMap.getSeatCount();
      return createOk().build();
    }
    long previousBytes = event.getModelledBytes();
    Response response = event.applyWrite(index, logTimeMillis, write, modelledBytes >= budgetBytes);
    modelledBytes += event.getModelledBytes() - previousBytes;
    return response;
  }

  private Response createEvent(CreateEventRequest request) {
    long seatCount = 0;
    for (Section section : request.getSectionsList()) {
      seatCount += section.getSeats();
      if (section.getSeats() < 1 || section.getRowLength() < 0 || seatCount > MAX_SEATS_PER_EVENT) {
        throw new IllegalArgumentException(
            "a section has seats "
                + section.getSeats()
                + " and row_length "
                + section.getRowLength()
                + ", which is outside the limits");
      }
    }
    if (events.containsKey(request.getEventId())) {
      return createRejection("event_exists");
    }
    if (!isWithinCapacity(events.size() + 1L, totalSeatCount + seatCount)) {
      return createRejection("capacity_exceeded");
    }
    if (modelledBytes >= budgetBytes) {
      return createRejection(BUDGET_REASON);
    }
    EventModel event = new EventModel(request, seatChangeListener);
    events.put(event.id, event);
    modelledBytes += event.getModelledBytes();
    totalSeatCount += seatCount;
    return createOk().build();
  }
}
