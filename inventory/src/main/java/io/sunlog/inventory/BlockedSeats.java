package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The blocked seats of an event, in a copy-on-write bitmap. */
final class BlockedSeats {
  private long[] bits = {};
  private int[] countsBySection = {};
  private int totalCount;

  /** The captured part, which shares {@link #bits}, or null after a change. */
  private @Nullable Snapshot part;

  BlockedSeats(SeatLayout layout) {
    extendToLayout(layout);
  }

  void extendToLayout(SeatLayout layout) {
    bits = Arrays.copyOf(bits, Math.ceilDiv(layout.getSeatCount(), Long.SIZE));
    countsBySection = Arrays.copyOf(countsBySection, layout.getSections().size());
    part = null;
  }

  boolean isEmpty() {
    return totalCount == 0;
  }

  int getCount() {
    return totalCount;
  }

  long getBits(int word) {
    return bits[word];
  }

  /** Returns a view that the next change modifies. */
  int[] getCountsBySection() {
    return countsBySection;
  }

  void flipBits(int word, long changedBits) {
    if (part != null) {
      bits = bits.clone();
      part = null;
    }
    bits[word] ^= changedBits;
  }

  void addToCount(int section, int difference) {
    countsBySection[section] += difference;
    totalCount += difference;
  }

  /** Returns the same object as before if no seat has changed. */
  Snapshot captureBits() {
    if (part == null) {
      long[] capturedBits = bits;
      part =
          SizedPart.createPart(
              (long) Long.BYTES * bits.length,
              output ->
                  SnapshotPart.BLOCKED_SEATS.writePart(
                      output, new ByteWriter().writeIds(capturedBits).toByteArray()));
    }
    return part;
  }

  /** Decodes the {@code body} of a part that {@link #captureBits} returned. */
  static long[] decodeBits(byte[] body) {
    return new ByteReader().moveTo(body, 0).readIds();
  }
}
