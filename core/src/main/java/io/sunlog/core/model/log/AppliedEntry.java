package io.sunlog.core.model.log;

/**
 * One committed index with what applying it did, as readers of the change feed see it.
 *
 * @param result the state machine's result if {@code disposition} is {@code EXECUTED} or {@code
 *     DUPLICATE}, a {@link ChangeResult} for an operator's change, and empty otherwise
 */
public record AppliedEntry(LogEntry entry, Disposition disposition, byte[] result) {
  /** How the entry was applied. */
  public enum Disposition {
    /** The state machine executed the entry's command. */
    EXECUTED,
    /** An earlier entry executed the same client command. */
    DUPLICATE,
    /** An earlier entry executed another command under this client id and sequence. */
    SEQUENCE_REUSED,
    /** The session no longer shows whether the command ran, so it was not executed. */
    SESSION_EXPIRED,
    /** The entry belongs to the protocol and has no command. */
    PROTOCOL
  }
}
