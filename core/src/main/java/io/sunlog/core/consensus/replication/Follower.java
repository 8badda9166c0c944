package io.sunlog.core.consensus.replication;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import java.util.List;
import java.util.stream.IntStream;

/** Accepts a leader's entries into the log, and acknowledges them once they are durable. */
public final class Follower {
  private final ReplicaContext context;
  private final ReplicatedLog log;
  private final DiskView disk;
  private final TermState terms;
  private final Recovery recovery;
  private final RevertDetector revertDetector;
  private final Applier applier;
  private final LocalState local;
  private final ConditionalCommitter committer;
  private final ReplicaContext.Stopwatch sincePacingUpdate;

  /** The term to which {@link #matchedIndex} and {@link #acknowledgedIndex} belong. */
  private long matchedTerm;

  /** The log equals that of {@link #matchedTerm} up to this index. */
  private long matchedIndex;

  private long acknowledgedIndex;
  private boolean acknowledgedAsVoter;
  private List<Long> knownBootIds = List.of();
  private int pendingReplyRecipients = ReplicaSets.EMPTY;

  /** The latest leader of {@link #matchedTerm} from which an append has arrived. */
  private int followedLeader = Membership.NO_REPLICA;

  /** The leader and the replication quorum for which {@link #writeIntervalNanos} was computed. */
  private int pacedLeader;

  private int pacedQuorum;
  private long writeIntervalNanos;

  public Follower(
      ReplicaContext context,
      LocalState local,
      ReplicatedLog log,
      TermState terms,
      Recovery recovery,
      RevertDetector revertDetector,
      Applier applier) {
    this.context = context;
    this.log = log;
    this.disk = local.disk();
    this.terms = terms;
    this.recovery = recovery;
    this.revertDetector = revertDetector;
    this.applier = applier;
    this.local = local;
    committer = new ConditionalCommitter(context, local, recovery);
    sincePacingUpdate = context.createStopwatch();
  }

  /** Handles an append of the current term, from its leader or from an earlier one of that term. */
  public void handleAppend(int sender, Message.Append append) {
    if (terms.observeLeader(sender, append.takeoverIndex()) && append.leading()) {
      terms.recordLeaderMessage();
      terms.setQuorumReaders(append.quorumReaders());
    }
    terms.observeCommitIndex(append.commitIndex());
    if (sender == terms.getLeader()) {
      followedLeader = sender;
    }
    if (matchedTerm != append.term()) {
      matchedTerm = append.term();
      matchedIndex = 0;
      acknowledgedIndex = 0;
      pendingReplyRecipients = ReplicaSets.EMPTY;
    }
    committer.recordOffer(sender, append.offer());
    LogPosition previous = append.previous();
    long trustedIndex = findTrustedIndex();
    if (previous.index() > log.getCommitIndex()
        && (previous.index() > trustedIndex || !log.contains(previous))) {
      long hintIndex =
          Math.clamp(log.findLastPossibleMatch(previous), log.getCommitIndex(), trustedIndex);
      context.sendMessage(
          sender,
          new Message.AppendRejected(append.term(), previous.index(), log.getPosition(hintIndex)));
      return;
    }
    if (!revertDetector.admitEntries(append.entries())) {
      return;
    }
    revertDetector.recordAppend(sender, append);
    // Entries beyond the memory bounds are treated as lost, and the leader sends them again.
    List<LogEntry> entries = isBacklogFull() ? List.of() : append.entries();
    entries.forEach(this::acceptEntry);
    long lastIndex =
        entries.isEmpty() ? findEntryEnd(previous.index()) : entries.getLast().getLastIndex();
    matchedIndex = Math.max(Math.max(matchedIndex, log.getCommitIndex()), lastIndex);
    log.commitThrough(Math.min(append.commitIndex(), matchedIndex));
    if (append.replyRequested()) {
      pendingReplyRecipients |= ReplicaSets.of(sender);
    }
  }

  /**
   * Counts a part of a message from {@code sender} as a leader's message, and repeats the
   * acknowledgement, if its heartbeat says that it still leads. On a slow link one entry can take
   * longer than every timeout.
   */
  public void recordPartialMessage(int sender) {
    if (sender == terms.getLeader()
        && local
            .peers()
            .isConnected(
                sender,
                heartbeat -> heartbeat.term() == terms.getTerm() && heartbeat.leader() == sender)) {
      terms.recordLeaderMessage();
      pendingReplyRecipients |= ReplicaSets.of(sender);
    }
  }

  /** Passes {@code append} on to the neighbors that it names. */
  public void relayAppend(int leader, long leaderBootId, Message.Append append) {
    int recipients = append.relayRecipients() & context.getPeerSet();
    if (recipients != ReplicaSets.EMPTY) {
      context.multicastMessage(
          recipients, new Message.RelayedAppend(leader, leaderBootId, append.toRetransmission()));
    }
  }

  /**
   * Returns whether {@code relayed} continues the log. Any other is dropped, as the leader's
   * timeout repairs a gap one round trip sooner than a rejection and a probe would.
   */
  public boolean acceptsRelayedAppend(Message.RelayedAppend relayed) {
    return relayed.leader() != context.getSelf() && log.contains(relayed.append().previous());
  }

