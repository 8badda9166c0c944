package io.sunlog.simulator.invariant;

import io.sunlog.core.disk.DiskEvent;
import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.disk.Metadata;
import io.sunlog.core.disk.RecoveredState;
import io.sunlog.core.disk.SnapshotDescriptor;
import io.sunlog.core.host.ProtocolEvent;
import io.sunlog.core.log.AppliedEntry;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.Message;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks one start of a replica against its inputs and outputs. */
public final class ProcessMonitor {
  private record PendingWrite(long sequence, EntryNode last) {}

  private final LogMonitor logs;
  private final DiskMonitor disk;
  private final LeaseMessageMonitor leases;
  private final PeerMarkMonitor peerMarks;
  private final Membership membership;
  private final Coverage coverage;
  private final int self;
  private final long bootId;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final Map<Long, Integer> votersByTerm = new HashMap<>();
  private final Set<Long> unanimousTerms = new HashSet<>();
  private final long[] peerBootIds;

  /** The log as of the last submitted write. */
  private EntryNode last;

  /** The log as of the last completed write. */
  private EntryNode durable;

  private QuorumConfiguration quorumsBeforeFlush;
  private DiskMark startMark = DiskMark.NONE;
  private int vouchingPeers;
  private int refusingPeers;
  private boolean flagged;
  private boolean rejoinEntrySeen;
  private boolean promotionStarted;
  private boolean voter;
  private long takeoverIndex;
  private long conflictingReadCount;

  public ProcessMonitor(
      LogMonitor logs, DiskMonitor disk, int self, long bootId, RecoveredState recovered) {
    this.logs = logs;
    this.disk = disk;
    this.self = self;
    this.bootId = bootId;
    membership = logs.getMembership();
    coverage = logs.getCoverage();
    leases = new LeaseMessageMonitor(logs, self, bootId);
    peerBootIds = new long[membership.getReplicaCount()];
    // Taken from the disk, so that a core which overlooks damage does not also weaken the check.
    flagged = recovered.damage() != null || recovered.metadata() == null;
    SnapshotDescriptor snapshot = recovered.snapshot();
    last =
        logs.observeEntries(
            logs.getNode(snapshot == null ? LogPosition.ORIGIN : snapshot.position()),
            recovered.entries());
    quorumsBeforeFlush = last.quorums;
    durable = last;
    disk.observeStart(last.position);
    peerMarks = new PeerMarkMonitor(disk);
    if (recovered.damage() != null) {
      coverage.countState(RareState.DAMAGED_DISK_DETECTED);
    }
    countRefusedTakeover();
  }

  public void observeFlushStart() {
    quorumsBeforeFlush = last.quorums;
  }

  public void observeReceivedMessage(int sender, long senderBootId, Message message) {
    leases.observeReceivedMessage(message);
    switch (message) {
      case Message.Heartbeat heartbeat -> {
        peerBootIds[sender] = senderBootId;
        peerMarks.observeReceivedHeartbeat(heartbeat);
      }
      case Message.HeartbeatReply reply
          when !promotionStarted && reply.requesterBootId() == bootId -> {
        if (!reply.knownMark().isAfter(startMark)) {
          vouchingPeers |= ReplicaSets.of(sender);
        } else if (peerBootIds[sender] == senderBootId) {
          refusingPeers |= ReplicaSets.of(sender);
        }
      }
      case Message.VoteRequest request when !request.bootIds().isEmpty() ->
          unanimousTerms.add(request.term());
      case Message.VoteReply reply when !reply.preVote() && reply.candidateBootId() == bootId ->
          votersByTerm.merge(
              reply.term(), ReplicaSets.of(sender), (first, second) -> first | second);
      case Message.ProbeReply reply
          when reply.readQuorum() > last.quorums.readQuorum()
              && reply.lastPosition().isAfter(last.position) ->
          coverage.countState(RareState.QUORUM_READ_WITH_STALE_CONFIGURATION);

      default -> {}
    }
  }

