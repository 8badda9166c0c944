package io.sunlog.simulator.invariant;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayDeque;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log of one start of a replica, and passes its inputs and outputs to the monitors of
 * each rule.
 */
public final class ProcessMonitor {
  private record PendingWrite(long sequence, EntryNode last, byte @Nullable [] metadata) {}

  private final LogMonitor logs;
  private final DiskMonitor disk;
  private final LeaseMessageMonitor leases;
  private final PeerWatermarkMonitor peerWatermarks;
  private final PromotionMonitor promotion;
  private final ElectionMonitor elections;
  private final ParticipationMonitor participation;
  private final MovedTailMonitor movedTail;
  private final CommitOfferMonitor offers;
  private final Coverage coverage;
  private final int self;
  private final long bootId;
  private final long savedCommitIndex;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();

  /** The log as of the last submitted write. */
  private EntryNode last;

  /** The log as of the last completed write. */
  private EntryNode durable;

  private QuorumConfiguration quorumsBeforeFlush;
  private boolean reverted;
  private long takeoverIndex;
  private long conflictingReadCount;

  public ProcessMonitor(
      LogMonitor logs, DiskMonitor disk, int self, long bootId, RecoveredState recovered) {
    this.logs = logs;
    this.disk = disk;
    this.self = self;
    this.bootId = bootId;
    byte[] metadata = recovered.metadata();
    savedCommitIndex =
        Math.max(
            recovered.commitPosition().index(),
            metadata == null ? 0 : Metadata.decodeMetadata(metadata).getCommitIndex());
    coverage = logs.getCoverage();
    movedTail = new MovedTailMonitor(logs);
    offers = new CommitOfferMonitor(logs, self);
    leases = new LeaseMessageMonitor(logs, self, bootId);

    SnapshotDescriptor snapshot = recovered.snapshot();
    last =
        logs.observeEntries(
            logs.getNode(snapshot == null ? LogPosition.ORIGIN : snapshot.position()),
            recovered.entries());
    quorumsBeforeFlush = last.quorums;
    durable = last;
    RollbackAudit audit = logs.getRollbacks();
    DiskLoss loss = disk.observeStart(recovered, last, audit.getNowNanos());
    if (loss != null) {
      audit.recordLoss(self, loss);
    }
    promotion = new PromotionMonitor(logs, disk, self, bootId, recovered);
    elections = new ElectionMonitor(logs, promotion, self, bootId);
    participation = new ParticipationMonitor(audit, disk, promotion, () -> last, self);
    peerWatermarks = new PeerWatermarkMonitor(disk);
    if (recovered.damage() != null) {
      coverage.countState(RareState.DAMAGED_DISK_DETECTED);
    }
    countRefusedTakeover();
  }

  /** Observes that the log is again that of {@code snapshot}, which monitors an equal run. */
  public void observeRevert(ProcessMonitor snapshot) {
    last = logs.getNode(snapshot.last.position);
    durable = last;
    promotion.observeRevert(snapshot.promotion);
    leases.observeRevert();
    logs.observeRevert(last.position);
    offers.observeRevert();
    reverted = true;
  }

  public void observeFlushStart() {
    quorumsBeforeFlush = last.quorums;
  }

  /** A later start applies this commit, possibly without the configuration that allowed it. */
  public void observeStoredCommit(LogPosition position) {
    logs.observeCommit(logs.getNode(position), position.index(), quorumsBeforeFlush);
  }

  public void observeReceivedMessage(int sender, long senderBootId, Message message) {
    leases.observeReceivedMessage(message);
    promotion.observeReceivedMessage(sender, senderBootId, message);
    participation.observeReceivedMessage(sender, senderBootId, message);
    switch (message) {
      case Message.Heartbeat heartbeat -> peerWatermarks.observeReceivedHeartbeat(heartbeat);
      case Message.VoteRequest request -> elections.observeVoteRequest(request);
      case Message.VoteReply reply -> elections.observeReceivedReply(sender, reply);
      case Message.FastVote vote -> elections.observeFastVote(sender, vote);
      case Message.Append append -> {
        elections.observeAppend(sender, append);
        offers.observeReceivedAppend(append);
      }
      case Message.ProbeReply reply
          when reply.readQuorum() > last.quorums.readQuorum()
              && reply.lastPosition().isAfter(last.position) ->
          coverage.countState(RareState.QUORUM_READ_WITH_STALE_CONFIGURATION);
      default -> {}
    }
  }

