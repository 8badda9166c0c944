package io.sunlog.bench.watch;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import java.util.Collections;
import java.util.OptionalLong;
import org.agrona.collections.LongArrayList;

/**
 * The times at which the leader appended the entries that changed an event's seats. Thread-safe.
 */
final class ChangeTimes {
  private final String eventId;
  private final LongArrayList indexes = new LongArrayList();
  private final LongArrayList wallTimesMillis = new LongArrayList();

  ChangeTimes(String eventId) {
    this.eventId = eventId;
  }

  synchronized void recordEntry(LogEntry entry) {
    if (changesSeats(entry)) {
      indexes.addLong(entry.getIndex());
      wallTimesMillis.addLong(entry.getWallTimeMs());
    }
  }

  synchronized int getChangeCount() {
    return indexes.size();
  }

  /** Returns the age of the oldest change in {@code receipt}, or empty if it has none. */
  synchronized OptionalLong findDelayMillis(WatchProtocol.Receipt receipt) {
    int found = Collections.binarySearch(indexes, receipt.afterIndex() + 1);
    int offset = found >= 0 ? found : -found - 1;
    return offset < indexes.size() && indexes.getLong(offset) <= receipt.lastIndex()
        ? OptionalLong.of(receipt.wallTimeMillis() - wallTimesMillis.getLong(offset))
        : OptionalLong.empty();
  }

  /** It knows only the writes that a workload sends. */
  private boolean changesSeats(LogEntry entry) {
    if (entry.hasExpiry()) {
      return entry.getExpiry().getEventId().equals(eventId)
          && entry.getExpiry().getExpiredHoldIdsCount() > 0;
    }
    Request write = entry.getWrite().getRequest();
    String writtenEventId =
        switch (write.getOperationCase()) {
          case CREATE_HOLD -> write.getCreateHold().getEventId();
          case PURCHASE_HOLD -> write.getPurchaseHold().getEventId();
          case RELEASE_HOLD -> write.getReleaseHold().getEventId();
          case REFUND_ORDER -> write.getRefundOrder().getEventId();
          default -> "";
        };
    return writtenEventId.equals(eventId)
        && entry.getWrite().getResult().getOutcome() == Outcome.OUTCOME_OK;
  }
}
