package io.sunlog.checker;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.WriteEntry;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Verifies the rules that no {@link EventPartition} can: one execution of each {@code (client_id,
 * sequence)}, the memory budget and the inventory's capacity.
 */
final class CrossEventRules {
  private final boolean isPartial;
  private final LongStream.Builder identityHashes = LongStream.builder();
  private ModelledSize size = ModelledSize.ZERO;
  private long memoryBudgetBytes = Long.MAX_VALUE;
  private long diskBudgetBytes;
  private boolean hasWrongBudgetVerdict;
  private long createdEventCount;
  private long createdSeatCount;

  CrossEventRules(boolean isPartial) {
    this.isPartial = isPartial;
  }

  /** Adds the next entry of the feed, after its partition has applied it. */
  void addEntry(RoutedEntry routed) {
    if (routed.entry.hasMemoryBudget()) {
      memoryBudgetBytes = routed.entry.getMemoryBudget().getInventoryBytes();
      diskBudgetBytes = routed.entry.getMemoryBudget().getInventoryDiskBytes();
    } else if (routed.entry.hasWrite() && !Requests.isScheduled(routed.entry.getWrite())) {
      addWrite(routed.entry.getWrite(), routed.eventBytes, routed.addedSize);
    }
    size = size.addSize(routed.addedSize);
  }

  private void addWrite(WriteEntry write, long eventBytes, ModelledSize addedSize) {
    identityHashes.add(Fingerprints.hashIdentity(write.getClientId(), write.getSequence()));
    Request request = write.getRequest();
    boolean isBudgetReached = size.reachesBudget(eventBytes, memoryBudgetBytes, diskBudgetBytes);
    if (!Responses.isOk(write.getResult())) {
      hasWrongBudgetVerdict |=
          !isBudgetReached && write.getResult().getReason().equals(InventoryModel.BUDGET_REASON);
      return;
    }
    boolean hasGrown = addedSize.totalBytes() > 0;
    hasWrongBudgetVerdict |=
        isBudgetReached
            && (isLimitedByBudget(request)
                || (mayCreateItems(request) && hasGrown)
                || (request.hasUpdateEvent() && addedSize.indexBytes() > 0));
    if (request.hasCreateEvent()) {
      createdEventCount++;
      createdSeatCount += SeatLayout.countSeats(request.getCreateEvent().getSectionsList());
    } else if (request.hasAddSections()) {
      // Near the budget, only the model can tell whether the write passes it by too much.
      hasWrongBudgetVerdict |=
          size.addSize(addedSize)
              .reachesBudget(
                  eventBytes + addedSize.totalBytes(), memoryBudgetBytes, diskBudgetBytes);
      createdSeatCount += SeatLayout.countSeats(request.getAddSections().getSectionsList());
    }
  }

  private static boolean mayCreateItems(Request write) {
    return write.hasAppendRecord() || write.hasSetChannel() || write.hasSetAccessCodes();
  }

  private static boolean isLimitedByBudget(Request write) {
    return switch (write.getOperationCase()) {
      case CREATE_EVENT,
          ADD_SECTIONS,
          BLOCK_SEATS,
          CREATE_HOLD,
          CREATE_ORDER,
          TRANSFER_ORDER,
          EXCHANGE_SEATS ->
          true;
      default -> false;
    };
  }

  /**
   * Returns true only if all rules hold. It can return false although they do: hashes can collide,
   * and deleted events count toward the capacity, which is that of version 1. Call it once.
   */
  boolean areSatisfied() {
    long[] hashes = identityHashes.build().toArray();
    Arrays.sort(hashes);
    for (int i = 1; i < hashes.length; i++) {
      if (hashes[i] == hashes[i - 1]) {
        return false;
      }
    }
    return (isPartial || !hasWrongBudgetVerdict)
        && InventoryModel.isWithinCapacity(/* version= */ 1, createdEventCount, createdSeatCount);
  }
}
