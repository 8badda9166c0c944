package io.sunlog.core.execution.machine;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.FeedRecordBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.statemachine.PartialReplay;
import io.sunlog.statemachine.StateMachine;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Executes the commands of a temporary state that has damaged units, and tracks the indexes whose
 * records are unknown. The size of an unknown result decides which results the sessions drop. So
 * after the first one, only a sequence above all others of its session has a known disposition.
 */
final class ReplayGaps {
  private static final byte[] UNKNOWN_RESULT = {};

  private final SessionTable sessions;
  private final StateMachine stateMachine;
  private final PartialReplay replay;

  /** Those since the last {@link #splitRecord}. */
  private final Set<Long> unknownIndexes = new HashSet<>();

  private boolean areSessionsUnknown;

  /** No record is known from this index on. */
  private long endIndex = Long.MAX_VALUE;

  ReplayGaps(SessionTable sessions, StateMachine stateMachine, PartialReplay replay) {
    this.sessions = sessions;
    this.stateMachine = stateMachine;
    this.replay = replay;
  }

  /** The sessions see {@code sessionIndex}, and the state machine {@code idIndex}. */
  SessionTable.Execution applyCommand(
      long index, long sessionIndex, long idIndex, long logTimeMillis, Payload.Command payload) {
    byte[] command = payload.command();
    if (!(payload instanceof Payload.ClientCommand client)) {
      return new SessionTable.Execution(
          AppliedEntry.Disposition.EXECUTED,
          index,
          replay.applyCommand(idIndex, logTimeMillis, command).orElseGet(() -> addGap(index)));
    }
    if (areSessionsUnknown && !sessions.isNewestSequence(client.clientId(), client.sequence())) {
      SessionTable.Execution execution =
          sessions.applyCommand(sessionIndex, client, () -> UNKNOWN_RESULT);
      if (execution.disposition() != AppliedEntry.Disposition.DUPLICATE) {
        replay.skipCommand(command);
      }
      unknownIndexes.add(index);
      return execution;
    }
    SessionTable.Execution execution =
        sessions.applyCommand(
            sessionIndex,
            client,
            () ->
                replay
                    .applyCommand(idIndex, logTimeMillis, command)
                    .orElseGet(() -> addGap(index)));
    return execution.disposition() == AppliedEntry.Disposition.DUPLICATE
        ? new SessionTable.Execution(
            execution.disposition(),
            execution.index(),
            refreshResult(index, logTimeMillis, command, execution.result()))
        : execution;
  }

  /** Must precede the operator's change {@code id}, whose effects are not tracked. */
  void recordChange(long index, WriteId id) {
    if (areSessionsUnknown && !sessions.isNewestSequence(id.clientId(), id.sequence())) {
      endIndex = Math.min(endIndex, index);
    }
  }

  /** Returns the known parts of {@code record}, which is the latest one. */
  List<FeedRecord> splitRecord(FeedRecord record) {
    long lastIndex = record.entry().getLastIndex();
    if (lastIndex >= endIndex) {
      unknownIndexes.clear();
      return List.of();
    } else if (unknownIndexes.isEmpty()) {
      return List.of(record);
    }
    List<AppliedEntry> commands = record.expandCommands();
    List<FeedRecord> parts = new ArrayList<>();
    FeedRecordBuilder builder = new FeedRecordBuilder();
    for (int ordinal = 0; ordinal <= commands.size(); ordinal++) {
      if (ordinal < commands.size()
          && !unknownIndexes.contains(record.entry().getFirstIndex() + ordinal)) {
        builder.addResult(commands.get(ordinal).disposition(), commands.get(ordinal).result());
      } else if (builder.getResultCount() > 0) {
        parts.add(
            builder.build(
                record.entry().sliceCommands(ordinal - builder.getResultCount(), ordinal)));
      }
    }
    unknownIndexes.clear();
    return parts;
  }

  private byte[] refreshResult(long index, long logTimeMillis, byte[] command, byte[] first) {
    try {
      return stateMachine.refreshResult(logTimeMillis, command, first);
    } catch (UncheckedIOException _) {
      unknownIndexes.add(index); // A duplicate changes nothing.
      return UNKNOWN_RESULT;
    }
  }

  private byte[] addGap(long index) {
    unknownIndexes.add(index);
    areSessionsUnknown = true;
    return UNKNOWN_RESULT;
  }
}
