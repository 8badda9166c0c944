package io.sunlog.core.message;

import io.sunlog.core.log.IntentId;
import io.sunlog.core.log.Payload;
import org.jspecify.annotations.Nullable;

/**
 * A command on its way into the log.
 *
 * @param intent null unless the command is on its way to, or has passed, a lease holder
 * @param hopCount how often it has been forwarded
 */
public record Proposal(Payload.Command command, @Nullable IntentId intent, int hopCount) {
  private static final int OVERHEAD_BYTES = 64;

  /** Returns the memory that a queue charges for {@code command}. */
  public static int getSizeBytes(Payload.Command command) {
    return OVERHEAD_BYTES + command.command().length;
  }
}
