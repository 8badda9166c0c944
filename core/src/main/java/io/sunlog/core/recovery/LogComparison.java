package io.sunlog.core.recovery;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a log of an anonymous epoch out of the protocol until its content matches its peers'.
 *
 * <p>In such an epoch a term and an index do not identify an entry: the directory can be of another
 * log, or a reverted leader can have written a position twice. So each start compares the entries
 * at the last position that it shares with each peer, which a binary search finds.
 */
public final class LogComparison {
  private enum Result {
    UNKNOWN,
    MATCH,
    CONFLICT,
    NO_COMMON_ENTRY
  }

  private static final class Peer {
    Result result = Result.UNKNOWN;

    /** Whether the peer has reported that it conflicts with an election quorum. */
    boolean overruled;

    long bootId;
    long requestId;

    // The last shared position is from matchedIndex to maxIndex.
    long matchedIndex;
    long maxIndex;
    long requestedIndex;

    /** Whether the peer has served in all its replies of the present search. */
    boolean serving;
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final LogView log;
  private final BooleanSupplier isServing;
  private final EntryDigests digests;
  private final Peer[] peers;
  private final ReplicaContext.Stopwatch sinceStart;
  private final ReplicaContext.Stopwatch sinceRequests;
  private boolean complete;

  /** {@code isServing} tells whether this replica is a voter in sync with a leader. */
  public LogComparison(ReplicaContext context, LocalState local, BooleanSupplier isServing) {
    this.context = context;
    this.local = local;
    this.isServing = isServing;
    log = local.log();
    digests = new EntryDigests(context, log);
    peers = new Peer[context.getReplicaCount()];
    Arrays.setAll(peers, _ -> new Peer());
    for (Peer peer : peers) {
      peer.requestId = context.getBootId();
      restartSearch(peer);
    }
    sinceStart = context.startStopwatch();
    sinceRequests = context.createStopwatch();
    complete = !local.metadata().getEpoch().isAnonymous() || isLogEmpty();
  }

  /** Returns whether this replica must send no heartbeat, and accept nothing but an epoch. */
  public boolean isPending() {
    return !complete && local.metadata().getEpoch().isAnonymous();
  }

  public void advanceTime() {
    if (isPending() && sinceRequests.restartIfElapsed(Timeouts.HEARTBEAT_INTERVAL_NANOS)) {
      for (int peer = 0; peer < peers.length; peer++) {
        if (peer != context.getSelf()) {
          sendRequest(peer);
        }
      }
    }
    if (isPending() && isAcceptedByQuorum()) {
      complete = true;
    }
  }

  /**
   * Answers a request, or continues the search with a reply.
   *
   * @throws IllegalStateException if the log conflicts with that of a peer that serves requests
   */
  public void handleMessage(int sender, long senderBootId, Message.DigestMessage message) {
    switch (message) {
      case Message.DigestRequest request -> handleRequest(sender, request);
      case Message.DigestReply reply -> {
        if (isAwaited(sender, reply)) {
          EntryDigest digest = reply.digest();
          digests.readDigest(
              digest == null ? 0 : digest.position().index(),
              ownDigest -> handleReply(sender, senderBootId, reply, ownDigest));
        }
      }
    }
  }

  /** Takes a feed record that this replica has read for itself. */
  public void completeRead(DiskEvent.ChunkRead event) {
    digests.completeRead(event);
  }

  private void handleRequest(int sender, Message.DigestRequest request) {
    Epoch epoch = local.metadata().getEpoch();
    if (!epoch.isNone() && !epoch.equals(request.epoch())) {
      return;
    }
    long commitIndex = log.getCommitIndex();
    // A commit of the present term fixes the content of all earlier ones.
    boolean serving =
        isServing.getAsBoolean() && log.getTerm(commitIndex) == local.terms().getTerm();
    boolean empty = !serving && isLogEmpty();
    boolean overruled =
        isPending() && countPeers(Result.CONFLICT) >= context.getMembership().getElectionQuorum();
    digests.readDigest(
        Math.min(request.index(), log.getLastIndex()),
        digest ->
            context.sendMessage(
                sender,
                new Message.DigestReply(
                    request.requestId(), digest, commitIndex, empty, serving, overruled)));
  }

  private void handleReply(
      int sender, long senderBootId, Message.DigestReply reply, @Nullable EntryDigest ownDigest) {
    if (!isAwaited(sender, reply)) {
      return;
    }
    Peer peer = peers[sender];
    peer.requestId++;
    boolean restartedDuringSearch =
        peer.bootId != senderBootId && peer.requestedIndex != log.getLastIndex();
    peer.bootId = senderBootId;
    if (restartedDuringSearch) {
      restartSearch(peer);
      return;
    }
    peer.serving &= reply.serving();
    peer.overruled = reply.overruled();
    Result result = advanceSearch(peer, reply, ownDigest);
    if (result == Result.UNKNOWN) {
      sendRequest(sender);
    } else {
      recordResult(sender, result);
      restartSearch(peer);
    }
  }

