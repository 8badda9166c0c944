package io.sunlog.inventory;

import java.lang.invoke.ConstantBootstraps;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Consecutive entries of the {@link OrderIndex}. One thread appends, while others read. */
final class OrderIndexChunk {
  static final int CAPACITY = 1024;

  /** A release store, unlike a volatile one, does not wait for the thread's earlier stores. */
  private static final VarHandle COUNT =
      ConstantBootstraps.fieldVarHandle(
          MethodHandles.lookup(), "count", VarHandle.class, OrderIndexChunk.class, int.class);

  final long[] buyerHashes = new long[CAPACITY];
  final String[] eventIds = new String[CAPACITY];
  private volatile int count;

  private MeasuredPart part = createPart(0);
  private int capturedCount;

  int getCount() {
    return count;
  }

  void addEntry(long buyerHash, String eventId) {
    int slot = count;
    buyerHashes[slot] = buyerHash;
    eventIds[slot] = eventId;
    COUNT.setRelease(this, slot + 1);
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
