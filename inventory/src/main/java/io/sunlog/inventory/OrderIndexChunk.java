package io.sunlog.inventory;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Consecutive entries of the {@link OrderIndex}. One thread appends, while others read. */
final class OrderIndexChunk {
  static final int CAPACITY = 1024;

  final long[] buyerHashes = new long[CAPACITY];
  final String[] eventIds = new String[CAPACITY];
  private final AtomicInteger count = new AtomicInteger();

  private MeasuredPart part = createPart(0);
  private int capturedCount;

  int getCount() {
    return count.get();
  }

  void addEntry(long buyerHash, String eventId) {
    int slot = count.getPlain();
    buyerHashes[slot] = buyerHash;
    eventIds[slot] = eventId;
    count.setRelease(slot + 1);
  }

  /** Passes the events of {@code buyerHash} in the first {@code entryCount} entries. */
  void findEvents(long buyerHash, int entryCount, Consumer<String> action) {
    for (int slot = 0; slot < entryCount; slot++) {
      if (buyerHashes[slot] == buyerHash) {
        action.accept(eventIds[slot]);
      }
    }
  }

  /** Returns the same object as before if no entry was added. */
  MeasuredPart captureEntries() {
    if (capturedCount != getCount()) {
      capturedCount = getCount();
      part = createPart(capturedCount);
    }
    return part;
  }

  /** The part has the distinct event ids, and each entry's hash and position among them. */
  private MeasuredPart createPart(int entryCount) {
    return new MeasuredPart(
        output -> {
          Map<String, Integer> positions = new LinkedHashMap<>();
          ByteWriter entries = new ByteWriter(Long.BYTES * entryCount).writeNumber(entryCount);
          for (int slot = 0; slot < entryCount; slot++) {
            positions.putIfAbsent(eventIds[slot], positions.size());
            entries
                .writeNumber(buyerHashes[slot])
                .writeNumber(Objects.requireNonNull(positions.get(eventIds[slot])));
          }
          ByteWriter body = new ByteWriter();
          body.writeList(List.copyOf(positions.keySet()), body::writeText);
          SnapshotPart.ORDER_INDEX_CHUNK.writePart(
              output, body.writeEncoded(entries.toByteArray()).toByteArray());
        });
  }
}
