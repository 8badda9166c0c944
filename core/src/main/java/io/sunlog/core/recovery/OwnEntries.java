package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.LogView;
import java.util.List;

/**
 * Tracks the suffix of the log that this start has written as a leader. Unlike any other holder,
 * the writer knows which of these entries it has committed or offered, and where their term ends.
 */
public final class OwnEntries implements LogListener {
  private static final long NO_INDEX = Long.MAX_VALUE;

  private final ReplicaContext context;
  private final LogView log;
  private long firstIndex = NO_INDEX;
  private long offeredIndex;
  private boolean endsWithHandoff;

  /**
   * If the log's last leadership is this replica's, of any start: the first index of its
   * predecessor in the same term, or 0 if that was committed or there is none.
   */
  private long predecessorIndex = NO_INDEX;

  /** {@code hasOwnTail} is whether an earlier start wrote the log's last entry as a leader. */
  OwnEntries(ReplicaContext context, LogView log, boolean hasOwnTail) {
    this.context = context;
    this.log = log;
    if (hasOwnTail) {
      predecessorIndex = findPredecessorIndex(log);
    }
  }

  private static long findPredecessorIndex(LogView log) {
    List<LogEntry> takeovers =
        log.getEntries(log.getCommitIndex() + 1, log.getLastIndex(), Long.MAX_VALUE).stream()
            .filter(entry -> entry.getTerm() == log.getLastPosition().term() && isTakeover(entry))
            .toList();
    return takeovers.size() < 2 ? 0 : takeovers.get(takeovers.size() - 2).getFirstIndex();
  }

  private static boolean isTakeover(LogEntry entry) {
    Payload payload = entry.hasCommands() ? null : entry.decodePayload();
    return payload instanceof Payload.NoOp || payload instanceof Payload.RejoinAll;
  }

  /**
   * Returns whether the log ends in a leadership of this replica, and the commit index has reached
   * each earlier one of its term. That index then tells a successor from a predecessor.
   */
  public boolean endsInEstablishedLeadership() {
    return predecessorIndex <= log.getCommitIndex();
  }

  /** Call this after this replica has appended its first entry at {@code takeoverIndex}. */
  public void recordTakeover(long takeoverIndex) {
    firstIndex = endsWithHandoff ? takeoverIndex : Math.min(firstIndex, takeoverIndex);
    predecessorIndex = findPredecessorIndex(log);
    endsWithHandoff = false;
  }

  /** Records that a gateway may commit the entries through {@code index} at any later time. */
  public void recordOffer(long index) {
    offeredIndex = index;
  }

  /** After a handoff, the successor can commit these entries with this replica's reply. */
  void recordAcceptedAppend() {
    if (endsWithHandoff) {
      firstIndex = NO_INDEX;
    }
  }

  /**
   * Returns the last entry that can be committed by this replica's copy and an acknowledgement of a
   * peer's earlier start. This replica counts none once it knows the later start, a later term's
   * leader needs its own entry here, and a successor sees the conflicting boot ids.
   */
  LogPosition findBindingPosition() {
    if (firstIndex == NO_INDEX) {
      return log.getLastPosition();
    }
    return log.getPosition(Math.max(Math.max(log.getCommitIndex(), offeredIndex), firstIndex - 1));
  }

  /** Returns whether {@code heartbeat} shows an own entry or commit that this start has lost. */
  boolean isContradictedBy(int sender, Message.Heartbeat heartbeat) {
    LogPosition lastPosition = log.getLastPosition();
    if (firstIndex == NO_INDEX
        || endsWithHandoff
        || heartbeat.lastPosition().term() != lastPosition.term()) {
      return false;
    }
    // A successor knows that this leadership's first entry is committed, so this is a predecessor.
    boolean senderWroteTail =
        (heartbeat.leader() == sender && heartbeat.term() == lastPosition.term())
            || heartbeat.election().suspect() == sender;
    if (senderWroteTail && heartbeat.commitIndex() < firstIndex) {
      return false;
    }
    // A flagged peer can have lost the later term in which it learned its commit index.
    return heartbeat.lastPosition().isAfter(lastPosition)
        || (heartbeat.term() == lastPosition.term()
            && heartbeat.voterState() != VoterState.REJOIN_REQUIRED
            && heartbeat.commitIndex() > findBindingPosition().index());
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    switch (payload) {
      case Payload.NoOp(int leader) when leader != context.getSelf() -> forgetOwnEntries();
      case Payload.RejoinAll _ -> forgetOwnEntries();
      case Payload.Handoff _ -> endsWithHandoff = true;
      default -> {}
    }
  }

  @Override
  public void onTruncated(long fromIndex) {
    forgetOwnEntries();
    offeredIndex = 0;
  }

  @Override
  public void onReset(LogPosition base) {
    forgetOwnEntries();
    offeredIndex = 0;
  }

  private void forgetOwnEntries() {
    firstIndex = NO_INDEX;
    predecessorIndex = NO_INDEX;
  }
}
