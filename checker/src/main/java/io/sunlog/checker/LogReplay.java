package io.sunlog.checker;

import static io.sunlog.checker.Descriptions.describeMessage;
import static io.sunlog.checker.Descriptions.describeResult;
import static io.sunlog.checker.Descriptions.escapeText;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ExpiryEntry;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.checker.HoldLifetimes.Lifetime;
import io.sunlog.checker.Violation.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Applies the change feed to the model one entry at a time, and compares the recorded results. */
final class LogReplay {
  private final Iterator<LogEntry> feed;
  private final ViolationLog violations;
  private final WriteMatcher writes;
  private final List<Integer> changedSeats = new ArrayList<>();
  private final InventoryModel model = new InventoryModel(changedSeats::add);
  private final PendingReads pendingReads = new PendingReads(model);
  private final HoldLifetimes holdLifetimes = new HoldLifetimes();
  private final boolean isPartial;
  private final boolean hasAllEvents;

  /** In a partial feed, the events that the history created; no other event is replayed. */
  private final Set<String> ownEventIds = new HashSet<>();

  /** In a partial feed, the streams whose state an entry has shown. */
  private final Set<String> knownStreams = new HashSet<>();

  private @Nullable LogEntry nextEntry;
  private long appliedIndex;
  private long entryCount;

  /** The entries through this index have the ids of indexes that are {@link #idOffset} lower. */
  private long lastMovedIndex;

  private long idOffset;

  /** Whether the feed starts after the entry that may have set the inventory version. */
  private boolean isVersionUnknown;

  LogReplay(Iterator<LogEntry> feed, WriteMatcher writes, ViolationLog violations) {
    this.feed = feed;
    this.writes = writes;
    this.violations = violations;
    nextEntry = feed.hasNext() ? feed.next() : null;
    appliedIndex = getInitialIndex(nextEntry);
    isPartial = appliedIndex > 0;
    hasAllEvents = !isPartial;
    initializeVersion();
  }

  /** Creates a replay without a feed, to which {@link #applyEntry} gives some events' entries. */
  LogReplay(long initialIndex, WriteMatcher writes, ViolationLog violations) {
    this.feed = Collections.emptyIterator();
    this.writes = writes;
    this.violations = violations;
    appliedIndex = initialIndex;
    isPartial = initialIndex > 0;
    hasAllEvents = false;
    initializeVersion();
  }

  private void initializeVersion() {
    isVersionUnknown = isPartial;
    model.setVersion(isPartial ? InventoryModel.LATEST_VERSION : 1);
  }

  /** Takes an unknown version from the first release, refund or expiry that frees seats. */
  private void inferVersion(boolean namesSeats) {
    if (isVersionUnknown) {
      setVersion(namesSeats ? InventoryModel.LATEST_VERSION : 1);
    }
  }

  private void setVersion(int version) {
    isVersionUnknown = false;
    model.setVersion(version);
  }

  static long getInitialIndex(@Nullable LogEntry firstEntry) {
    return firstEntry == null ? 0 : Math.max(0, firstEntry.getIndex() - 1);
  }

  InventoryModel getModel() {
    return model;
  }

  PendingReads getPendingReads() {
    return pendingReads;
  }

  /** Returns whether the replayed entries include the expiry of {@code holdId}. */
  boolean hasExpired(String eventId, String holdId) {
    EventModel event = model.findEvent(eventId);
    return event != null && event.hasExpired(holdId);
  }

