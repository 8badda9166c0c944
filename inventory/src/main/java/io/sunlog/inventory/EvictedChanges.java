package io.sunlog.inventory;

import io.sunlog.statemachine.SpillFile;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Counts the heap of the events that have changed since the stored snapshot and are not resident,
 * and moves their parts to the {@link SpillSpace}. Only such an event and the open captures refer
 * to a spilled part.
 */
final class EvictedChanges {
  /** An {@link EventSlot} with its image, its summary and its map entries, without its id. */
  private static final int SLOT_BYTES = 768;

  /** An {@link EventPart} and its range. An unsaved one may replace one that is still listed. */
  private static final int PART_BYTES = 96;

  /** Entries wait for a snapshot while the spilled parts exceed this part of the disk budget. */
  private static final int SPILL_BUDGET_DIVISOR = 8;

  private static final long MIN_SPILL_LIMIT_BYTES = 1 << 20;

  /** The {@link EventStore}, whose lock guards the slots and {@link #unspilledSlots}. */
  private final Object storeLock;

  private final HeapAccount account;
  private final OpenCaptures captures;
  private final SequencedSet<EventSlot> unspilledSlots = new LinkedHashSet<>();

  /** Lets one thread spill at a time. It is taken before {@link #storeLock}. */
  private final Object spillLock = new Object();

  private volatile @Nullable SpillSpace space;
  private volatile boolean spilling;
  private volatile long spillLimitBytes = Long.MAX_VALUE;

  EvictedChanges(Object storeLock, HeapAccount account, OpenCaptures captures) {
    this.storeLock = storeLock;
    this.account = account;
    this.captures = captures;
  }

  void setSpillFile(SpillFile file) {
    space = new SpillSpace(file, captures);
    spilling = true;
  }

  /** {@code budgetBytes} is 0 if the volumes' sizes are unknown. */
  void setDiskBudget(long budgetBytes) {
    spillLimitBytes =
        budgetBytes == 0
            ? Long.MAX_VALUE
            : Math.max(MIN_SPILL_LIMIT_BYTES, budgetBytes / SPILL_BUDGET_DIVISOR);
  }

  long getSpilledBytes() {
    SpillSpace present = space;
    return present == null ? 0 : present.getFileBytes();
  }

  boolean needsSpill() {
    return account.needsSpill() && spilling;
  }

  boolean needsSnapshot() {
    return account.needsSnapshot() || getSpilledPartBytes() > 0;
  }

  /** The volume has no room for a spill of the whole state beside the snapshot that stores it. */
  boolean isSnapshotOverdue() {
    return account.isSnapshotOverdue() || getSpilledPartBytes() > spillLimitBytes;
  }

  /** Counts the present image of the evicted or deleted {@code slot}. It needs the store's lock. */
  void countSlot(EventSlot slot) {
    long unsavedBytes = 0;
    long slotBytes = (long) SLOT_BYTES + slot.eventId.length();
    for (EventPart part : slot.image == null ? List.<EventPart>of() : slot.image.getParts()) {
      unsavedBytes += part.getHeapBytes();
      slotBytes += part.isStored() ? PART_BYTES : 2 * PART_BYTES;
    }
    setBytes(slot, unsavedBytes, slotBytes);
  }

  /** Ends the count of {@code slot}, whose image is obsolete. It needs the store's lock. */
  void removeSlot(EventSlot slot) {
    setBytes(slot, 0, 0);
    releaseParts(slot);
  }

  /** If the unsaved parts exceed their share of the heap, it blocks to write them all. */
  void spillIfNeeded(Runnable progress) {
    if (!needsSpill()) {
      return;
    }
    synchronized (spillLock) {
      List<EventSlot> slots;
      synchronized (storeLock) {
        slots = needsSpill() ? List.copyOf(unspilledSlots) : List.of();
      }
      for (EventSlot slot : slots) {
        spillSlot(slot);
        progress.run();
      }
    }
  }

  /** Follows the end of a capture. It may block, so the caller must not have the store's lock. */
  void reclaimSpace() {
    SpillSpace present = space;
    if (present != null) {
      present.reclaimSpace();
    }
  }

  /** Releases the spilled parts of {@code slots}, which are all, and spills no more. */
  void stopSpilling(Iterable<EventSlot> slots) {
    synchronized (spillLock) {
      spilling = false;
      synchronized (storeLock) {
        slots.forEach(this::releaseParts);
      }
    }
  }

  /** The slot gets a new image, so that no capture's parts change. */
  @SuppressWarnings("ReferenceEquality")
  private void spillSlot(EventSlot slot) {
    EventImage image;
    synchronized (storeLock) {
      if (!unspilledSlots.contains(slot)) {
        return;
      }
      image = Objects.requireNonNull(slot.image);
    }
    SpillSpace target = Objects.requireNonNull(space);
    List<SpillSpace.SpilledPart> written = new ArrayList<>();
    List<EventPart> parts = new ArrayList<>(image.getParts().size());
    for (EventPart part : image.getParts()) {
      // A copy, because a snapshot may locate the part meanwhile, in a file that is then deleted.
      EventPart copy = part.withContent(part.getContent());
      if (copy.getHeapBytes() > 0) {
        written.add(target.writePart(copy));
        parts.add(part.withContent(written.getLast()));
      } else {
        parts.add(part);
      }
    }
    synchronized (storeLock) {
      if (unspilledSlots.contains(slot) && slot.image == image) {
        slot.image = image.withParts(parts);
        written.addAll(slot.spilledParts);
        slot.spilledParts = List.copyOf(written);
        countSlot(slot);
      } else {
        written.forEach(target::releasePart);
      }
    }
  }

  private long getSpilledPartBytes() {
    SpillSpace present = space;
    return present == null ? 0 : present.getPartBytes();
  }

  private void releaseParts(EventSlot slot) {
    slot.spilledParts.forEach(part -> Objects.requireNonNull(space).releasePart(part));
    slot.spilledParts = List.of();
  }

  private void setBytes(EventSlot slot, long unsavedBytes, long slotBytes) {
    account.addEvictedBytes(unsavedBytes - slot.unsavedBytes, slotBytes - slot.slotBytes);
    slot.unsavedBytes = unsavedBytes;
    slot.slotBytes = slotBytes;
    if (unsavedBytes > 0) {
      unspilledSlots.add(slot);
    } else {
      unspilledSlots.remove(slot);
    }
  }
}
