package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The snapshot parts before the catalog: groups, and what the {@link OrderIndex} has in memory. */
final class SharedState {
  private static final int PART_HEADER_BYTES = 1 + Integer.BYTES;

  private SharedState() {}

  static List<MeasuredPart> captureParts(EventStore store) {
    OrderIndex index = store.getOrderIndex();
    OrderBackfill backfill = store.getBackfill();
    ByteWriter writer = backfill.writeTo(new ByteWriter().writeNumber(index.getRunCount()));
    // All these are 0 before inventory version 4, whose bytes do not change.
    long[] counts = index.listCounts();
    if (index.getFirstRun() > 0
        || backfill.getRebuiltRun() > 0
        || Arrays.stream(counts).anyMatch(count -> count > 0)) {
      writer.writeNumber(index.getFirstRun()).writeNumber(backfill.getRebuiltRun());
      Arrays.stream(counts).forEach(writer::writeNumber);
    }
    byte[] indexState = writer.toByteArray();
    List<MeasuredPart> parts = new ArrayList<>();
    parts.add(new MeasuredPart(output -> SnapshotPart.ORDER_INDEX.writePart(output, indexState)));
    index.captureChunks(parts);
    parts.add(store.getTotals().getGroups().captureGroups());
    parts.add(new MeasuredPart(output -> SnapshotPart.END.writePart(output, new byte[0])));
    return parts;
  }

  /** Reads what {@link #captureParts} captured into {@code store}, and returns its length. */
  static long restoreParts(DataInputStream input, EventStore store) throws IOException {
    for (long length = 0; ; ) {
      SnapshotPart kind = SnapshotPart.readKind(input);
      byte[] bytes = SnapshotPart.readBody(input);
      length += PART_HEADER_BYTES + bytes.length;
      ByteReader body = new ByteReader().moveTo(bytes, 0);
      switch (kind) {
        case ORDER_INDEX -> {
          int runCount = body.readInt();
          store.getBackfill().restoreFrom(body);
          boolean hasCounts = body.getPosition() < bytes.length;
          store.getOrderIndex().restoreRuns(hasCounts ? body.readInt() : 0, runCount);
          store.getBackfill().restoreRebuiltRun(hasCounts ? body.readInt() : 0);
          if (hasCounts) {
            store
                .getOrderIndex()
                .restoreCounts(body.readNumber(), body.readNumber(), body.readNumber());
          }
        }
        case ORDER_INDEX_CHUNK -> store.getOrderIndex().restoreChunk(body);
        case GROUP -> store.getTotals().getGroups().restoreGroup(body);
        case END -> {
          return length;
        }
        default ->
            throw new IllegalArgumentException("a part of kind " + kind + " follows the events");
      }
    }
  }
}
