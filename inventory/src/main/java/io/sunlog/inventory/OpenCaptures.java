package io.sunlog.inventory;

import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The captures that may still be written, by number. One ends when it or a later one is saved, or
 * if it is retained, when it is released. Any thread may use this class.
 */
final class OpenCaptures {
  private final NavigableMap<Long, Long> heapBytesByNumber = new TreeMap<>();
  private final Set<Long> retainedNumbers = new HashSet<>();
  private long lastNumber;
  private volatile long heapBytes;

  /** {@code maxBytes} count until the writing thread has measured the capture's parts. */
  synchronized void addCapture(long number, long maxBytes) {
    lastNumber = number;
    heapBytesByNumber.put(number, maxBytes);
    updateHeapBytes();
  }

  synchronized long getLastNumber() {
    return lastNumber;
  }

  /** Returns the heap of the captures' unsaved parts, which resident events may share. */
  long getHeapBytes() {
    return heapBytes;
  }

  synchronized void setHeapBytes(long number, long captureBytes) {
    heapBytesByNumber.replace(number, captureBytes);
    updateHeapBytes();
  }

  /** Returns whether a capture after {@code afterNumber}, up to {@code throughNumber}, is open. */
  synchronized boolean hasCaptureBetween(long afterNumber, long throughNumber) {
    Long next = heapBytesByNumber.higherKey(afterNumber);
    return next != null && next <= throughNumber;
  }

  synchronized void retainCapture(long number) {
    retainedNumbers.add(number);
  }

  synchronized void releaseCapture(long number) {
    retainedNumbers.remove(number);
    heapBytesByNumber.remove(number);
    updateHeapBytes();
  }

  /** Ends the captures up to {@code number} that are not retained. */
  synchronized void endCapturesThrough(long number) {
    heapBytesByNumber.headMap(number, true).keySet().retainAll(retainedNumbers);
    updateHeapBytes();
  }

  private void updateHeapBytes() {
    heapBytes = heapBytesByNumber.values().stream().mapToLong(Long::longValue).sum();
  }
}
