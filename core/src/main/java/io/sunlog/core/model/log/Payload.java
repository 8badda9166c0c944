package io.sunlog.core.model.log;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Versions;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a log entry says. */
public sealed interface Payload {
  /** An entry that the state machine executes. */
  sealed interface Command extends Payload {
    byte[] command();
  }

  /** An entry that a gateway may propose, and that the state machine executes at most once. */
  record ClientCommand(
      ClientId clientId, long sequence, long firstUnansweredSequence, byte[] command)
      implements Command {
    /** The largest {@code command}, in bytes. */
    public static final int MAX_COMMAND_BYTES = 2 << 20;
  }

  /** A command that the state machine asked the leader to append, such as an expiry. */
  record ScheduledCommand(byte[] command) implements Command {}

  /** The first entry of {@code leader} after an election or a handoff. */
  record NoOp(int leader) implements Payload {}

  /** Fills {@code indexCount} indexes, at which an earlier leader may have appended commands. */
  record Padding(int indexCount) implements Payload {
    public static final int MAX_INDEX_COUNT = CommandBatch.MAX_COMMAND_COUNT;

    public Padding {
      if (indexCount < 1 || indexCount > MAX_INDEX_COUNT) {
        throw new IllegalArgumentException(
            "indexCount must be from 1 to %d, not %d".formatted(MAX_INDEX_COUNT, indexCount));
      }
    }
  }

  /**
   * Sets how many indexes after its commit index a leader may use for commands. A decrease is in
   * force at once, and an increase once it is committed.
   */
  record WindowSize(int size) implements Payload {
    /** The size in a log that has no such entry. */
    public static final int MIN_SIZE = 256;

    public static final int MAX_SIZE = 1 << 17;

    public WindowSize {
      if (size < MIN_SIZE || size > MAX_SIZE) {
        throw new IllegalArgumentException(
            "size must be from %d to %d, not %d".formatted(MIN_SIZE, MAX_SIZE, size));
      }
    }
  }

  /**
   * Precedes this protocol's commands in a log of anonymous origin. All states are compared there.
   */
  record StateCheck() implements Payload {}

  /** New quorum sizes, in force as soon as the entry is in a log. */
  record Configuration(QuorumConfiguration quorums) implements Payload {}

  /** A leader's last entry, which passes the term to one start of {@code target}. */
  record Handoff(int target, long targetBootId) implements Payload {}

  /** Makes one start of {@code replica} a voter, once the entry is committed. */
  record Rejoin(int replica, long bootId) implements Payload {}

  /** The first entry of a {@code leader} that all replicas elected; makes all of them voters. */
  record RejoinAll(int leader, List<Long> bootIds) implements Payload {}

  /** The first values of the cluster-wide settings that the log does not have yet. */
  record InitialSettings(Map<TuningPolicy.Setting, Integer> values) implements Payload {}

  /**
   * An operator's change. It is validated when it is applied, and its session executes it at most
   * once.
   *
   * @param expectedRevision {@link #ANY_REVISION}, or the revision after which no change may have
   *     run that this one could undo
   * @param objection empty, or why the appending leader found the change impossible. Sessions
   *     compare neither this nor {@code expectedRevision}
   */
  record OperatorChange(
      WriteId id, long expectedRevision, OperatorCommand command, String objection)
      implements Payload {
    public static final long ANY_REVISION = -1;

    public OperatorChange(WriteId id, long expectedRevision, OperatorCommand command) {
      this(id, expectedRevision, command, "");
    }

    /** Throws {@link IllegalArgumentException} unless a client may submit this change. */
    public void validateRequest(Membership membership) {
      if (id.clientId().issueIndex() < 0
          || id.sequence() < 1
          || id.sequence() > Long.MAX_VALUE / 2
          || id.firstUnansweredSequence() < 0
          || !objection.isEmpty()) {
        throw new IllegalArgumentException(
            "%s is out of range, or objection '%s' is not empty".formatted(id, objection));
      }
      command.validateFor(membership);
    }

    public OperatorChange withObjection(String text) {
      return new OperatorChange(id, expectedRevision, command, text);
    }
  }

  /**
   * A pin of protocols 1 to 3. Until {@link InitialSettings}, it holds on the replicas whose
   * configuration files have one of {@code configuredValues}.
   */
  record PolicyChange(TuningPolicy.Setting setting, int value, List<Integer> configuredValues)
      implements Payload {}

  /**
   * An operator's request of protocols 2 and 3, other than a pin. {@code replica} is the target of
   * a move, or the first replica of a sale's region.
   *
   * @param openingMillis the time at which an announced sale opens; null for other kinds, and in
   *     protocol 2
   */
  record OperatorAction(Kind kind, int replica, @Nullable Long openingMillis) implements Payload {
    /** The ordinals are stored. */
    public enum Kind {
      MOVE_LEADER,
      ANNOUNCE_SALE,
      CANCEL_ANNOUNCEMENTS,
      /** A move whose target already led. */
      KEEP_LEADER,
      /** A request without an effect. It names the leader. */
      REFUSE_REQUEST
    }
  }

