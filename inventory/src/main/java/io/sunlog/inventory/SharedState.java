package io.sunlog.inventory;

import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The snapshot parts before the catalog: groups, and what the {@link OrderIndex} has in memory. */
final class SharedState {
  private static final int PART_HEADER_BYTES = 1 + Integer.BYTES;

  private SharedState() {}

  static List<MeasuredPart> captureParts(EventStore store) {
    OrderIndex index = store.getOrderIndex();
    OrderBackfill backfill = store.getBackfill();
    ByteWriter writer = backfill.writeTo(new ByteWriter().writeNumber(index.getRunCount()));
    // All three are 0 before inventory version 4, whose bytes do not change.
    long missingChunkCount = index.getMissingChunkCount();
    if (index.getFirstRun() > 0 || backfill.getRebuiltRun() > 0 || missingChunkCount > 0) {
      writer.writeNumber(index.getFirstRun()).writeNumber(backfill.getRebuiltRun());
    }
    if (missingChunkCount > 0) {
      writer.writeNumber(missingChunkCount);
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
          boolean rebuilt = body.getPosition() < bytes.length;
          store.getOrderIndex().restoreRuns(rebuilt ? body.readInt() : 0, runCount);
          store.getBackfill().restoreRebuiltRun(rebuilt ? body.readInt() : 0);
          store
              .getOrderIndex()
              .setMissingChunkCount(body.getPosition() < bytes.length ? body.readNumber() : 0);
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
