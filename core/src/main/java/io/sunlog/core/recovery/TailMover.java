package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites the uncertain tail of a log for the indexes that follow a recovery entry. Commands keep
 * their bytes and their ids, unless {@link #needsNewIds}.
 *
 * @param stateMachine an empty instance
 * @param leader the recovery's winner
 */
record TailMover(StateMachine stateMachine, int leader) {
  private static final int FIRST_PROTOCOL_WITH_PADDING = 4;

  /**
   * Returns whether an earlier release wrote a command of {@code tail}, before which {@code
   * version} holds. Such a leader's successor may have issued the same ids to other writes.
   */
  static boolean needsNewIds(List<LogEntry> tail, Payload.ClusterVersion version) {
    for (LogEntry entry : tail) {
      version = version.advanceTo(entry);
      if (entry.hasCommands()) {
        return version.protocol() < FIRST_PROTOCOL_WITH_PADDING;
      }
    }
    return false;
  }

  /**
   * Returns one entry for each index of {@code tail}, in the term of {@code recoveryEntry}.
   *
   * @param wallClock the offset that holds before {@code tail}
   */
  List<LogEntry> moveEntries(
      List<LogEntry> tail, LogEntry recoveryEntry, WallClockOffset wallClock) {
    Payload.Recovery recovery = (Payload.Recovery) recoveryEntry.decodePayload();
    long offset = recoveryEntry.getIndex() - recovery.lastKeptIndex();
    LongUnaryOperator moveIndex = index -> recovery.isMoved(index) ? index + offset : index;
    List<LogEntry> moved = new ArrayList<>();
    for (LogEntry original : tail) {
      wallClock = wallClock.advanceTo(original);
      for (LogEntry entry : original.expandCommands()) {
        long index = entry.getIndex() + offset;
        Payload payload =
            entry.hasCommands() && !recovery.renumbered()
                ? entry.decodePayload()
                : movePayload(entry.decodePayload(), moveIndex);
        LogEntry copy =
            payload == null
                ? entry.withPosition(index, recoveryEntry.getTerm())
                : LogEntry.create(
                    index, recoveryEntry.getTerm(), entry.getLogTimeMillis(), payload);
        moved.add(copy.withWallTime(wallClock.computeWallTime(entry)));
      }
    }
    return moved;
  }

  /** Returns null if the bytes stay, as those of an earlier release must: they have no encoder. */
  @Nullable Payload movePayload(Payload payload, LongUnaryOperator moveIndex) {
    return switch (payload) {
      case Payload.ClientCommand client ->
          new Payload.ClientCommand(
              client.clientId(),
              client.sequence(),
              client.firstUnansweredSequence(),
              stateMachine.moveCommand(client.command(), moveIndex));
      case Payload.ScheduledCommand(byte[] command) ->
          new Payload.ScheduledCommand(stateMachine.moveCommand(command, moveIndex));
      // These held only for a term or for a start of a replica.
      case Payload.NoOp _,
          Payload.Handoff _,
          Payload.Rejoin _,
          Payload.RejoinAll _,
          Payload.GrantScopes _,
          Payload.ActivateGrant _,
          Payload.RevokeGrant _ ->
          new Payload.NoOp(leader);
      default -> null;
    };
  }
}
