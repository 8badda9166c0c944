package io.sunlog.core.request;

import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.tuning.ReadStrategy;
import org.jspecify.annotations.Nullable;

/** The answer to a {@link Request}. Any request may get {@link Unknown} or {@link Refused}. */
public sealed interface Outcome {
  /** The command was executed at {@code index}, by this attempt or an earlier one. */
  record Written(long index, byte[] result) implements Outcome {}

  /** Another command was executed under the same client id and sequence. */
  record SequenceReused() implements Outcome {}

  /** The result is no longer kept, and the command will never be executed again. */
  record SessionExpired() implements Outcome {}

  /**
   * The result of a query on the state at {@code index}.
   *
   * @param logTimeMillis an upper bound on the present log time
   */
  record Answered(long index, ReadStrategy strategy, long logTimeMillis, byte[] result)
      implements Outcome {}

  record ClientIdIssued(ClientId clientId) implements Outcome {}

  /**
   * A change has its ticket.
   *
   * @param ageMillis the time since the request reached its gateway, if {@code ticket} is dated at
   *     that arrival, or else {@link #NO_AGE}. It omits the part of the round trip to the leader
   *     that exceeds twice {@link Ticket#MAX_TRANSIT_MILLIS}, and is not sent to peers
   * @param sentNanos when an undelayed request would have had to leave this replica to reach the
   *     leader at the time of {@code ticket}, on this replica's boot clock. Null if that is
   *     unknown, as it is for a peer's ticket before protocol 3
   */
  record TicketIssued(Ticket ticket, int ageMillis, @Nullable Long sentNanos) implements Outcome {
    public static final int NO_AGE = -1;

    public TicketIssued(Ticket ticket) {
      this(ticket, NO_AGE);
    }

    public TicketIssued(Ticket ticket, int ageMillis) {
      this(ticket, ageMillis, null);
    }

    /** Returns the second step of a sender that waited {@code waitMillis} for this outcome. */
    public Request.ExecuteChange createRequest(Request.Change change, long waitMillis) {
      if (ageMillis == NO_AGE) {
        return new Request.ExecuteChange(change, ticket.subtractDelay(waitMillis));
      }
      long excessMillis = waitMillis - ageMillis;
      return new Request.ExecuteChange(
          change,
          ticket.subtractMillis(excessMillis),
          excessMillis > 0 ? new Request.CallerWait(waitMillis, excessMillis) : null);
    }
  }

  /** An administrative request took effect. */
  record Completed(long index, byte[] detail) implements Outcome {}

  /** This attempt was not executed, and {@code message} says why. */
  record Refused(String message) implements Outcome {}

  /** This attempt was not executed, because the cluster version does not enable the request yet. */
  record NotEnabled(String message) implements Outcome {}

  /** A write may or may not take effect. */
  record Unknown(Reason reason) implements Outcome {}

  /** Why an outcome is unknown. */
  enum Reason {
    TIMEOUT,
    OVERLOADED,
    NO_LEADER,
    /** A later change has run, so this one will never run again. */
    SUPERSEDED
  }
}