  public void observeSentMessage(int recipients, Message message) {
    leases.observeSentMessage(recipients, message);
    participation.observeSentMessage(recipients, message);
    offers.observeSentMessage(message);
    switch (message) {
      case Message.HeartbeatReply reply -> {
        if (promotion.hasEpoch()) {
          peerWatermarks.observeSentReply(
              Integer.numberOfTrailingZeros(recipients), reply.disk().knownMark());
        }
        if (reply.voteLeaseNanos() > 0) {
          promotion.requireVoter("promised to withhold its vote");
        }
      }
      case Message.GrantConfirmation confirmation
          when confirmation.witnessedGrants().length + confirmation.leasedGrants().length > 0 ->
          promotion.requireVoter("confirmed a grant");
      case Message.RegionalRead read when read.grants().length > 0 ->
          promotion.requireVoter("confirmed a grant");
      case Message.Heartbeat heartbeat -> {
        observeHeartbeat(heartbeat);
        logs.getRollbacks().recordRoundTrips(heartbeat.roundTripMicros());
        peerWatermarks.observeSentHeartbeat(recipients, heartbeat);
      }
      case Message.Append append -> {
        elections.observeAppend(self, append);
        observeCommitIndex(append);
        observeNewEntries(append);
      }
      case Message.RelayedAppend _ -> coverage.countState(RareState.APPEND_RELAYED);
      case Message.AppendAccepted reply -> {
        disk.observeMark(reply.mark());
        if (reply.voter()) {
          promotion.requireVoter("acknowledged entries as a voter");
        }
      }
      case Message.VoteRequest request -> {
        elections.observeVoteRequest(request);
        if (!request.preVote()) {
          disk.observeOwnVote(request.term());
        }
      }
      case Message.VoteReply reply -> {
        disk.observeMark(reply.mark());
        if (!reply.preVote()) {
          elections.observeVote(reply.term());
        }
      }
      case Message.FastVote vote -> {
        disk.observeMark(vote.mark());
        elections.observeFastVote(self, vote);
      }
      case Message.ProbeReply _ -> promotion.requireVoter("answered a read probe");
      default -> {}
    }
  }

  public void observeDiskRequest(DiskRequest request) {
    if (request instanceof DiskRequest.Write write) {
      observeWrite(write);
      peerWatermarks.observeSubmittedWrite(write.sequence());
    } else if (request instanceof DiskRequest.AppendFeed(List<FeedRecord> records)) {
      // The followers' fsyncs can commit an entry that this replica has not yet sent to its disk.
      LogPosition position = records.getLast().entry().getPosition();
      records.forEach(record -> movedTail.observeFeedEntry(record.entry(), last));
      if (!isReplayOfAcceptedLoss(records.getLast().entry())) {
        logs.observeCommit(logs.getNode(position), position.index(), quorumsBeforeFlush);
      }
      records.forEach(this::observeFeedRecord);
      offers.observeAppliedIndex(position.index());
    }
  }