  /** Returns {@link Result#UNKNOWN} if the search continues at {@code peer.requestedIndex}. */
  private Result advanceSearch(
      Peer peer, Message.DigestReply reply, @Nullable EntryDigest ownDigest) {
    EntryDigest digest = reply.digest();
    if (reply.empty()) {
      return Result.MATCH;
    }
    if (digest == null || ownDigest == null) {
      return Result.NO_COMMON_ENTRY;
    }
    long index = digest.position().index();
    long commonCommitIndex = Math.min(reply.commitIndex(), log.getCommitIndex());
    if (digest.equals(ownDigest)) {
      peer.matchedIndex = index;
      // A lower index than the requested one ends the peer's log.
      peer.maxIndex = index < peer.requestedIndex ? index : peer.maxIndex;
    } else if (digest.position().equals(ownDigest.position()) || index <= commonCommitIndex) {
      return Result.CONFLICT;
    } else {
      peer.maxIndex = index - 1;
    }
    if (peer.matchedIndex >= peer.maxIndex) {
      return peer.matchedIndex > 0 ? Result.MATCH : Result.NO_COMMON_ENTRY;
    }
    long minIndex = Math.min(Math.max(peer.matchedIndex + 1, commonCommitIndex), peer.maxIndex);
    peer.requestedIndex = minIndex + (peer.maxIndex - minIndex) / 2;
    return Result.UNKNOWN;
  }

  private void recordResult(int sender, Result result) {
    Peer peer = peers[sender];
    if (peer.serving && result == Result.CONFLICT) {
      throw new IllegalStateException(
          ("this replica is fenced: its log has other entries than that of %s, which serves"
                  + " requests. This directory keeps its data. To join the peers, move it away and"
                  + " start the replica on an empty one")
              .formatted(context.getReplicaId(sender)));
    }
    complete |= peer.serving && result == Result.MATCH;
    if (result == peer.result
        || (result == Result.NO_COMMON_ENTRY && peer.result == Result.CONFLICT)) {
      return;
    }
    peer.result = result;
    if (result != Result.MATCH) {
      context.reportEvent(
          ProtocolEvent.UNRELATED_EPOCH_DETECTED,
          ("this log and that of %s %s. If this replica keeps waiting, move away the directory that"
                  + " is outdated, of another log or of a reverted machine, and start its replica"
                  + " on an empty one")
              .formatted(
                  context.getReplicaId(sender),
                  result == Result.CONFLICT
                      ? "have different entries"
                      : "have no common entry to compare"));
    }
  }

  /**
   * Either side of a conflict can hold an acknowledged write, so only an election quorum decides
   * one. The counts are those of {@link DiskVerification#isSufficient}.
   */
  private boolean isAcceptedByQuorum() {
    if (Arrays.stream(peers).anyMatch(peer -> peer.result == Result.CONFLICT && !peer.overruled)) {
      return false;
    }
    int matchCount = countPeers(Result.MATCH);
    int electionQuorum = context.getMembership().getElectionQuorum();
    boolean waitEnded =
        matchCount + countPeers(Result.CONFLICT) == ReplicaSets.countMembers(context.getPeerSet())
            || sinceStart.hasElapsed(DiskVerification.HOLDER_TIMEOUT_NANOS);
    return matchCount >= electionQuorum - (waitEnded ? 1 : 0);
  }

  private int countPeers(Result result) {
    return (int) Arrays.stream(peers).filter(peer -> peer.result == result).count();
  }

  private boolean isAwaited(int sender, Message.DigestReply reply) {
    return isPending() && reply.requestId() == peers[sender].requestId;
  }

  private void restartSearch(Peer peer) {
    peer.matchedIndex = 0;
    peer.maxIndex = log.getLastIndex();
    peer.requestedIndex = log.getLastIndex();
    peer.serving = true;
  }

  private void sendRequest(int peer) {
    context.sendMessage(
        peer,
        new Message.DigestRequest(
            peers[peer].requestId, local.metadata().getEpoch(), peers[peer].requestedIndex));
  }

  /** A restored snapshot has term 0, and is a prefix of the log that starts from it. */
  private boolean isLogEmpty() {
    return !log.hasClientEntries() || log.getLastPosition().term() == 0;
  }
}
