package io.sunlog.core.execution.session;

import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive session slots, which are one snapshot part. A usual session is encoded in its slot's
 * cell, so that it is no object for the collector to trace or for a snapshot to visit. See
 * journal/sessions-in-pages.md. A page that a snapshot has captured is never modified.
 */
final class SessionPage implements Snapshot {
  static final int SLOT_COUNT = 64;

  /** A length byte, and a session with two usual results. */
  static final int CELL_BYTES = 128;

  /** The length byte of a cell whose slot is free or has an object. */
  private static final byte EMPTY_CELL = 0;

  private final byte[] cells;

  /** The sessions that are too large for their cells; null until there is one. */
  private @Nullable Session @Nullable [] objects;

  private int slotCount;

  SessionPage() {
    cells = new byte[SLOT_COUNT * CELL_BYTES];
  }

  /** Copies {@code original}, and shares its objects. */
  SessionPage(SessionPage original) {
    cells = original.cells.clone();
    objects = original.objects == null ? null : original.objects.clone();
    slotCount = original.slotCount;
  }

  /** Returns null for a free slot, the slot's object, or {@code buffer} with its cell's content. */
  @Nullable Session readSession(int offset, Session buffer) {
    if (cells[offset * CELL_BYTES] == EMPTY_CELL) {
      return findObject(offset);
    }
    buffer.decodeFrom(cells, offset * CELL_BYTES + 1, cells[offset * CELL_BYTES]);
    return buffer;
  }

  /** Fills or frees a slot, and returns whether this page now references {@code session}. */
  boolean writeSession(int offset, @Nullable Session session) {
    slotCount = Math.max(slotCount, offset + 1);
    boolean hadCell = cells[offset * CELL_BYTES] != EMPTY_CELL;
    int length =
        session == null ? 0 : session.tryEncodeTo(cells, offset * CELL_BYTES + 1, CELL_BYTES - 1);
    cells[offset * CELL_BYTES] = (byte) length;
    boolean referenced = session != null && length == 0;
    if (referenced && objects == null) {
      objects = new Session[SLOT_COUNT];
    }
    if (objects != null && (referenced || !hadCell)) {
      objects[offset] = referenced ? session : null;
    }
    return referenced;
  }

  int getSlotCount() {
    return slotCount;
  }

  private @Nullable Session findObject(int offset) {
    return objects == null ? null : objects[offset];
  }

  /** Reads each cache line of a cell, and returns an arbitrary value. */
  int prefetchCell(int offset) {
    int start = offset * CELL_BYTES;
    return cells[start] + cells[start + CELL_BYTES / 2] + cells[start + CELL_BYTES - 1];
  }

  /** Writes each slot for {@link SessionScanner}. */
  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    for (int offset = 0; offset < slotCount; offset++) {
      int length = cells[offset * CELL_BYTES];
      Session object = findObject(offset);
      output.writeBoolean(length != EMPTY_CELL || object != null);
      if (object != null) {
        object.writeTo(output);
      } else {
        output.write(cells, offset * CELL_BYTES + 1, length);
      }
    }
  }
}