  public void observeSentMessage(int recipients, Message message) {
    leases.observeSentMessage(recipients, message);
    switch (message) {
      case Message.HeartbeatReply reply -> {
        peerMarks.observeSentReply(Integer.numberOfTrailingZeros(recipients), reply.knownMark());
        if (reply.withholdingNanos() > 0) {
          requireVoter("promised to withhold its vote");
        }
      }
      case Message.GrantConfirmation confirmation when confirmation.grants().length > 0 ->
          requireVoter("confirmed a grant");
      case Message.Heartbeat heartbeat -> {
        observeHeartbeat(heartbeat);
        peerMarks.observeSentHeartbeat(recipients, heartbeat);
      }
      case Message.Append append -> {
        observeCommitIndex(append);
        observeNewEntries(append);
      }
      case Message.AppendAccepted reply -> {
        disk.observeMark(reply.mark());
        if (reply.voter()) {
          requireVoter("acknowledged entries as a voter");
          disk.observeAcknowledgement(reply.term());
        }
      }
      case Message.VoteRequest request when !request.bootIds().isEmpty() ->
          unanimousTerms.add(request.term());
      case Message.VoteReply reply -> {
        disk.observeMark(reply.mark());
        if (!reply.preVote()) {
          observeVote(reply.term());
        }
      }
      case Message.ProbeReply _ -> {
        requireVoter("answered a read probe");
        disk.observeParticipation();
      }
      // A gateway counts its own state in its rounds.
      case Message.ReadProbe probe when probe.gateway() == self -> disk.observeParticipation();
      default -> {}
    }
  }

  public void observeDiskRequest(DiskRequest request) {
    if (request instanceof DiskRequest.Write write) {
      observeWrite(write);
      peerMarks.observeSubmittedWrite(write.sequence());
    } else if (request instanceof DiskRequest.AppendFeed(List<AppliedEntry> records)) {
      // The followers' fsyncs can commit an entry that this replica has not yet sent to its disk.
      LogPosition position = records.getLast().entry().getPosition();
      logs.observeCommit(logs.getNode(position), position.index(), quorumsBeforeFlush);
      for (AppliedEntry record : records) {
        logs.observeApplied(record);
        rejoinEntrySeen |=
            !voter && record.entry().decodePayload().equals(new Payload.Rejoin(self, bootId));
      }
    }
  }