  /**
   * Appends and commits consecutive entries that a peer in the current term has committed. The
   * first must not be beyond the entry after the commit index, up to which all logs agree.
   */
  public void acceptCommittedEntries(List<LogEntry> entries) {
    checkInvariant(
        entries.getFirst().getFirstIndex() <= log.getCommitIndex() + 1,
        "committed entry %d does not continue commit index %d",
        entries.getFirst().getFirstIndex(),
        log.getCommitIndex());
    if (revertDetector.admitEntries(entries)) {
      entries.forEach(this::acceptEntry);
      log.commitThrough(entries.getLast().getLastIndex());
    }
  }

  /**
   * Appends consecutive entries of a more up-to-date log, whose preceding entry this log has. It
   * ignores them if they contradict a committed entry.
   */
  public void acceptUncommittedEntries(List<LogEntry> entries) {
    if (revertDetector.admitEntries(entries)
        && entries.stream()
            .allMatch(
                entry ->
                    entry.getFirstIndex() > log.getCommitIndex()
                        || log.contains(entry.getPosition()))) {
      entries.forEach(this::acceptEntry);
    }
  }

  /** Commits the entries that {@code committed}, a position of a peer's log, proves to be so. */
  public void commitProvenEntries(LogPosition committed) {
    log.commitThrough(log.findProvenIndex(committed));
  }

  /** See {@link ReplicatedLog#prepareForSnapshot}. */
  public void prepareForSnapshot(LogPosition position) {
    log.prepareForSnapshot(position);
  }

  /** Returns whether the entries that await an fsync or their execution fill their memory bound. */
  public boolean isBacklogFull() {
    return disk.isBacklogFull() || applier.isBacklogFull();
  }

  public void advanceTime() {
    if (sincePacingUpdate.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      pacedLeader = terms.getLeader();
      pacedQuorum = log.getQuorums().replicationQuorum();
      writeIntervalNanos = Pacing.computeFollowerWriteIntervalNanos(context, local);
      committer.updateInterval();
    }
  }

  /** Returns the minimum interval between this replica's writes of entries. */
  public long getWriteIntervalNanos() {
    return pacedLeader == terms.getLeader() && pacedQuorum == log.getQuorums().replicationQuorum()
        ? Math.min(writeIntervalNanos, committer.computeMaxWriteIntervalNanos())
        : 0;
  }

  /** Commits the entries for which this replica's fsync completes the leader's offer. */
  public void commitOfferedEntries() {
    if (matchedTerm == terms.getTerm()) {
      long index = committer.findCommittableIndex(getMatchedDurableIndex());
      if (index > 0) {
        log.commitThrough(index);
        terms.observeCommitIndex(index);
      }
    }
  }

  /** Sends the acknowledgements that are due: at most one to each sender. */
  public void sendAcknowledgements() {
    if (matchedTerm != terms.getTerm()) {
      return;
    }
    long durableIndex = getMatchedDurableIndex();
    // After a takeover, the predecessor needs this replica to commit its entries in flight.
    int leader = terms.getLeader() == context.getSelf() ? followedLeader : terms.getLeader();
    if (leader != Membership.NO_REPLICA
        && (durableIndex > acknowledgedIndex || recovery.isVoter() != acknowledgedAsVoter)) {
      pendingReplyRecipients |= ReplicaSets.of(leader);
      acknowledgedIndex = durableIndex;
      acknowledgedAsVoter = recovery.isVoter();
    }
    if (pendingReplyRecipients != ReplicaSets.EMPTY) {
      context.multicastMessage(
          pendingReplyRecipients,
          new Message.AppendAccepted(
              matchedTerm,
              matchedIndex,
              durableIndex,
              recovery.isVoter(),
              recovery.getMark(),
              getKnownBootIds()));
      pendingReplyRecipients = ReplicaSets.EMPTY;
    }
  }

  /**
   * Returns the last index at which an equal term shows that the logs match. A machine that was
   * reverted as a leader may have written a position twice, so another leader must send this
   * replica's own uncommitted entries again.
   */
  private long findTrustedIndex() {
    return revertDetector.mayHaveForkedLog()
        ? Math.max(matchedIndex, log.getCommitIndex())
        : log.getLastIndex();
  }

  private long getMatchedDurableIndex() {
    return Math.min(matchedIndex, disk.getDurableIndex());
  }

  private List<Long> getKnownBootIds() {
    boolean current = !knownBootIds.isEmpty();
    for (int replica = 0; replica < knownBootIds.size(); replica++) {
      current &= knownBootIds.get(replica) == getBootId(replica);
    }
    if (!current) {
      knownBootIds =
          IntStream.range(0, context.getReplicaCount()).mapToObj(this::getBootId).toList();
    }
    return knownBootIds;
  }

  private long getBootId(int replica) {
    return replica == context.getSelf() ? context.getBootId() : local.peers().getBootId(replica);
  }

  /**
   * A probe may name an index inside a batch. Equal terms there imply that the whole batch matches.
   */
  private long findEntryEnd(long index) {
    return index <= log.getCommitIndex()
        ? log.getCommitIndex()
        : log.getEntry(index).getLastIndex();
  }

  private void acceptEntry(LogEntry entry) {
    long index = entry.getFirstIndex();
    if (index <= log.getBase().index()) {
      return;
    }
    if (index <= log.getLastIndex()) {
      if (log.getTerm(index) == entry.getTerm()) {
        return;
      }
      log.truncateFrom(index);
      matchedIndex = Math.min(matchedIndex, index - 1);
    }
    log.appendReceived(entry);
  }
}