  /** Returns whether the feed starts above index 1, so that the earlier state is not known. */
  boolean isPartial() {
    return isPartial;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getEntryCount() {
    return entryCount;
  }

  boolean hasNextEntry() {
    return nextEntry != null;
  }

  /** Returns whether the next entry executes a write that no client has invoked so far. */
  boolean isNextEntryUninvoked() {
    return nextEntry != null
        && nextEntry.hasWrite()
        && !Requests.isScheduled(nextEntry.getWrite())
        && !writes.isKnownWrite(nextEntry.getWrite())
        && isReplayed(nextEntry.getWrite().getRequest());
  }

  /** Applies the next entry, and passes the lifetime of each hold that it expires. */
  void applyNextEntry(Consumer<Lifetime> expiryListener) {
    LogEntry entry = Objects.requireNonNull(nextEntry, "the feed has ended");
    nextEntry = feed.hasNext() ? feed.next() : null;
    entryCount++;
    long previousIndex = appliedIndex;
    if (getPreviousIndex(entry) != previousIndex) {
      violations.report(
          Kind.FEED_GAP,
          () ->
              "the feed continues after index "
                  + previousIndex
                  + " with index "
                  + entry.getIndex());
      if (entry.getIndex() <= previousIndex) {
        return;
      }
    }
    applyEntry(entry, expiryListener);
  }

  void applyEntry(LogEntry entry, Consumer<Lifetime> expiryListener) {
    appliedIndex = entry.getIndex();
    changedSeats.clear();
    if (Requests.isScheduled(entry.getWrite())) {
      applyScheduledWrite(entry);
    } else if (entry.hasWrite()) {
      applyWrite(entry);
    } else if (entry.hasRecovery()) {
      lastMovedIndex = entry.getIndex() + entry.getRecovery().getFormerIdCount();
      idOffset = entry.getIndex() - entry.getRecovery().getLastKeptIndex();
    } else if (entry.hasClusterVersion()) {
      setVersion(entry.getClusterVersion().getInventory());
    } else if (entry.hasMemoryBudget()) {
      model.setMemoryBudget(entry.getMemoryBudget().getInventoryBytes());
      model.setDiskBudget(entry.getMemoryBudget().getInventoryDiskBytes());
    } else if (entry.hasExpiry() && isReplayed(entry.getExpiry().getEventId())) {
      applyExpiry(entry, expiryListener);
    }
  }

  static long getPreviousIndex(LogEntry entry) {
    return entry.hasRecovery() ? entry.getRecovery().getLastKeptIndex() : entry.getIndex() - 1;
  }

  private boolean isReplayed(String eventId) {
    return !isPartial || ownEventIds.contains(eventId);
  }

  private boolean isReplayed(Request write) {
    return !isPartial
        || Requests.listWrites(write).stream().map(Requests::getEventId).allMatch(this::isReplayed);
  }

  private void applyScheduledWrite(LogEntry entry) {
    WriteEntry write = entry.getWrite();
    String eventId = Requests.getEventId(write.getRequest());
    if (!isReplayed(eventId)) {
      return;
    }
    Response expected = model.applyScheduledWrite(write.getRequest(), write.getSequence());
    if (!Responses.hasSameResult(expected, write.getResult())) {
      reportWrongResult(entry, "the model returns " + describeResult(expected));
    }
    pendingReads.handleLifecycleChange(eventId);
  }

  private void applyWrite(LogEntry entry) {
    WriteEntry write = entry.getWrite();
    if (!WriteIdentity.isWrite(write.getRequest())) {
      reportWrongResult(entry, "that request is not a write");
      return;
    }
    Request body = Requests.normalizeWrite(write.getRequest());
    String eventId = Requests.getEventId(body);
    Operation sender = writes.addExecution(entry.getIndex(), write, body, isReplayed(body));
    if (isPartial && sender != null && body.hasCreateEvent() && Responses.isOk(write.getResult())) {
      ownEventIds.add(eventId);
    }
    if (body.hasExecuteTransaction()) {
      inferVersion(/* namesSeats= */ true);
      if (!isReplayed(body) || (!hasAllEvents && isBudgetRejection(write))) {
        applyOwnWrites(entry, body);
        return;
      }
    } else if (isPartial && !body.getAppendRecord().getStream().isEmpty()) {
      if (knownStreams.add(body.getAppendRecord().getStream())) {
        model.getStreams().inferState(body.getAppendRecord(), write.getResult());
      }
      if (write.getResult().getReason().equals(StreamModel.CAPACITY_REASON)) {
        return; // The number of streams is unknown.
      }
    } else if (!isReplayed(eventId) && !(Requests.isGroupWrite(body) && sender != null)) {
      return;
    }
    if ((body.hasReleaseHold() || body.hasRefundOrder()) && Responses.isOk(write.getResult())) {
      inferVersion(write.getResult().hasReleasedHold() || write.getResult().hasRefundResult());
    }
    checkSoldSeats(entry, eventId);
    if (!hasAllEvents) {
      // The size of the events that are not replayed is unknown, so either verdict is valid.
      model.setDiskBudget(0);
      model.setMemoryBudget(isBudgetRejection(write) ? 0 : Long.MAX_VALUE);
    }
    Response expected;
    try {
      expected = model.applyNormalizedWrite(getIdIndex(entry), entry.getLogTimeMs(), body);
    } catch (IllegalArgumentException e) {
      reportWrongResult(entry, "that request is invalid: " + e.getMessage());
      return;
    }
    if (!Responses.hasSameResult(expected, write.getResult())) {
      reportWrongResult(entry, "the model returns " + describeResult(expected));
    }
    if (Responses.isOk(expected) && body.hasExecuteTransaction()) {
      for (int ordinal = 0; ordinal < Requests.listWrites(body).size(); ordinal++) {
        Request part = Requests.listWrites(body).get(ordinal);
        holdLifetimes.handleWrite(part, Responses.listResults(expected).get(ordinal), sender);
        notifyReads(part);
      }
    } else if (Responses.isOk(expected)) {
      holdLifetimes.handleWrite(body, expected, sender);
      notifyReads(body);
    }
  }

  /** Applies the writes on replayed events of a transaction whose verdict the model cannot give. */
  private void applyOwnWrites(LogEntry entry, Request transaction) {
    model.setMemoryBudget(Long.MAX_VALUE);
    model.setDiskBudget(0);
    List<Request> parts = Requests.listWrites(transaction);
    List<Response> results = Responses.listResults(entry.getWrite().getResult());
    List<Request> applied = new ArrayList<>();
    for (int ordinal = 0; ordinal < Math.min(parts.size(), results.size()); ordinal++) {
      if (isReplayed(parts.get(ordinal))) {
        long index = getIdIndex(entry) + ordinal * Booking.ORDINAL_UNIT;
        Response expected =
            model.applyNormalizedWrite(index, entry.getLogTimeMs(), parts.get(ordinal));
        if (!Responses.hasSameResult(expected, results.get(ordinal))) {
          reportWrongResult(
              entry, "the model returns " + describeResult(expected) + " for write " + ordinal);
        }
        applied.add(parts.get(ordinal));
      }
    }
    applied.forEach(this::notifyReads);
  }

  private long getIdIndex(LogEntry entry) {
    return entry.getIndex() - (entry.getIndex() <= lastMovedIndex ? idOffset : 0);
  }

  private static boolean isBudgetRejection(WriteEntry write) {
    return write.getResult().getReason().equals(InventoryModel.BUDGET_REASON);
  }

  private void notifyReads(Request body) {
    String eventId = Requests.getEventId(body);
    switch (body.getOperationCase()) {
      case CREATE_EVENT,
          DELETE_EVENT,
          UPDATE_EVENT,
          OPEN_EVENT,
          CLOSE_EVENT,
          CANCEL_EVENT,
          ADD_SECTIONS,
          SET_CHANNEL,
          BLOCK_SEATS,
          UNBLOCK_SEATS ->
          pendingReads.handleLifecycleChange(eventId);
      default -> pendingReads.handleChange(eventId, changedSeats);
    }
  }

  private void checkSoldSeats(LogEntry entry, String eventId) {
    Response result = entry.getWrite().getResult();
    List<Integer> soldSeats =
        result.hasExchangeResult()
            ? result.getExchangeResult().getSoldSeatsList()
            : result.getOrderResult().getSeatsList();
    EventModel event = soldSeats.isEmpty() ? null : model.findEvent(eventId);
    if (event == null) {
      return;
    }
    for (int seat : soldSeats) {
      if (event.seats.hasSeat(seat) && event.seats.getState(seat) == SeatStates.SOLD) {
        long saleIndex = event.seats.getBookingIndex(seat) % Booking.ORDINAL_UNIT;
        violations.report(
            Kind.DOUBLE_SALE,
            () ->
                "index "
                    + entry.getIndex()
                    + " sells seat "
                    + seat
                    + " of event "
                    + escapeText(eventId)
                    + ", which was sold at index "
                    + saleIndex
                    + " and not refunded");
        return;
      }
    }
  }

  private void reportWrongResult(LogEntry entry, String finding) {
    violations.report(
        Kind.WRONG_RESULT,
        () ->
            "index "
                + entry.getIndex()
                + " records "
                + describeResult(entry.getWrite().getResult())
                + " for "
                + describeMessage(entry.getWrite().getRequest())
                + ", but "
                + finding);
  }

  private void applyExpiry(LogEntry entry, Consumer<Lifetime> expiryListener) {
    ExpiryEntry expiry = entry.getExpiry();
    if (expiry.getExpiredHoldIdsCount() > 0) {
      inferVersion(expiry.getExpiredHoldsCount() > 0);
    }
    ExpiryEntry expected =
        model.applyExpiry(entry.getLogTimeMs(), expiry.getEventId(), expiry.getHoldIdsList());
    if (!expected.equals(expiry)) {
      reportWrongExpiry(entry, expected);
    }
    for (String holdId : expected.getExpiredHoldIdsList()) {
      Lifetime lifetime = holdLifetimes.removeLifetime(holdId);
      if (lifetime != null) {
        expiryListener.accept(lifetime);
      }
    }
    pendingReads.handleChange(expiry.getEventId(), changedSeats);
  }

  private void reportWrongExpiry(LogEntry entry, ExpiryEntry expected) {
    ExpiryEntry expiry = entry.getExpiry();
    EventModel event = model.findEvent(expiry.getEventId());
    for (String holdId : expiry.getExpiredHoldIdsList()) {
      Booking hold =
          event == null ? null : event.holds.get(Booking.parseId(Booking.HOLD_PREFIX, holdId));
      if (hold != null && hold.deadlineMillis() > entry.getLogTimeMs()) {
        violations.report(
            Kind.EARLY_EXPIRY,
            () ->
                "index "
                    + entry.getIndex()
                    + " expires hold "
                    + holdId
                    + " at log time "
                    + entry.getLogTimeMs()
                    + " ms, before its deadline of "
                    + hold.deadlineMillis()
                    + " ms");
        return;
      }
    }
    violations.report(
        Kind.WRONG_RESULT,
        () ->
            "index "
                + entry.getIndex()
                + " records the expiry {"
                + describeMessage(expiry)
                + "}, but the model has {"
                + describeMessage(expected)
                + "}");
  }
}
