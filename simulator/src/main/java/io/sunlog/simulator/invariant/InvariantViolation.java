package io.sunlog.simulator.invariant;

import org.jspecify.annotations.Nullable;

/** Ends a simulation that has broken an invariant or a promise. */
public final class InvariantViolation extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** What was broken. */
  public enum Kind {
    /** A replica, its storage or the codec threw although no fault was injected. */
    REPLICA_FAILURE,
    /** One position has two different entries, or two different predecessors. */
    LOG_MISMATCH,
    /** Two replicas got different results at one index. */
    APPLY_MISMATCH,
    /** An entry was committed or acknowledged before enough replicas had fsynced it. */
    PREMATURE_COMMIT,
    /** An offer lacked two fsyncs or {@code w = 3}, or a later probe reply omitted its entries. */
    INVALID_OFFER,
    LOST_COMMITTED_ENTRY,
    /** An election was won without an election quorum of distinct votes. */
    INVALID_ELECTION,
    /** A term had two election winners. */
    SECOND_LEADER,
    /** A takeover did not follow a handoff entry for that start of that replica. */
    INVALID_TAKEOVER,
    UNSAFE_QUORUM_CHANGE,
    /** A learner voted, acknowledged as a voter or answered a read probe. */
    LEARNER_COUNTED,
    /** A learner became a voter without meeting any of the three conditions. */
    INVALID_PROMOTION,
    INTACT_DISK_FLAGGED,
    /** A replica stayed a voter after a peer had reported a later mark than its own. */
    LATER_MARK_IGNORED,
    /** A replica reported an earlier mark of a peer than it had seen and had had time to save. */
    PEER_MARK_FORGOTTEN,
    /** A replica voted before the end of a promise to withhold its vote. */
    EARLY_VOTE,
    /** A replica with a reliable clock confirmed a term lease or a grant that had expired. */
    EXPIRED_LEASE_CONFIRMED,
    /**
     * A read used a lease without a clock token, or one that had ended before the read was sent.
     */
    INVALID_LEASE_READ,
    /** A command on a granted scope was not a registered intent, or came out of order. */
    INVALID_INTENT,
    /** A scope was granted while another grant of it was open. */
    GRANT_REPLACED,
    /** A grant had too few witnesses, one confirmed it wrongly, or a read did not wait for one. */
    INVALID_WITNESS,
    /** A grant was revoked without a release, or without its holder's during a renewal. */
    EARLY_REVOCATION,
    /** A read returned an outdated state, and the history has no other violation. */
    OUTDATED_READ,
    /** An operator's request took effect twice, after its refusal, or after a later one. */
    OPERATOR_REQUEST_REPLAYED,
    /** A recovery continued the log at an index that an entry has had before. */
    INDEX_REISSUED,
    /** The history checker found another violation. */
    HISTORY,
    /** An applied entry is not readable through a replica, or a gap in a feed is not fetched. */
    INCOMPLETE_FEED,
    /** Writes did not resume in time, or the replicas did not converge. */
    LIVENESS
  }

  private transient @Nullable Divergence divergence;

  public InvariantViolation(Kind kind, String message) {
    this(kind, message, null);
  }

  public InvariantViolation(Kind kind, String message, @Nullable Throwable cause) {
    super(kind + ": " + message, cause);
  }

  /** Creates a violation that a rolled-back disk can have caused. */
  static InvariantViolation createDivergence(Kind kind, Divergence divergence, String message) {
    InvariantViolation violation = new InvariantViolation(kind, message);
    violation.divergence = divergence;
    return violation;
  }

  @Nullable Divergence getDivergence() {
    return divergence;
  }
}
