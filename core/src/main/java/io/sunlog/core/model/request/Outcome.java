package io.sunlog.core.model.request;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.support.Wire;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Map;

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
  record Answered(long index, ReadStrategy strategy, @Wire.Signed long logTimeMillis, byte[] result)
      implements Outcome {}

  record ClientIdIssued(ClientId clientId) implements Outcome {}

  /** A recovery may be confirmed with {@code token}. */
  record TokenIssued(RecoveryToken token) implements Outcome {}

  /** The cluster-wide {@code settings}, and the number of operators' changes so far. */
  record PolicyRead(long revision, Map<TuningPolicy.Setting, Integer> settings)
      implements Outcome {}

  /**
   * The change was decided at {@code index}, and has no effect.
   *
   * @param revision that of a conflicting change after the expected revision, or else the present
   *     one, which is below the expected one
   */
  record RevisionMismatch(long index, long revision) implements Outcome {}

  /** An administrative request took effect. */
  record Completed(long index, byte[] detail) implements Outcome {}

  /** This attempt was not executed, and {@code message} says why. */
  record Refused(String message) implements Outcome {
    /** The write's client id has an issue index that this log has not reached, but may. */
    public static final Refused UNISSUED_CLIENT_ID =
        new Refused("the client id was not issued by this log; take a new one");
  }

  /** This attempt was not executed, because the cluster version does not enable the request yet. */
  record NotEnabled(String message) implements Outcome {}

  /** A write may or may not take effect. */
  record Unknown(Reason reason) implements Outcome {
    public static final Unknown LIMITED = new Unknown(Reason.LIMITED);
  }

  /** Why an outcome is unknown. */
  enum Reason {
    TIMEOUT,
    OVERLOADED,
    NO_LEADER,
    /** Overloaded only for requests like this one. Callers and metrics see {@code overloaded}. */
    LIMITED
  }
}
