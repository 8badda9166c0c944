package io.sunlog.checker;

import org.jspecify.annotations.Nullable;

/**
 * A log index that the history has provably reached.
 *
 * @param cause the completed operation that proves it, or null at the start of the feed
 */
record LowerBound(long index, @Nullable Operation cause) {
  String describeCause() {
    return cause == null
        ? "the feed starts after index " + index
        : Descriptions.describeOperation(cause) + " had reached index " + index + " before";
  }
}
