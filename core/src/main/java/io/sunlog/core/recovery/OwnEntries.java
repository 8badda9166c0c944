package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.LogView;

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

  OwnEntries(ReplicaContext context, LogView log) {
    this.context = context;
    this.log = log;
  }

  /** Call this after this replica has appended its first entry at {@code takeoverIndex}. */
  public void recordTakeover(long takeoverIndex) {
    firstIndex = endsWithHandoff ? takeoverIndex : Math.min(firstIndex, takeoverIndex);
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
    if (heartbeat.leader() == sender
        && heartbeat.term() == lastPosition.term()
        && heartbeat.commitIndex() < firstIndex) {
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
      case Payload.NoOp(int leader) when leader != context.getSelf() -> firstIndex = NO_INDEX;
      case Payload.RejoinAll _ -> firstIndex = NO_INDEX;
      case Payload.Handoff _ -> endsWithHandoff = true;
      default -> {}
    }
  }

  @Override
  public void onTruncated(long fromIndex) {
    firstIndex = NO_INDEX;
    offeredIndex = 0;
  }

  @Override
  public void onReset(LogPosition base) {
    firstIndex = NO_INDEX;
    offeredIndex = 0;
  }
}
