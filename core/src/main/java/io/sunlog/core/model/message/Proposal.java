package io.sunlog.core.model.message;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.IntentId;
import org.jspecify.annotations.Nullable;

/**
 * A batch on its way into the log.
 *
 * @param intent null unless the batch is on its way to, or has passed, a lease holder
 * @param hopCount how often it has been forwarded
 */
public record Proposal(CommandBatch batch, @Nullable IntentId intent, int hopCount) {
  private static final int OVERHEAD_BYTES = 64;

  /** Returns the memory that a queue charges for {@code batch}. */
  public static int getSizeBytes(CommandBatch batch) {
    return OVERHEAD_BYTES + batch.getSizeBytes();
  }
}
