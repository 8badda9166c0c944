package io.sunlog.inventory;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Immutable entries of the {@link OrderIndex}, which are searched on disk. A run is stored and
 * repaired like an event, under an id that follows all events' ids.
 *
 * <p>Its one part has a header with its number and length, the offset of each bucket, the buckets,
 * and the events' ids. A bucket has pairs of 31 bits of a buyer's hash and the offset of an id.
 */
final class OrderIndexRun implements Snapshot {
  static final int ENTRY_COUNT = 1 << 19;
  static final String ID_PREFIX = "~";

  /** The lowest bits of a buyer's hash select its bucket, and the other 31 are stored. */
  static final int HASH_BITS = 41;

  private static final int BUCKET_COUNT = 1024;
  private static final int HEADER_BYTES = 1 + 3 * Integer.BYTES;
  private static final int BUCKETS_OFFSET = HEADER_BYTES + (BUCKET_COUNT + 1) * Integer.BYTES;
  private static final int MAX_ID_BYTES = 1 + Limits.MAX_EVENT_ID_LENGTH;
  private static final int MAX_BYTES =
      BUCKETS_OFFSET + (ENTRY_COUNT + 1) * (Long.BYTES + MAX_ID_BYTES);

  /** Reads bytes of one run. */
  interface RangeReader {
    ByteBuffer readRange(int offset, int length) throws IOException;
  }

  private final int number;

  /** The first reader of {@link #bytes} encodes these, so the applying thread need not. */
  private List<OrderIndexChunk> chunks;

  private byte @Nullable [] bytes;

  OrderIndexRun(int number, List<OrderIndexChunk> chunks) {
    this.number = number;
    this.chunks = chunks;
  }

  static boolean isRunId(String id) {
    return id.startsWith(ID_PREFIX);
  }

  static String formatId(int number) {
    String digits = Integer.toString(number);
    return ID_PREFIX + "0".repeat(10 - digits.length()) + digits;
  }

  /** Reads what {@link #writeTo} wrote. */
  static OrderIndexRun readRun(DataInputStream input) throws IOException {
    ByteBuffer header = ByteBuffer.allocate(HEADER_BYTES);
    input.readFully(header.array());
    int number = header.getInt(HEADER_BYTES - 2 * Integer.BYTES);
    int length = header.getInt(HEADER_BYTES - Integer.BYTES);
    Limits.checkRange("a run's number", number, 0, Integer.MAX_VALUE);
    Limits.checkRange("a run's length", length, BUCKETS_OFFSET, MAX_BYTES);
    OrderIndexRun run = new OrderIndexRun(number, List.of());
    run.bytes = Arrays.copyOf(header.array(), length);
    input.readFully(run.bytes, HEADER_BYTES, length - HEADER_BYTES);
    return run;
  }

  /** Reads a peer's copy of the run that {@code expected} describes. */
  static EventPart readPart(InputStream content, EventEntry expected) throws IOException {
    try (DataInputStream input = new DataInputStream(content)) {
      OrderIndexRun run = readRun(input);
      if (!run.computeEntry().equals(expected)) {
        throw new IOException("its bytes are " + run.computeEntry() + ", expected " + expected);
      }
      return EventPart.measurePart(run);
    } catch (IllegalArgumentException malformed) {
      throw new IOException("its bytes are malformed: " + malformed.getMessage(), malformed);
    }
  }

  /** Passes the events of {@code buyerHash}, and rarely others, in at most three reads. */
  static void findEvents(RangeReader run, long buyerHash, Consumer<String> action)
      throws IOException {
    ByteBuffer bounds =
        run.readRange(HEADER_BYTES + getBucket(buyerHash) * Integer.BYTES, 2 * Integer.BYTES);
    ByteBuffer bucket =
        run.readRange(bounds.getInt(0), bounds.getInt(Integer.BYTES) - bounds.getInt(0));
    List<Integer> idOffsets = new ArrayList<>();
    while (bucket.hasRemaining()) {
      long pair = bucket.getLong();
      if (pair >>> Integer.SIZE == getFingerprint(buyerHash)) {
        idOffsets.add((int) pair);
      }
    }
    if (idOffsets.isEmpty()) {
      return;
    }
    int firstOffset = idOffsets.getFirst();
    byte[] ids =
        run.readRange(firstOffset, idOffsets.getLast() - firstOffset + MAX_ID_BYTES).array();
    for (int idOffset : idOffsets) {
      int start = idOffset - firstOffset;
      action.accept(new String(ids, start + 1, Byte.toUnsignedInt(ids[start]), US_ASCII));
    }
  }

  String getId() {
    return formatId(number);
  }

  EventEntry.Summary createSummary() {
    return new EventEntry.Summary(
        new Result.EventListing(getId(), false, false, 0), 0, 0, 0, SaleTimes.NONE);
  }

  EventEntry computeEntry() {
    return new EventEntry(createSummary(), List.of(EventPart.measurePart(this)));
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    output.write(getBytes());
  }

  synchronized byte[] getBytes() {
    if (bytes == null) {
      bytes = encodeChunks();
      chunks = List.of();
    }
    return bytes;
  }

  @SuppressWarnings("EnumOrdinal") // As in SnapshotPart.writePart.
  private byte[] encodeChunks() {
    int[] bucketStarts = countBuckets();
    long[] pairs = new long[bucketStarts[BUCKET_COUNT]];
    int[] nextSlots = bucketStarts.clone();
    Map<String, Integer> offsetsById = new HashMap<>();
    int idsEnd = BUCKETS_OFFSET + pairs.length * Long.BYTES;
    for (OrderIndexChunk chunk : chunks) {
      for (int slot = 0; slot < OrderIndexChunk.CAPACITY; slot++) {
        Integer idOffset = offsetsById.get(chunk.eventIds[slot]);
        if (idOffset == null) {
          idOffset = idsEnd;
          offsetsById.put(chunk.eventIds[slot], idOffset);
          idsEnd += 1 + chunk.eventIds[slot].length();
        }
        long hash = chunk.buyerHashes[slot];
        pairs[nextSlots[getBucket(hash)]++] = getFingerprint(hash) << Integer.SIZE | idOffset;
      }
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      Arrays.sort(pairs, bucketStarts[bucket], bucketStarts[bucket + 1]);
    }
    // The padding lets a search read the longest id at any offset.
    ByteBuffer run = ByteBuffer.allocate(idsEnd + MAX_ID_BYTES);
    run.put((byte) SnapshotPart.ORDER_INDEX_RUN.ordinal()).putInt(2 * Integer.BYTES).putInt(number);
    run.putInt(run.capacity());
    for (int start : bucketStarts) {
      run.putInt(BUCKETS_OFFSET + start * Long.BYTES);
    }
    run.asLongBuffer().put(pairs);
    offsetsById.forEach(
        (eventId, offset) ->
            run.put(offset, (byte) eventId.length()).put(offset + 1, eventId.getBytes(US_ASCII)));
    return run.array();
  }

  /** Returns the number of entries before each bucket, followed by the total. */
  private int[] countBuckets() {
    int[] starts = new int[BUCKET_COUNT + 1];
    for (OrderIndexChunk chunk : chunks) {
      for (long hash : chunk.buyerHashes) {
        starts[getBucket(hash) + 1]++;
      }
    }
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      starts[bucket + 1] += starts[bucket];
    }
    return starts;
  }

  private static int getBucket(long buyerHash) {
    return (int) buyerHash & (BUCKET_COUNT - 1);
  }

  private static long getFingerprint(long buyerHash) {
    return buyerHash / BUCKET_COUNT;
  }
}
