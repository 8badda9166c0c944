package io.sunlog.core.model.log;

import io.sunlog.core.model.support.Wire;

/**
 * The part of a replica's log that an earlier release left, and that no peer has replaced since.
 *
 * @param commitIndex the index that the replica then knew as committed
 */
public record OriginalLog(long lastIndex, long commitIndex) {
  /** Stands for a log without such a record, all of which counts as original. */
  public static final OriginalLog UNKNOWN = new OriginalLog(Wire.MAX_OFFSET, 0);
}
