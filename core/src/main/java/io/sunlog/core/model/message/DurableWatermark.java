package io.sunlog.core.model.message;

import io.sunlog.core.model.log.LogPosition;

/**
 * How far a replica's disk has come. It never decreases on an intact disk, so a peer that remembers
 * a later mark exposes a rollback.
 *
 * @param rejoin the entry by which the replica last became a voter
 * @param term its durable current term
 * @param index its last durable index if that entry has {@code term}, and 0 otherwise
 * @param counter its durable disk counter, which advances while the log is idle too
 */
public record DurableWatermark(LogPosition rejoin, long term, long index, long counter) {
  public static final DurableWatermark NONE = new DurableWatermark(LogPosition.ORIGIN, 0, 0, 0);

  public boolean isAfter(DurableWatermark other) {
    int order = rejoin.compareTo(other.rejoin);
    if (order != 0) {
      return order > 0;
    }
    if (term != other.term) {
      return term > other.term;
    }
    return index != other.index ? index > other.index : counter > other.counter;
  }
}
