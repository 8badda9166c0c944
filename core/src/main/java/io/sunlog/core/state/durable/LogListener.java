package io.sunlog.core.state.durable;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;

/** Observes the changes to a {@link ReplicatedLog}. */
public interface LogListener {
  /** An entry without commands was appended. */
  default void onProtocolEntryAppended(LogPosition position, Payload payload) {}

  /** The entries from {@code fromIndex} on were removed. */
  default void onTruncated(long fromIndex) {}

  /** All entries were removed, and the log now continues after {@code base}. */
  default void onReset(LogPosition base) {}
}