  /** Observes an event when storage produces it, which is before the replica receives it. */
  public void observeDiskEvent(DiskEvent event) {
    if (event instanceof DiskEvent.Written(long sequence)) {
      peerMarks.observeCompletedWrite(sequence);
      while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence() <= sequence) {
        PendingWrite write = pendingWrites.removeFirst();
        durable = write.last();
        countDurableEntries();
        disk.observeDurablePosition(write.last().position);
      }
    } else if (event instanceof DiskEvent.EntriesRead read && !read.entries().isEmpty()) {
      coverage.countState(RareState.ENTRIES_READ_FROM_DISK);
    }
  }

  public void observeEvent(ProtocolEvent event, String detail) {
    leases.observeEvent(event, detail);
    switch (event) {
      case ELECTION_STARTED -> logs.observeElectionStart();
      case ELECTION_WON -> observeElectionWin(Long.parseLong(detail.substring("term ".length())));
      case HANDOFF_COMPLETED -> {
        requireVoter("took over");
        takeoverIndex = Long.parseLong(detail.substring("at index ".length()));
        coverage.countState(RareState.HANDOFF_COMPLETED);
      }
      case QUORUM_CHANGE_APPENDED -> coverage.countState(RareState.QUORUM_CHANGE_APPENDED);
      case QUORUM_CHANGE_TRUNCATED -> coverage.countState(RareState.QUORUM_CHANGE_TRUNCATED);
      case LOG_TRUNCATED -> coverage.countState(RareState.LOG_TRUNCATED);
      case SNAPSHOT_INSTALLED -> coverage.countState(RareState.SNAPSHOT_INSTALLED);
      case DISK_FLAGGED, EMPTY_DISK_FLAGGED -> {
        flagged = true;
        disk.observeFlag(detail);
        if (refusingPeers != ReplicaSets.EMPTY) {
          coverage.countState(RareState.OLD_DISK_REFUSED);
        }
      }
      case DISK_VOUCHED_FOR -> {
        voter = true;
        countDurableEntries();
        coverage.countState(RareState.DISK_VOUCHED_FOR);
        disk.observeVouching(startMark);
      }
      case REJOINED -> observeRejoin();
      default -> {}
    }
  }

  private void observeHeartbeat(Message.Heartbeat heartbeat) {
    disk.observeMark(heartbeat.mark());
    startMark = voter ? startMark : heartbeat.mark();
    if (heartbeat.load().conflictingReadCount() > conflictingReadCount) {
      conflictingReadCount = heartbeat.load().conflictingReadCount();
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
    pendingWrites.addLast(new PendingWrite(write.sequence(), last));
    for (LogEntry entry : write.entries()) {
      if (!entry.isClientCommand()) {
        observeProtocolEntry(entry);
      }
    }
    if (!write.entries().isEmpty() && !write.entries().getLast().isClientCommand()) {
      countRefusedTakeover();
    }
    if (!promotionStarted && write.metadata() != null) {
      observeLearnerMetadata(new Metadata(write.metadata(), membership.getReplicaCount()));
    }
  }

  private void observeProtocolEntry(LogEntry entry) {
    Payload payload = entry.decodePayload();
    if (payload instanceof Payload.RejoinAll all) {
      rejoinEntrySeen |= all.bootIds().get(self) == bootId;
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

  /** A promotion begins with the write that clears the start mark. */
  private void observeLearnerMetadata(Metadata metadata) {
    if (metadata.getStartMark() != null) {
      return;
    }
    promotionStarted = true;
    boolean vouchedFor =
        !flagged
            && refusingPeers == ReplicaSets.EMPTY
            && ReplicaSets.countMembers(vouchingPeers) >= membership.getElectionQuorum() - 1;
    if (!rejoinEntrySeen && !vouchedFor) {
      throw new InvariantViolation(
          Kind.INVALID_PROMOTION,
          "%s has no rejoin entry; flagged %b, vouching peer set %d, refusing peer set %d"
              .formatted(membership.getId(self), flagged, vouchingPeers, refusingPeers));
    }
  }

  private void observeRejoin() {
    if (!rejoinEntrySeen) {
      throw new InvariantViolation(
          Kind.INVALID_PROMOTION, membership.getId(self) + " rejoined without a rejoin entry");
    }
    voter = true;
    countDurableEntries();
    disk.observeRejoin();
    if (unanimousTerms.isEmpty()) {
      coverage.countState(RareState.REJOINED);
    }
  }

  private void observeVote(long term) {
    if (!unanimousTerms.contains(term)) {
      requireVoter("voted in term " + term);
    }
    disk.observeParticipation();
  }

  private void observeElectionWin(long term) {
    int voteCount =
        ReplicaSets.countMembers(
            votersByTerm.getOrDefault(term, ReplicaSets.EMPTY) | ReplicaSets.of(self));
    int count = membership.getReplicaCount();
    // Computed here, so that a wrong size in the core does not also weaken the check.
    int requiredCount = voter ? count - Math.min(2, (count - 1) / 2) : count;
    if (voteCount < requiredCount) {
      throw new InvariantViolation(
          Kind.INVALID_ELECTION,
          "%s won term %d with %d votes, not %d"
              .formatted(membership.getId(self), term, voteCount, requiredCount));
    }
    disk.observeParticipation();
    logs.observeElectionWinner(term, self);
    coverage.countState(RareState.ELECTION_WON);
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
        voter && node.getIndex() > 0 && !ReplicaSets.contains(node.durableReplicas, self);
        node = node.getParent()) {
      node.durableReplicas |= ReplicaSets.of(self);
    }
  }

  private void requireVoter(String action) {
    if (!voter) {
      throw new InvariantViolation(
          Kind.LEARNER_COUNTED, "the learner " + membership.getId(self) + " " + action);
    }
  }
}
