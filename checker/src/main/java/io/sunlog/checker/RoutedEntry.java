package io.sunlog.checker;

import io.sunlog.api.v1.LogEntry;
import org.jspecify.annotations.Nullable;

/** A log entry in a {@link ParallelCheck}. Each stage sets its field and passes the entry on. */
final class RoutedEntry implements EventPartition.Step {
  final LogEntry entry;
  final int eventHash;
  final boolean linksEvents;

  /** The first operation to complete with this index or a higher one, if any. */
  @Nullable Operation cause;

  /** The entry's change to the size that the memory budget limits. */
  ModelledSize addedSize = ModelledSize.ZERO;

  /** The modelled size of a write's event before it. */
  long eventBytes;

  RoutedEntry(LogEntry entry) {
    this.entry = entry;
    String eventId =
        entry.hasWrite()
            ? Requests.getEventId(entry.getWrite().getRequest())
            : entry.getExpiry().getEventId();
    eventHash = eventId.hashCode();
    linksEvents = Requests.linksEvents(entry.getWrite().getRequest());
  }
}
