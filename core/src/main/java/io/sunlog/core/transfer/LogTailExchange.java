package io.sunlog.core.transfer;

import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.peer.PeerView;
import io.sunlog.core.tuning.Observation;
import java.util.List;

/**
 * Copies a more up-to-date log from a peer while there is no leader. A restarted voter votes for no
 * log below its required position, and the only peer that has one may be unable to win.
 *
 * <p>That peer's log would get every vote that this replica's would, so it has all of this
 * replica's committed entries. The peer sends from memory, as its disk may hang.
 */
public final class LogTailExchange {
  /** The time that the peer gets to be elected itself. */
  static final long FETCH_DELAY_NANOS = 1500 * Timeouts.MILLISECOND;

  /** Also leaves the blocked voter the time to reach the other voters' logs. */
  private static final long UNBLOCKED_FETCH_DELAY_NANOS = 2500 * Timeouts.MILLISECOND;

  private static final long NOT_IN_MEMORY = -1;

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final PeerView peers;
  private final Recovery recovery;
  private final Follower follower;
  private final CatchUp catchUp;
  private final LogTailWindows windows;
  private final LogFragments fragments;
  private final ReplicaContext.Stopwatch sinceProgress;
  private final ReplicaContext.Stopwatch sinceFetchNeeded;

  /** The peer that has the pending request, or no replica. */
  private int source = Membership.NO_REPLICA;

  /** The peers that were asked since the last time that all had been. */
  private int askedPeers = ReplicaSets.EMPTY;

  private boolean needsCommittedEntries;

  /**
   * The log's end at the last request or chunk. A catch-up beyond it makes that request obsolete.
   */
  private LogPosition expectedPosition = LogPosition.ORIGIN;

