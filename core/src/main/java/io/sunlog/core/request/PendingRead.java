package io.sunlog.core.request;

import io.sunlog.core.clock.CallerTime;
import org.jspecify.annotations.Nullable;

/** A read that waits for its answer. Several rules may offer one, and the first is taken. */
public interface PendingRead {
  /** Returns the query, or null for a barrier, which conflicts with everything. */
  byte @Nullable [] getQuery();

  /** Returns the time that lets this gateway confirm a lease for the read, or null. */
  default @Nullable CallerTime getCallerTime() {
    return null;
  }

  boolean isCompleted();

  void complete(Outcome outcome);
}
