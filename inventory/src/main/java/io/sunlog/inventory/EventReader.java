package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Parses events from their snapshot parts. Malformed input throws {@link IllegalArgumentException}
 * or {@link IndexOutOfBoundsException}.
 */
final class EventReader {
  /**
   * A parsed event, whose layout has been acquired. Its holds are in no schedule yet.
   *
   * @param objects the result of {@link Event#captureParts}
   * @param parts those objects, with the lengths and checksums of the bytes that were read
   */
  record Parsed(Event event, List<Snapshot> objects, List<EventPart> parts) {
    EventEntry computeEntry() {
      return new EventEntry(new EventEntry.Summary(event), parts);
    }
  }

  private record Measure(int length, long crc) {}

  /** The order of {@link Event#captureParts}, after the settings. */
  private static final List<SnapshotPart> PART_ORDER =
      List.of(
          SnapshotPart.BLOCKED_SEATS,
          SnapshotPart.EXPIRED_HOLDS,
          SnapshotPart.HOLD_PAGE,
          SnapshotPart.ORDER_PAGE,
          SnapshotPart.CHANNELS,
          SnapshotPart.ACCESS_CODE_PAGE);

  private final PushbackInputStream source;
  private final CRC32C crc = new CRC32C();
  private final DataInputStream input;
  private int partLength;

  /** Consumes at most one byte of {@code stream} beyond what it has parsed. */
  EventReader(InputStream stream) {
    source = new PushbackInputStream(stream);
    input =
        new DataInputStream(
            new CheckedInputStream(source, crc) {
              @Override
              public int read() throws IOException {
                partLength++;
                return super.read();
              }

              @Override
              public int read(byte[] bytes, int offset, int length) throws IOException {
                int count = super.read(bytes, offset, length);
                partLength += count;
                return count;
              }
            });
  }

  /** Returns false after consuming the kind {@link SnapshotPart#END}, if that is the next. */
  boolean hasNextEvent() throws IOException {
    if (peekKind() != SnapshotPart.END) {
      return true;
    }
    SnapshotPart.readKind(input);

    return false;
  }

  /** Returns null, and consumes nothing, unless a run is next. */
  @Nullable OrderIndexRun readRunIfNext() throws IOException {
    return peekKind() == SnapshotPart.ORDER_INDEX_RUN ? OrderIndexRun.readRun(input) : null;
  }

  Parsed readEvent(SeatLayouts layouts, ExpirySchedule schedule, Runnable progress)
      throws IOException {
    List<Measure> measures = new ArrayList<>();
    EventSettings settings = EventSettings.decodeBody(startPart(), SnapshotPart.readBody(input));
    measures.add(new Measure(partLength, crc.getValue()));
    SeatLayout layout = layouts.acquireLayout(settings.plan());
    try {
      Event event = new Event(settings, layout, schedule);
      for (int rank = 0; PART_ORDER.indexOf(peekKind()) >= rank; ) {
        SnapshotPart kind = startPart();
        rank = PART_ORDER.indexOf(kind);
        event.restorePart(kind, input);
        progress.run();
        measures.add(new Measure(partLength, crc.getValue()));
      }
      event.indexRestoredParts(progress);
      progress.run();
      List<Snapshot> objects = event.captureParts();
      Limits.checkRange("an event's part count", measures.size(), objects.size(), objects.size());
      List<EventPart> parts = new ArrayList<>(objects.size());
      for (Measure measure : measures) {
        parts.add(new EventPart(measure.length(), measure.crc(), objects.get(parts.size())));
      }
      return new Parsed(event, objects, parts);
    } catch (IOException | RuntimeException e) {
      layouts.releaseLayout(layout);
      throw e;
    }
  }

  /** Passes the next event's holds to {@code action}, and reads none of its orders. */
  void readHolds(Consumer<Reservation> action) throws IOException {
    ReservationTable holds = new ReservationTable(ReservationKind.HOLD);
    while (peekKind() != SnapshotPart.END
        && PART_ORDER.indexOf(peekKind()) <= PART_ORDER.indexOf(SnapshotPart.HOLD_PAGE)) {
      if (startPart() == SnapshotPart.HOLD_PAGE) {
        holds.restorePage(input);
      } else {
        SnapshotPart.readBody(input);
      }
    }
    holds.forEachReservation(action);
  }

  /**
   * Returns a table with the next event's page that would have {@code id}, and reads no further.
   */
  ReservationTable readPageFor(ReservationKind kind, long id) throws IOException {
    for (ReservationTable page = readNextPage(kind); page != null; page = readNextPage(kind)) {
      if (ReservationId.compareIds(page.getLastId(), id) >= 0) {
        return page;
      }
    }
    return new ReservationTable(kind);
  }

  /** Returns an unindexed table with the event's next page of {@code kind}, or null at the end. */
  @Nullable ReservationTable readNextPage(ReservationKind kind) throws IOException {
    SnapshotPart pageKind =
        kind == ReservationKind.HOLD ? SnapshotPart.HOLD_PAGE : SnapshotPart.ORDER_PAGE;
    while (peekKind() != SnapshotPart.END
        && PART_ORDER.indexOf(peekKind()) <= PART_ORDER.indexOf(pageKind)) {
      SnapshotPart part = startPart();
      if (part == pageKind) {
        ReservationTable page = new ReservationTable(kind);
        page.restorePage(input);
        return page;
      } else if (part == SnapshotPart.HOLD_PAGE) {
        var _ = RecordPage.readPage(part, input);
      } else {
        SnapshotPart.readBody(input);
      }
    }
    return null;
  }

  private SnapshotPart startPart() throws IOException {
    crc.reset();
    partLength = 0;
    return SnapshotPart.readKind(input);
  }

  /** The end of the stream counts as {@link SnapshotPart#END}. */
  private SnapshotPart peekKind() throws IOException {
    int ordinal = source.read();
    if (ordinal < 0) {
      return SnapshotPart.END;
    }
    source.unread(ordinal);
    return SnapshotPart.getKind(ordinal);
  }
}
