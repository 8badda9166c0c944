package io.sunlog.core.model.request;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A request to any replica. Each gets exactly one {@link Outcome}. */
public sealed interface Request {
  /**
   * Appends and executes a command. {@code sequence} starts at 1; {@code firstUnansweredSequence}
   * is 0, or tells that the client will not ask for the results below it again.
   *
   * <p>Gives {@link Outcome.Written}, {@link Outcome.SequenceReused} or {@link
   * Outcome.SessionExpired}.
   */
  record Write(Payload.ClientCommand command) implements Request {}

  /** A request that a read strategy answers. */
  sealed interface ReadRequest extends Request {
    /** Returns the time that lets the gateway use a lease, or null. A proxy does not receive it. */
    @Nullable CallerTime callerTime();
  }

  /**
   * Executes a query. Gives {@link Outcome.Answered}.
   *
   * @param stale whether the caller has measured the age of this replica's state, and accepts it.
   *     The answer then names the strategy that bounds that age. Any other read is linearizable
   */
  record Read(byte[] query, @Nullable CallerTime callerTime, boolean stale) implements ReadRequest {
    public Read(byte[] query, @Nullable CallerTime callerTime) {
      this(query, callerTime, false);
    }

    public Read(byte[] query) {
      this(query, null);
    }
  }

  /**
   * Gives {@link Outcome.Answered} with an empty result and an index that covers every write
   * acknowledged before this request. A proxying replica may not have applied that index yet.
   */
  record ReadBarrier(@Nullable CallerTime callerTime) implements ReadRequest {
    public ReadBarrier() {
      this(null);
    }
  }

  /** A request that is neither a read nor a write, and is not batched. */
  sealed interface Control extends Request {}

  /** Gives {@link Outcome.ClientIdIssued}. */
  record IssueClientId() implements Control {}

  /** An operator's request. The leader executes it, unless it concerns a {@link Recover}. */
  sealed interface Administration extends Control {}

  /** Gives {@link Outcome.PolicyRead}, which includes every acknowledged change. */
  record ReadPolicy() implements Administration {}

  /**
   * Appends {@code change}, which takes effect at most once, however many copies are submitted.
   * Gives {@link Outcome.Completed}, {@link Outcome.RevisionMismatch}, {@link
   * Outcome.SequenceReused} or {@link Outcome.SessionExpired}. {@link Outcome.Refused} means that
   * no copy has an effect.
   */
  record ExecuteChange(Payload.OperatorChange change) implements Administration {}

  /** An {@link ExecuteChange} under a client id that the gateway takes for this one request. */
  record AnonymousChange(OperatorCommand command, long expectedRevision)
      implements Administration {}

  /** An {@link AnonymousChange} that expects no revision. */
  sealed interface Change extends Administration {
    /** Throws {@link IllegalArgumentException} if a component is invalid. */
    OperatorCommand createCommand(Membership membership, long wallTimeMillis);
  }

  /** Completes when {@code target} is logged. The leader then hands off to it. */
  record MoveLeader(int target) implements Change {
    @Override
    public OperatorCommand createCommand(Membership membership, long wallTimeMillis) {
      return new OperatorCommand.MoveLeader(target);
    }
  }

  /** Changes cluster-wide settings of the {@link TuningPolicy}. */
  record ChangePolicy(Map<TuningPolicy.Setting, Integer> values) implements Change {
    public ChangePolicy {
      values = new OperatorCommand.SetPolicy(values).values();
    }

    public ChangePolicy(TuningPolicy.Setting setting, int value) {
      this(Map.of(setting, value));
    }

    @Override
    public OperatorCommand createCommand(Membership membership, long wallTimeMillis) {
      return new OperatorCommand.SetPolicy(values);
    }
  }

  /**
   * Tells the controller that a sale opens in the region of {@code replica}, {@code delayMillis}
   * after the present time on the gateway's wall clock. The detail of its outcome is a warning in
   * UTF-8, or empty.
   */
  record AnnounceSale(int replica, long delayMillis) implements Change {
    @Override
    public OperatorCommand createCommand(Membership membership, long wallTimeMillis) {
      if (delayMillis < 0 || delayMillis > Controller.MAX_SALE_DELAY_MILLIS) {
        throw new IllegalArgumentException(
            "delayMillis must be from 0 to %d, not %d"
                .formatted(Controller.MAX_SALE_DELAY_MILLIS, delayMillis));
      }
      return new OperatorCommand.AnnounceSale(
          findFirstInRegion(membership, replica), wallTimeMillis + delayMillis);
    }
  }

  /** Drops the announcements for the region of {@code replica}. */
  record CancelAnnouncements(int replica) implements Change {
    @Override
    public OperatorCommand createCommand(Membership membership, long wallTimeMillis) {
      return new OperatorCommand.CancelAnnouncements(findFirstInRegion(membership, replica));
    }
  }

  /**
   * Validates a confirmed {@code recover} without any effect. Gives {@link Outcome.TokenIssued}.
   */
  record PrepareRecovery(Recover recover) implements Administration {}

  /**
   * Executes {@code recover} at most once, and only for the loss for which {@code token} was
   * issued.
   */
  record ConfirmRecovery(Recover recover, RecoveryToken token) implements Administration {}

  /** Completes with the result of {@link Controller#explainPlan} as the detail. */
  record ExplainPlan() implements Administration {}

  /**
   * Restarts a cluster that has lost too many disks to elect a leader. Gives {@link
   * Outcome.Completed} with UTF-8 text as the detail, which says what may be lost. It changes
   * nothing unless {@code confirmed}: the gateway then executes a {@link PrepareRecovery} and a
   * {@link ConfirmRecovery}.
   */
  record Recover(boolean confirmed) implements Administration {}

  private static int findFirstInRegion(Membership membership, int replica) {
    OperatorCommand.validateReplica(membership, replica);
    return Integer.numberOfTrailingZeros(membership.findReplicas(membership.getRegion(replica)));
  }
}