  public LogTailExchange(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      Follower follower,
      CatchUp catchUp) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.follower = follower;
    this.catchUp = catchUp;
    log = local.log();
    peers = local.peers();
    windows = new LogTailWindows(context, peers);
    fragments = new LogFragments(context, local, this::isAwaitedHolder);
    sinceProgress = context.createStopwatch();
    sinceFetchNeeded = context.startStopwatch();
  }

  public void handleMessage(int sender, Message.LogTailMessage message) {
    switch (message) {
      case Message.LogTailRequest(LogPosition hint) -> sendTail(sender, hint);
      case Message.LogTailChunk chunk -> handleChunk(sender, chunk);
      case Message.LogFragmentRequest request -> sendFragment(sender, request);
      case Message.LogFragment fragment ->
          fragments.handleFragment(sender, fragment, chunk -> handleChunk(sender, chunk));
      case Message.TransferReport(int senders) -> recovery.recordReportedTransfers(senders);
    }
  }

  /** A chunk that is still arriving on a slow link must not be requested again. */
  public void recordPartialMessage(int peer) {
    if (peer == source) {
      sinceProgress.restart();
      fragments.recordPartialChunk();
    }
  }

  public void advanceTime() {
    fragments.advanceTime();
    if (!isFetchNeeded()) {
      if (!mayContinueResponse(source)) {
        source = Membership.NO_REPLICA;
      }
      askedPeers = ReplicaSets.EMPTY;
      needsCommittedEntries = false;
      sinceFetchNeeded.restart();
    } else if (hasFetchDelayElapsed()
        && sinceProgress.restartIfElapsed(
            source == Membership.NO_REPLICA || !expectedPosition.equals(log.getLastPosition())
                ? Timeouts.HEARTBEAT_INTERVAL_NANOS
                : Timeouts.RESEND_INTERVAL_NANOS)) {
      askNextSource();
    }
  }

  /**
   * The other voters fetch only while the restarted one is behind them. It can then vote for them
   * without catching up.
   */
  private boolean isFetchNeeded() {
    if (recovery.isRepairingRollback()) {
      return local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS);
    }
    if (!local.terms().isLeaderSilentFor(Timeouts.MAX_LEASE_NANOS)
        || !recovery.isVoter()
        || !peers.hasHealthyElectionQuorum()
        || (recovery.needsLongerLog() && isElectableLogWidespread())) {
      return false;
    }
    // All voters can lack a reported commit. They leave its holder's link to the restarted one.
    return !recovery.mayElectLog(log.getLastPosition())
        || (recovery.needsLongerLog() && peers.countPeers(this::isBlocked) == 0)
        || peers.countPeers(
                peer ->
                    isBlocked(peer)
                        && peers.isConnected(
                            peer,
                            heartbeat -> log.getLastPosition().isAfter(heartbeat.lastPosition())))
            > 0;
  }

  /**
   * Returns whether every election quorum has a candidate that this replica may vote for. A tail
   * would then only share this replica's link with the same entries from the winner.
   */
  private boolean isElectableLogWidespread() {
    return peers.countConnectedPeers(
            heartbeat -> heartbeat.electable() && recovery.mayVoteForLog(heartbeat.lastPosition()))
        > context.getMembership().getToleratedFailures();
  }

  /** A holder that cannot replicate is elected again and again, and commits nothing. */
  private boolean isAwaitedHolder(int peer) {
    if (!isAhead(peer)) {
      return false;
    }
    return isFetchNeeded()
        || (peer == local.terms().getLeader()
            && recovery.needsLongerLog()
            && recovery.isVoter()
            && peers.isConnected(
                peer, heartbeat -> heartbeat.commitPosition().term() < heartbeat.term()));
  }

  private boolean isBlocked(int peer) {
    return peers.isHealthy(peer) && !peers.isConnected(peer, Message.Heartbeat::electable);
  }

  /**
   * A blocked voter's response outlasts a lost quorum and a leadership of {@code sender}. The
   * response to a new request would be queued behind its remainder.
   */
  private boolean mayContinueResponse(int sender) {
    int leader = local.terms().getLeader();
    return sender != Membership.NO_REPLICA
        && (leader == sender || leader == Membership.NO_REPLICA)
        && recovery.isVoter()
        && recovery.needsLongerLog();
  }

  /** Such a chunk truncates no entry, so none that a leader has counted. */
  private boolean extendsLog(Message.LogTailChunk chunk) {
    LogPosition lastPosition = log.getLastPosition();
    return chunk.previous().equals(lastPosition)
        || chunk.entries().stream().anyMatch(entry -> entry.getPosition().equals(lastPosition));
  }

  private boolean hasFetchDelayElapsed() {
    return (!recovery.needsLongerLog() && !recovery.isRepairingRollback())
        ? sinceFetchNeeded.hasElapsed(UNBLOCKED_FETCH_DELAY_NANOS)
        : sinceFetchNeeded.hasElapsed(FETCH_DELAY_NANOS) || needsExcludedPeer();
  }

  /** An excluded peer is not elected, and its round trip alone takes seconds. */
  private boolean needsExcludedPeer() {
    return peers.countPeers(peer -> peers.isExcluded(peer) && isAhead(peer)) > 0;
  }

  private void askNextSource() {
    if (needsCommittedEntries) {
      needsCommittedEntries = false;
      catchUp.startWithoutLeader();
    }
    source =
        peers.findNearestPeer(peer -> !ReplicaSets.contains(askedPeers, peer) && isAhead(peer));
    if (source == Membership.NO_REPLICA) {
      askedPeers = ReplicaSets.EMPTY;
    } else {
      askedPeers |= ReplicaSets.of(source);
      requestTail(source, log.getLastPosition());
    }
  }

  /** A peer that is excluded as slow counts too. */
  private boolean isAhead(int peer) {
    Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
    return heartbeat != null
        && peers.getRoundTripMicros(peer) != Observation.UNREACHABLE
        && heartbeat.lastPosition().isAfter(log.getLastPosition());
  }

  private void requestTail(int peer, LogPosition hint) {
    source = peer;
    expectedPosition = log.getLastPosition();
    sinceProgress.restart();
    context.sendMessage(peer, new Message.LogTailRequest(hint));
  }

  private void handleChunk(int sender, Message.LogTailChunk chunk) {

    boolean fetchNeeded = isFetchNeeded();
    if (!(fetchNeeded || (mayContinueResponse(sender) && extendsLog(chunk)))
        || !chunk.lastPosition().isAfter(log.getLastPosition())
        || follower.isBacklogFull()) {
      return;
    }
    if (chunk.entries().isEmpty()) {
      needsCommittedEntries = true;
      source = Membership.NO_REPLICA;
    } else if (log.contains(chunk.previous())) {
      LogPosition earlierPosition = log.getLastPosition();
      follower.acceptUncommittedEntries(chunk.entries());
      expectedPosition = log.getLastPosition();
      if (!log.getLastPosition().equals(earlierPosition)) {
        sinceProgress.restart();
        if (fetchNeeded
            && chunk.endsResponse()
            && chunk.lastPosition().isAfter(log.getLastPosition())) {
          requestTail(sender, log.getLastPosition());
        } else if (chunk.endsResponse() && sender == source) {
          source = Membership.NO_REPLICA;
        }
      }
    } else if (chunk.endsResponse() && sender == source) {
      long index = log.findLastPossibleMatch(chunk.previous());
      if (index >= log.getCommitIndex()) {
        requestTail(sender, log.getPosition(index));
      }
    }
  }

  private void sendTail(int peer, LogPosition hint) {
    long nextIndex = findFirstIndexToSend(hint);
    if (nextIndex == NOT_IN_MEMORY) {
      context.sendMessage(peer, createChunk(log.getLastPosition(), List.of(), true));
      return;
    }
    int windowBytes = windows.updateWindowBytes(peer);
    long excessBytes = Math.max(0, log.getBytesAfter(nextIndex - 1) - windowBytes);
    boolean endsResponse = nextIndex > log.getLastIndex();
    while (!endsResponse) {
      LogPosition previous = log.getPosition(nextIndex - 1);
      List<LogEntry> entries =
          log.getEntries(
              nextIndex,
              log.getLastIndex(),
              Math.min(windowBytes, context.getLimits().maxBatchBytes()));
      nextIndex = entries.getLast().getLastIndex() + 1;
      endsResponse = log.getBytesAfter(nextIndex - 1) <= excessBytes;
      context.sendMessage(peer, createChunk(previous, entries, endsResponse));
    }
  }

  private void sendFragment(int peer, Message.LogFragmentRequest request) {
    long nextIndex = findFirstIndexToSend(request.hint());
    if (nextIndex <= log.getLastIndex()) {
      Message.LogTailChunk chunk =
          nextIndex == NOT_IN_MEMORY
              ? createChunk(log.getLastPosition(), List.of(), true)
              : createChunk(
                  log.getPosition(nextIndex - 1),
                  log.getEntries(nextIndex, log.getLastIndex(), Message.LogFragment.MAX_BYTES),
                  true);
      context.sendMessage(peer, LogFragments.createFragment(request, chunk));
    }
  }

  private long findFirstIndexToSend(LogPosition hint) {
    long nextIndex = log.findLastPossibleMatch(hint) + 1;
    return nextIndex < log.getFirstCachedIndex()
            || log.findEntryStart(nextIndex) <= log.getBase().index()
        ? NOT_IN_MEMORY
        : log.findEntryStart(nextIndex);
  }

  private Message.LogTailChunk createChunk(
      LogPosition previous, List<LogEntry> entries, boolean endsResponse) {
    return new Message.LogTailChunk(
        local.terms().getTerm(), previous, entries, log.getLastPosition(), endsResponse);
  }
}