  /**
   * The first entry of a new index range, after a disaster recovery. No entry has an index between
   * {@code lastKeptIndex} and its own. It is in the change feed, and never in the replicated log.
   *
   * @param movedCount how many of the following entries had the indexes after {@code lastKeptIndex}
   * @param renumbered whether those entries get new ids, as an earlier release wrote some of their
   *     commands. Otherwise the state machine executes them with their former indexes
   */
  record Recovery(long lastKeptIndex, long movedCount, boolean renumbered) implements Payload {
    public Recovery {
      if (movedCount < 0) {
        throw new IllegalArgumentException("movedCount must not be negative, but is " + movedCount);
      }
    }

    public Recovery(long lastKeptIndex, long movedCount) {
      this(lastKeptIndex, movedCount, false);
    }

    public boolean isMoved(long formerIndex) {
      return formerIndex > lastKeptIndex && formerIndex - lastKeptIndex <= movedCount;
    }
  }

  /**
   * Raises the retention index: every replica deletes its change feed before {@code firstIndex}.
   */
  record Retention(long firstIndex) implements Payload {
    public Retention {
      if (firstIndex < 1) {
        throw new IllegalArgumentException("firstIndex must be at least 1, not " + firstIndex);
      }
    }

    /** Returns what {@code entries} through {@code lastLogIndex} make of {@code retentionIndex}. */
    public static long findLastIndex(
        long retentionIndex, List<LogEntry> entries, long lastLogIndex) {
      for (LogEntry entry : entries.reversed()) {
        if (entry.getLastIndex() <= lastLogIndex
            && !entry.hasCommands()
            && entry.decodePayload() instanceof Retention(long index)) {
          return Math.max(retentionIndex, index);
        }
      }
      return retentionIndex;
    }
  }

  /**
   * Gives {@code scopes} to a holder, until a revocation or the term's end.
   *
   * @param witnesses the starts that confirm it, the holder first. Earlier releases named only that
   * @param holderStreamsId the {@code streamsId} of the holder's last heartbeat
   * @param leased whether leaders renew it, so that two replicas can confirm it by their clocks
   */
  record GrantScopes(List<Witness> witnesses, long holderStreamsId, boolean leased, long[] scopes)
      implements Payload {
    /** One start of a replica. */
    public record Witness(int replica, long bootId) {}

    public GrantScopes {
      witnesses = List.copyOf(witnesses);
      if (witnesses.isEmpty()) {
        throw new IllegalArgumentException("a grant's witnesses must include its holder");
      }
    }

    /** Returns the grant that a release before protocol 4 made. Its term has ended. */
    static GrantScopes createUnwitnessed(int holder, long holderBootId, long[] scopes) {
      return new GrantScopes(List.of(new Witness(holder, holderBootId)), 0, true, scopes);
    }

    public int getHolder() {
      return witnesses.getFirst().replica();
    }
  }

  /** Activates the grant at {@code grantIndex}, which has had no intent. */
  record ActivateGrant(long grantIndex) implements Payload {}

  /** Ends the grant at {@code grantIndex}, under which no read can be answered any more. */
  record RevokeGrant(long grantIndex) implements Payload {}

  /** Enables, from this entry on, the versions that all replicas implement. */
  record ClusterVersion(int protocol, int stateMachine) implements Payload {
    /** The version of a log that has no such entry. */
    public static final ClusterVersion NONE = new ClusterVersion(0, 0);

    public ClusterVersion {
      if (protocol < 0 || stateMachine < 0) {
        throw new IllegalArgumentException(
            "protocol %d and stateMachine %d must not be negative"
                .formatted(protocol, stateMachine));
      }
    }

    /** Returns the highest versions that this release implements with {@code stateMachine}. */
    public static ClusterVersion getSupported(StateMachine stateMachine) {
      int version = stateMachine.getVersion();
      if (version < StateMachine.INITIAL_VERSION) {
        throw new IllegalArgumentException("getVersion must return at least 1, not " + version);
      }
      return new ClusterVersion(Versions.PROTOCOL, version);
    }

    public boolean includesVersion(ClusterVersion other) {
      return protocol >= other.protocol && stateMachine >= other.stateMachine;
    }

    /** Returns the version that holds from {@code entry} on. */
    public ClusterVersion advanceTo(LogEntry entry) {
      return !entry.hasCommands() && entry.decodePayload() instanceof ClusterVersion next
          ? next
          : this;
    }

    @Override
    public String toString() {
      return "protocol " + protocol + ", state machine " + stateMachine;
    }
  }

  /**
   * Limits the modelled size of the state machine and of the sessions, from this entry on.
   *
   * @param replica the one whose heap decided the budget
   * @param diskBytes the limit on a paged state, of which {@code stateBytes} then limits only the
   *     part that must be resident; or 0
   */
  record MemoryBudget(int replica, long stateBytes, long sessionBytes, long diskBytes)
      implements Payload {
    /** Creates a budget without a disk budget. */
    public MemoryBudget(int replica, long stateBytes, long sessionBytes) {
      this(replica, stateBytes, sessionBytes, 0);
    }

    /** Returns the limit on the whole state machine. */
    public long getTotalStateBytes() {
      return diskBytes == 0 ? stateBytes : diskBytes;
    }

    public MemoryBudget {
      if (replica < 0 || stateBytes < 0 || sessionBytes < 0 || diskBytes < 0) {
        throw new IllegalArgumentException(
            "replica %d, stateBytes %d, sessionBytes %d and diskBytes %d must not be negative"
                .formatted(replica, stateBytes, sessionBytes, diskBytes));
      }
    }
  }
}
