package io.sunlog.core.log;

import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.support.Versions;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import java.util.stream.Stream;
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

  /** New quorum sizes, in force as soon as the entry is in a log. */
  record Configuration(QuorumConfiguration quorums) implements Payload {}

  /** A leader's last entry, which passes the term to one start of {@code target}. */
  record Handoff(int target, long targetBootId) implements Payload {}

  /** Makes one start of {@code replica} a voter, once the entry is committed. */
  record Rejoin(int replica, long bootId) implements Payload {}

  /** The first entry of a {@code leader} that all replicas elected; makes all of them voters. */
  record RejoinAll(int leader, List<Long> bootIds) implements Payload {}

  /**
   * An operator's change to the {@link TuningPolicy}. It holds on replicas whose configuration file
   * gives {@code configuredValue} for the setting, so a later edit of the file takes precedence.
   *
   * @param ticket null in an entry of data directory version 1, in one that records an edit of the
   *     files, and in a snapshot's policy
   * @param otherConfiguredValues the values in the other files during a rolling edit, on which it
   *     also holds; empty before protocol 3
   */
  record PolicyChange(
      TuningPolicy.Setting setting,
      int value,
      int configuredValue,
      @Nullable Ticket ticket,
      List<Integer> otherConfiguredValues,
      @Nullable UnreadFiles unreadFiles)
      implements Payload {
    public PolicyChange(
        TuningPolicy.Setting setting, int value, int configuredValue, @Nullable Ticket ticket) {
      this(setting, value, configuredValue, ticket, List.of(), null);
    }

    /** Returns a change that holds on the files with one of {@code configuredValues}. */
    public static PolicyChange create(
        TuningPolicy.Setting setting,
        int value,
        List<Integer> configuredValues,
        @Nullable Ticket ticket) {
      return new PolicyChange(
          setting,
          value,
          configuredValues.getFirst(),
          ticket,
          List.copyOf(configuredValues.subList(1, configuredValues.size())),
          null);
    }

    public PolicyChange withUnreadFiles(@Nullable UnreadFiles files) {
      return new PolicyChange(
          setting, value, configuredValue, ticket, otherConfiguredValues, files);
    }

    public List<Integer> listConfiguredValues() {
      return Stream.concat(Stream.of(configuredValue), otherConfiguredValues.stream()).toList();
    }
  }

  /**
   * The set of {@code replicas} whose configuration files the leader could not read for a {@link
   * PolicyChange}. The change is extended to a value that such a file had at the ticket time {@code
   * timeMillis}.
   */
  record UnreadFiles(int replicas, long timeMillis) {
    /** Returns null if {@code replicas} is empty. */
    public static @Nullable UnreadFiles createIfNotEmpty(int replicas, long timeMillis) {
      return replicas == 0 ? null : new UnreadFiles(replicas, timeMillis);
    }
  }

  /**
   * Records an operator's request other than a change of the policy. {@code replica} is the target
   * of a move, or the first replica of a sale's region.
   *
   * @param openingMillis the cluster time at which an announced sale opens; null for other kinds,
   *     and before protocol 3
   */
  record OperatorAction(Kind kind, int replica, Ticket ticket, @Nullable Long openingMillis)
      implements Payload {
    public OperatorAction {
      if (openingMillis != null && kind != Kind.ANNOUNCE_SALE) {
        throw new IllegalArgumentException("openingMillis must be null for " + kind);
      }
    }

    public OperatorAction(Kind kind, int replica, Ticket ticket) {
      this(kind, replica, ticket, null);
    }

    /** The ordinals are stored. */
    public enum Kind {
      MOVE_LEADER,
      ANNOUNCE_SALE,
      CANCEL_ANNOUNCEMENTS,
      /** A move whose target already leads. */
      KEEP_LEADER,
      /** A request that became invalid after its ticket was issued. It names the leader. */
      REFUSE_REQUEST
    }
  }

  /**
   * The first entry of a new index range, after a disaster recovery. No entry has an index between
   * {@code lastKeptIndex} and its own. It is in the change feed, and never in the replicated log.
   *
   * @param movedCount how many of the following entries had the indexes after {@code lastKeptIndex}
   */
  record Recovery(long lastKeptIndex, long movedCount) implements Payload {
    public Recovery {
      if (movedCount < 0) {
        throw new IllegalArgumentException("movedCount must not be negative, but is " + movedCount);
      }
    }

    public Recovery(long lastKeptIndex) {
      this(lastKeptIndex, 0);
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

  /** Gives {@code scopes} to one start of {@code holder}, until a revocation or the term's end. */
  record GrantScopes(int holder, long holderBootId, long[] scopes) implements Payload {}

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
   */
  record MemoryBudget(int replica, long stateBytes, long sessionBytes) implements Payload {
    public MemoryBudget {
      if (replica < 0 || stateBytes < 0 || sessionBytes < 0) {
        throw new IllegalArgumentException(
            "replica %d, stateBytes %d and sessionBytes %d must not be negative"
                .formatted(replica, stateBytes, sessionBytes));
      }
    }
  }
}
