package io.sunlog.core.gateway;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's pending requests, by ascending id. A removal leaves an empty slot until the arrays
 * are full, so that it reads no other request.
 */
final class RequestTable {
  private static final int INITIAL_CAPACITY = 256;

  private @Nullable PendingRequest[] requests = new PendingRequest[INITIAL_CAPACITY];
  private long[] ids = new long[INITIAL_CAPACITY];
  private int slotCount;
  private int requestCount;

  int getRequestCount() {
    return requestCount;
  }

  /** Adds {@code request}, whose id is higher than every earlier one. */
  void addRequest(PendingRequest request) {
    if (slotCount == requests.length) {
      removeEmptySlots();
    }
    appendSlot(request);
    requestCount++;
  }

  /** Removes {@code request}, which is in the table. */
  void removeRequest(PendingRequest request) {
    requests[request.tableSlot] = null;
    requestCount--;
  }

  @Nullable PendingRequest findRequest(long id) {
    int slot = Arrays.binarySearch(ids, 0, slotCount, id);
    return slot < 0 ? null : requests[slot];
  }

  @Nullable PendingRequest findOldestRequest() {
    for (int slot = 0; slot < slotCount; slot++) {
      if (requests[slot] != null) {
        return requests[slot];
      }
    }
    return null;
  }

  /** Returns a copy of the requests that meet {@code condition}, oldest first. */
  List<PendingRequest> selectRequests(Predicate<PendingRequest> condition) {
    List<PendingRequest> selected = new ArrayList<>();
    for (int slot = 0; slot < slotCount; slot++) {
      PendingRequest request = requests[slot];
      if (request != null && condition.test(request)) {
        selected.add(request);
      }
    }
    return selected;
  }

  private void removeEmptySlots() {
    @Nullable PendingRequest[] previous = requests;
    requests = new PendingRequest[Math.max(INITIAL_CAPACITY, 4 * requestCount)];
    ids = new long[requests.length];
    slotCount = 0;
    for (PendingRequest request : previous) {
      if (request != null) {
        appendSlot(request);
      }
    }
  }

  private void appendSlot(PendingRequest request) {
    request.tableSlot = slotCount++;
    requests[request.tableSlot] = request;
    ids[request.tableSlot] = request.id;
  }
}
