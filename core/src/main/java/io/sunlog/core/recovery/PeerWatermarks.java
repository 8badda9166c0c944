package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.durable.Metadata;
import java.util.Arrays;

/**
 * Records the peers' marks, reports them back, and refuses a start whose mark has decreased. Such a
 * machine was reverted together with its memory, and so has kept its boot id.
 */
public final class PeerWatermarks {
  private static final class PeerStart {
    final long bootId;
    long latestSentNanos;
    DurableWatermark latestMark = DurableWatermark.NONE;

    /** Only heartbeats are compared, because the marks on another lane overtake them. */
    DurableWatermark latestHeartbeatMark = DurableWatermark.NONE;

    /** Whether the last heartbeat had an earlier mark. It may only have been delayed. */
    boolean suspected;

    /** Whether a heartbeat had an earlier mark and a later time. */
    boolean refused;

    PeerStart(long bootId, long latestSentNanos) {
      this.bootId = bootId;
      this.latestSentNanos = latestSentNanos;
    }
  }

  private final LocalState local;
  private final Metadata metadata;
  private final OwnEntries ownEntries;
  private final PeerStart[] starts;

  public PeerWatermarks(LocalState local, Metadata metadata, OwnEntries ownEntries) {
    this.ownEntries = ownEntries;
    this.local = local;
    this.metadata = metadata;
    starts = new PeerStart[metadata.getReplicaCount()];
    Arrays.setAll(starts, _ -> new PeerStart(0, 0));
  }

  public void recordHeartbeat(int peer, long bootId, Message.Heartbeat heartbeat) {
    if (starts[peer].bootId != bootId) {
      starts[peer] = new PeerStart(bootId, heartbeat.sentNanos());
    }
    PeerStart start = starts[peer];
    start.suspected = start.latestHeartbeatMark.isAfter(heartbeat.mark());
    if (heartbeat.sentNanos() - start.latestSentNanos > 0) {
      start.latestSentNanos = heartbeat.sentNanos();
      start.refused |= start.suspected;
    }
    if (!start.suspected) {
      start.latestHeartbeatMark = heartbeat.mark();
    }
    recordMark(peer, heartbeat.mark());
  }

  /** Records a mark from the start of {@code peer} that sent the last heartbeat. */
  public void recordMark(int peer, DurableWatermark mark) {
    if (mark.isAfter(starts[peer].latestMark)) {
      starts[peer].latestMark = mark;
    }
    if (!metadata.getEpoch().isNone()) {
      metadata.raisePeerWatermark(peer, mark);
    }
  }

  /** Returns the latest mark that the start {@code bootId} of {@code peer} has sent. */
  DurableWatermark getLatestMark(int peer, long bootId) {
    return starts[peer].bootId == bootId ? starts[peer].latestMark : DurableWatermark.NONE;
  }

  /** Returns whether to handle {@code message} from the last start of {@code peer}. */
  public boolean acceptsMessage(int peer, Message message) {
    PeerStart start = starts[peer];
    return !start.refused && (!start.suspected || message instanceof Message.HeartbeatReply);
  }

  /** Returns the report for the reply to {@code heartbeat}, the last one of {@code peer}. */
  public DiskReport createReport(int peer, Message.Heartbeat heartbeat) {
    PeerStart start = starts[peer];
    return new DiskReport(
        metadata.getPeerWatermark(peer),
        metadata.getPeerWatermark(peer).equals(start.latestMark),
        start.latestSentNanos,
        start.refused,
        ownEntries.findBindingPosition(),
        local.disk().getDurablePosition(),
        !metadata.isRejoinRequired() && !metadata.isCopied(),
        metadata.isRejoinRequired()
            ? LogPosition.ORIGIN
            : metadata.findTermStartAfter(heartbeat.lastPosition().term()),
        metadata.isRejoinRequired()
            ? LogPosition.ORIGIN
            : metadata.findTermEnd(heartbeat.lastPosition().term()));
  }
}
