package io.sunlog.core.request;

import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.Collections;
import java.util.EnumMap;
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

  /** Executes a linearizable query. Gives {@link Outcome.Answered}. */
  record Read(byte[] query, @Nullable CallerTime callerTime) implements ReadRequest {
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

  /**
   * Executes {@code request}, which the host began to receive at {@code receivedNanos} on the
   * replica's boot clock. A ticket is dated at that time. It is never sent to a peer.
   */
  record TimestampedControl(Administration request, long receivedNanos) implements Control {}

  /**
   * Reports the {@code values} with which the replica would restart, so that a later {@link
   * ChangePolicy} also holds on them. They do not take effect. Gives {@link Outcome.Completed}, and
   * the replica passes the request on to its peers, which do not answer.
   *
   * @param modifiedMillis the wall time of the file's last modification, or null if it is unknown.
   *     It is not sent to peers
   */
  record ReportSettings(Map<TuningPolicy.Setting, Integer> values, @Nullable Long modifiedMillis)
      implements Control {
    public ReportSettings {
      values = Collections.unmodifiableMap(new EnumMap<>(values));
    }

    public ReportSettings(Map<TuningPolicy.Setting, Integer> values) {
      this(values, null);
    }

    public ReportSettings withModifiedMillis(long wallTimeMillis) {
      return new ReportSettings(values, wallTimeMillis);
    }

    public static ReportSettings create(TuningPolicy policy) {
      Map<TuningPolicy.Setting, Integer> values = new EnumMap<>(TuningPolicy.Setting.class);
      for (TuningPolicy.Setting setting : TuningPolicy.Setting.values()) {
        values.put(setting, policy.getValue(setting));
      }
      return new ReportSettings(values);
    }
  }

  /** An operator's request. The leader executes it, unless it concerns a {@link Recover}. */
  sealed interface Administration extends Control {}

  /**
   * Changes the cluster, and gives {@link Outcome.Completed}. A gateway executes it as a {@link
   * PrepareChange} and then an {@link ExecuteChange}.
   */
  sealed interface Change extends Administration {}

  /** Validates {@code change} without any effect. Gives {@link Outcome.TicketIssued}. */
  record PrepareChange(Change change) implements Administration {}

  /**
   * Executes {@code change} at most once, however many copies arrive, and never after a conflicting
   * change with a later ticket.
   *
   * @param callerWait null if no caller's wait has dated {@code ticket} back, and before protocol 3
   */
  record ExecuteChange(Change change, Ticket ticket, @Nullable CallerWait callerWait)
      implements Administration {
    public ExecuteChange(Change change, Ticket ticket) {
      this(change, ticket, null);
    }
  }

  /**
   * A caller waited {@code totalMillis} for its ticket. The ticket was dated back by {@code
   * subtractedMillis} of them, although they may have been a delay of the reply.
   */
  record CallerWait(long totalMillis, long subtractedMillis) {
    /**
     * Returns by how much a ticket of the present age {@code ageMillis} may be too early. Its
     * request was submitted at least {@code totalMillis} ago.
     */
    public long computeMaxErrorMillis(long ageMillis) {
      return Math.clamp(ageMillis - totalMillis, 0, subtractedMillis);
    }
  }

  /** Hands the leadership to {@code target}, and completes when that replica leads. */
  record MoveLeader(int target) implements Change {}

  /** Changes settings of the {@link TuningPolicy}, and completes when the change is committed. */
  record ChangePolicy(Map<TuningPolicy.Setting, Integer> values) implements Change {
    public ChangePolicy {
      if (values.isEmpty()) {
        throw new IllegalArgumentException("values must not be empty");
      }
      values = Collections.unmodifiableMap(new EnumMap<>(values));
    }

    public ChangePolicy(TuningPolicy.Setting setting, int value) {
      this(Map.of(setting, value));
    }
  }

  /**
   * Tells the controller that a sale opens in the region of {@code replica}, {@code delayMillis}
   * after the leader executes this request. The detail of its outcome is a warning in UTF-8, or
   * empty.
   */
  record AnnounceSale(int replica, long delayMillis) implements Change {
    public static final long MAX_DELAY_MILLIS = 30L * 24 * 3600 * 1000;

    public boolean hasValidDelay() {
      return delayMillis >= 0 && delayMillis <= MAX_DELAY_MILLIS;
    }
  }

  /** Drops the announcements for the region of {@code replica}. */
  record CancelAnnouncements(int replica) implements Change {}

  /** Completes with the result of {@link Controller#explainPlan} as the detail. */
  record ExplainPlan() implements Administration {}

  /**
   * Restarts a cluster that has lost too many disks to elect a leader. Gives {@link
   * Outcome.Completed} with UTF-8 text as the detail, which says what may be lost. It changes
   * nothing unless {@code confirmed}.
   *
   * @param wallClockMicros the caller's clock, in microseconds since 1970, or 0 if it has none
   */
  record Recover(boolean confirmed, long wallClockMicros) implements Change {
    public Recover(boolean confirmed) {
      this(confirmed, 0);
    }
  }
}