  /** Observes an event when storage produces it, which is before the replica receives it. */
  public void observeDiskEvent(DiskEvent event) {
    if (event instanceof DiskEvent.Written(long sequence)) {
      peerWatermarks.observeCompletedWrite(sequence);
      while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence() <= sequence) {
        PendingWrite write = pendingWrites.removeFirst();
        durable = write.last();
        countDurableEntries();
        disk.observeDurableWrite(write.last(), write.metadata());
      }
    } else if (event instanceof DiskEvent.EntriesRead read && !read.entries().isEmpty()) {
      coverage.countState(RareState.ENTRIES_READ_FROM_DISK);
    }
  }

  public void observeEvent(ProtocolEvent event, String detail) {
    leases.observeEvent(event, detail);
    switch (event) {
      case ELECTION_STARTED, FAST_VOTE_CAST -> logs.observeElectionStart();
      case ELECTION_WON -> {
        long term = Long.parseLong(detail.substring("term ".length()));
        participation.observeVote(term);
        elections.observeElectionWin(term);
      }
      case HANDOFF_COMPLETED -> {
        promotion.requireVoter("took over");
        takeoverIndex = Long.parseLong(detail.substring("at index ".length()));
        coverage.countState(RareState.HANDOFF_COMPLETED);
      }
      case QUORUM_CHANGE_APPENDED -> coverage.countState(RareState.QUORUM_CHANGE_APPENDED);
      case QUORUM_CHANGE_TRUNCATED -> coverage.countState(RareState.QUORUM_CHANGE_TRUNCATED);
      case LOG_TRUNCATED -> coverage.countState(RareState.LOG_TRUNCATED);
      case FEED_COMPLETED -> coverage.countState(RareState.FEED_GAP_CLOSED);
      case SNAPSHOT_INSTALLED -> coverage.countState(RareState.SNAPSHOT_INSTALLED);
      case DISK_FLAGGED, EMPTY_DISK_FLAGGED -> {
        if (detail.contains("voted for a recovery") && logs.mayRecoveryLoseCommitAfter(last)) {
          disk.observeRecoveryVote();
        }
        promotion.observeFlag(detail);
      }
      case DISK_VOUCHED_FOR -> {
        promotion.observeVerification();
        countDurableEntries();
      }
      case RECOVERY_STARTED ->
          logs.observeRecovery(
              last.findAncestor(
                  Long.parseLong(detail.substring("the log is certain through index ".length()))));
      case REJOINED -> observeRejoin();
      default -> {}
    }
  }

  private void observeFeedRecord(FeedRecord record) {
    Set<AppliedEntry.Disposition> dispositions = EnumSet.noneOf(AppliedEntry.Disposition.class);
    for (AppliedEntry applied : record.expandCommands()) {
      if (isReplayOfAcceptedLoss(applied.entry())) {
        continue;
      }
      logs.observeApplied(applied);
      promotion.observeAppliedEntry(applied.entry());
      dispositions.add(applied.disposition());
    }
    if (dispositions.contains(AppliedEntry.Disposition.EXECUTED)
        && dispositions.contains(AppliedEntry.Disposition.DUPLICATE)) {
      coverage.countState(RareState.BATCH_PARTLY_DUPLICATE);
    }
  }

  /** A start applies its log up to its saved commit index, before it can hear of any loss. */
  private boolean isReplayOfAcceptedLoss(LogEntry entry) {
    return entry.getLastIndex() <= savedCommitIndex
        && logs.isDiscarded(entry.getLastIndex())
        && !logs.isCommitted(logs.getNode(entry.getPosition()));
  }

  private void observeHeartbeat(Message.Heartbeat heartbeat) {
    disk.observeMark(heartbeat.mark());
    promotion.observeSentHeartbeat(heartbeat);
    if (heartbeat.telemetry().load().conflictingReadCount() > conflictingReadCount) {
      conflictingReadCount = heartbeat.telemetry().load().conflictingReadCount();
      coverage.countState(RareState.CONFLICTING_QUORUM_READ);
    }
  }

  /** Fsyncs alone do not protect an entry of an earlier term from a later election. */
  private void observeCommitIndex(Message.Append append) {
    if (append.commitIndex() <= logs.getCommitIndex()) {
      return;
    }
    LogPosition position = new LogPosition(append.term(), append.commitIndex());
    if (!logs.isKnown(position)) {
      throw new InvariantViolation(
          Kind.PREMATURE_COMMIT,
          "index %d is committed without an entry of term %d"
              .formatted(append.commitIndex(), append.term()));
    }
    logs.observeCommit(logs.getNode(position), append.commitIndex(), quorumsBeforeFlush);
  }

  /** A leader sends entries before it submits them to its disk, and may refer to them at once. */
  private void observeNewEntries(Message.Append append) {
    if (!append.entries().isEmpty() && logs.isKnown(append.previous())) {
      logs.observeEntries(logs.getNode(append.previous()), append.entries());
    }
  }

  private void observeWrite(DiskRequest.Write write) {
    LogPosition resetTo = write.resetTo();
    if (resetTo != null) {
      if (!logs.isCommitted(last)) {
        coverage.countState(RareState.SNAPSHOT_INSTALLED_OVER_DIVERGENT_LOG);
      }
      last = logs.getNode(resetTo);
      logs.getGrants().observeInstalledSnapshot(self, resetTo);
    }
    last = logs.observeEntries(last.findAncestor(write.truncateFrom() - 1), write.entries());
    if (!reverted) {
      logs.requireOriginalEntries(write.entries());
    }
    pendingWrites.addLast(new PendingWrite(write.sequence(), last, write.metadata()));
    for (LogEntry entry : write.entries()) {
      if (!entry.hasCommands()) {
        observeProtocolEntry(entry);
      }
    }
    if (!write.entries().isEmpty() && !write.entries().getLast().hasCommands()) {
      countRefusedTakeover();
    }
    promotion.observeWrite(write);
  }

  private void observeProtocolEntry(LogEntry entry) {
    Payload payload = entry.decodePayload();
    if (payload instanceof Payload.RejoinAll all) {
      promotion.observeRejoinAllEntry(all);
    } else if (payload.equals(new Payload.NoOp(self)) && entry.getIndex() == takeoverIndex) {
      takeoverIndex = 0;
      EntryNode parent = logs.getNode(entry.getPosition()).getParent();
      if (parent.position.term() != entry.getTerm()
          || !new Payload.Handoff(self, bootId).equals(parent.decodePayload())) {
        throw new InvariantViolation(
            Kind.INVALID_TAKEOVER, "entry %s follows %s".formatted(entry, parent.entry));
      }
    }
  }

  private void observeRejoin() {
    promotion.observeRejoin();
    countDurableEntries();
    if (!elections.hasSeenUnanimousElection()) {
      coverage.countState(RareState.REJOINED);
    }
  }

  private void countRefusedTakeover() {
    if (last.decodePayload() instanceof Payload.Handoff(int target, long targetBootId)
        && target == self
        && targetBootId != bootId) {
      coverage.countState(RareState.TAKEOVER_REFUSED_AFTER_RESTART);
    }
  }

  /** A learner's fsyncs count only once it is a voter. */
  private void countDurableEntries() {
    for (EntryNode node = durable;
        promotion.isVoter()
            && node.getIndex() > 0
            && !ReplicaSets.contains(node.durableReplicas, self);
        node = node.getParent()) {
      node.durableReplicas |= ReplicaSets.of(self);
    }
  }
}
