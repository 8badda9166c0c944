package io.sunlog.core.request;

import org.jspecify.annotations.Nullable;

/** A read that waits for its answer. Several rules may offer one, and the first is taken. */
public interface PendingRead {
  /** Returns the query, or null for a barrier, which conflicts with everything. */
  byte @Nullable [] getQuery();

  boolean isCompleted();

  void complete(Outcome outcome);
}
