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
    byte[] indexState =
        store
            .getBackfill()
            .writeTo(new ByteWriter().writeNumber(store.getOrderIndex().getRunCount()))
            .toByteArray();
    List<MeasuredPart> parts = new ArrayList<>();
    parts.add(new MeasuredPart(output -> SnapshotPart.ORDER_INDEX.writePart(output, indexState)));
    store.getOrderIndex().captureChunks(parts);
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
          store.getOrderIndex().restoreRunCount(body.readInt());
          store.getBackfill().restoreFrom(body);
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
