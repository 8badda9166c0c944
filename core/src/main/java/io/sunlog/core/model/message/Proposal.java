package io.sunlog.core.model.message;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.IntentId;
import org.jspecify.annotations.Nullable;

/**
 * A batch on its way into the log.
 *
 * @param intent null unless the batch is on its way to, or has passed, a lease holder
 * @param hopCount how often it has been forwarded
 * @param ageMillis how long it has waited at its gateway and in queues, which expires it
 */
public record Proposal(CommandBatch batch, @Nullable IntentId intent, int hopCount, int ageMillis) {
  private static final int OVERHEAD_BYTES = 64;

  /** Creates a proposal that has not waited. */
  public Proposal(CommandBatch batch, @Nullable IntentId intent, int hopCount) {
    this(batch, intent, hopCount, 0);
  }

  /** Returns this proposal for its next hop, with {@code nextIntent}. */
  public Proposal createNextHop(@Nullable IntentId nextIntent) {
    return new Proposal(batch, nextIntent, hopCount + 1, ageMillis);
  }

  /** Returns the memory that a queue charges for {@code batch}. */
  public static int getSizeBytes(CommandBatch batch) {
    return OVERHEAD_BYTES + batch.getSizeBytes();
  }
}
