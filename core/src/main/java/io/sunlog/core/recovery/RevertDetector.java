package io.sunlog.core.recovery;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.Metadata;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds machines that were reverted with their memory. These keep their boot ids, and can advance
 * their clocks and their logs past the lost state by themselves.
 *
 * <p>A revert breaks the connections. So nothing on a reopened stream counts until its sender has
 * shown that it remembers what this replica has seen of it. A reverted leader can also have
 * appended other entries at positions that it had used, so its log is compared by content.
 */
public final class RevertDetector implements LogListener {
  private static final long CHECK_INTERVAL_NANOS = 20 * Timeouts.MILLISECOND;

  /** A late heartbeat of a peer's earlier start must not displace the present one. */
  private static final int MAX_START_COUNT = 16;

  /** Of a snapshot that was installed before protocol 3. Its writer must assume a difference. */
  private static final long UNKNOWN_DIGEST = 0;

  /** The earliest and the latest of some heartbeats' {@code sentNanos}. */
  private static final class SentRange {
    private boolean empty = true;
    private long firstNanos;
    private long lastNanos;

    void addTime(long sentNanos) {
      firstNanos = empty || sentNanos - firstNanos < 0 ? sentNanos : firstNanos;
      lastNanos = empty || sentNanos - lastNanos > 0 ? sentNanos : lastNanos;
      empty = false;
    }

    boolean containsTime(long sentNanos) {
      return !empty && sentNanos - firstNanos >= 0 && sentNanos - lastNanos <= 0;
    }

    List<Long> listBounds() {
      return empty ? List.of() : List.of(firstNanos, lastNanos);
    }
  }

  /** An own {@code entry} at which {@code peer} has a snapshot with the unknown digest. */
  private record Incomparable(int peer, EntryDigest entry, ReplicaContext.Stopwatch sinceFirst) {}

  private static final class PeerStart {
    /** Its heartbeats that this replica has answered. */
    final SentRange receivedHeartbeats = new SentRange();

    /** This replica's heartbeats that it has answered. */
    final SentRange answeredHeartbeats = new SentRange();

    /** For each reopened lane, the first check whose reply validates it. */
    final Map<Lane, Long> requiredChecks = new EnumMap<>(Lane.class);

    boolean needsLogComparison;
  }

  private static final class Peer {
    final SequencedMap<Long, PeerStart> startsByBootId = new LinkedHashMap<>();
    final ReplicaContext.Stopwatch sinceCheck;

    /** The last entry that any start of the peer has sent as a leader. */
    @Nullable LogEntry lastSentEntry;

    Peer(ReplicaContext.Stopwatch sinceCheck) {
      this.sinceCheck = sinceCheck;
    }
  }

  private final ReplicaContext context;
  private final LocalState local;
  private final Metadata metadata;
  private final LogView log;
  private final Recovery recovery;
  private final PeerWatermarks peerWatermarks;
  private final LeaderContinuity continuity;
  private final Peer[] peers;

  private long checkNumber;

  /** A peer has the same own entry at this index. A fork is a suffix, so it can only be later. */
  private long matchedIndex;

  private @Nullable Incomparable incomparable;

  /** The highest index that this start may have acknowledged; the maximum once it has led. */
  private long acknowledgedIndex;

  /**
   * Whether this start has kept all its connections since it last took over, and so was not
   * reverted.
   */
  private boolean connectedSinceTakeover;

  public RevertDetector(
      ReplicaContext context,
      LocalState local,
      Metadata metadata,
      Recovery recovery,
      PeerWatermarks peerWatermarks) {
    this.context = context;
    this.local = local;
    this.metadata = metadata;
    this.recovery = recovery;
    this.peerWatermarks = peerWatermarks;
    log = local.log();
    continuity = new LeaderContinuity(context, local.terms());
    peers = new Peer[context.getReplicaCount()];
    Arrays.setAll(peers, _ -> new Peer(context.createStopwatch()));
  }

  /** Ignores the {@code lane} of the present start of {@code peer}, until it passes a check. */
  public void recordReopenedStream(int peer, Lane lane) {
    connectedSinceTakeover = false;
    continuity.recordNewConnection(peer);
    PeerStart start = findPresentStart(peer);
    if (start != null) {
      start.requiredChecks.put(lane, ++checkNumber);
      sendCheck(peer);
    }
  }

  /** A heartbeat's reply is always handled, because it can expose a revert of this replica. */
  public boolean admitMessage(int sender, long senderBootId, Message message) {
    if (incomparable != null
        && !(message instanceof Message.Heartbeat
            || message instanceof Message.HeartbeatReply
            || message instanceof Message.ContinuityCheck)) {
      return false;
    }
    PeerStart start = peers[sender].startsByBootId.get(senderBootId);
    if (start == null
        || start.requiredChecks.isEmpty()
        || message instanceof Message.HeartbeatReply
        || message instanceof Message.ContinuityCheck
        || !start.requiredChecks.containsKey(message.getLane())) {
      return message.getLane() != Lane.DATA || isConfirmed(sender);
    }
    if (peers[sender].sinceCheck.hasElapsed(CHECK_INTERVAL_NANOS)) {
      sendCheck(sender);
    }
    return false;
  }

  /** Returns false while this leader must not count anything from {@code peer}. */
  public boolean isConfirmed(int peer) {
    return continuity.isConfirmed(peer);
  }

  /**
   * Returns false, and starts the stop, if {@code heartbeat} shows that this leader was reverted.
   * That needs only the sender's disk, and a restarted peer's other messages follow a heartbeat.
   */
  public boolean admitHeartbeat(int sender, Message.Heartbeat heartbeat) {
    if (!recovery.getOwnEntries().isContradictedBy(sender, heartbeat)) {
      return true;
    }
    recovery.stopAsReverted(
        "%s has a later entry or commit index of term %d"
            .formatted(context.getReplicaId(sender), heartbeat.lastPosition().term()));
    return false;
  }

  /** Call this before the reply, which can verify the sender's disk. */
  public void recordHeartbeat(int sender, long senderBootId, Message.Heartbeat heartbeat) {
    SequencedMap<Long, PeerStart> starts = peers[sender].startsByBootId;
    PeerStart start = starts.get(senderBootId);
    if (start == null) {
      connectedSinceTakeover = false;
      start = new PeerStart();
      start.needsLogComparison = heartbeat.lastPosition().index() > heartbeat.commitIndex();
      starts.put(senderBootId, start);
      if (starts.size() > MAX_START_COUNT) {
        starts.pollFirstEntry();
      }
      continuity.recordNewConnection(sender);
      continuity.confirmCheckedPeers(this::hasPassedChecks);
    }
    start.receivedHeartbeats.addTime(heartbeat.sentNanos());
    if (start.needsLogComparison) {
      sendCheck(sender);
    }
  }

  /** Records the reply to a heartbeat of this start of the replica. */
  public void recordReply(int sender, Message.HeartbeatReply reply) {
    PeerStart start = findPresentStart(sender);
    if (start != null) {
      start.answeredHeartbeats.addTime(reply.sentNanos());
      continuity.recordReply(sender, reply.sentNanos());
    }
  }

  public void recordAppend(int sender, Message.Append append) {
    recovery.getOwnEntries().recordAcceptedAppend();
    acknowledgedIndex = Math.max(acknowledgedIndex, append.previous().index());
    if (!append.entries().isEmpty()) {
      peers[sender].lastSentEntry = append.entries().getLast();
      acknowledgedIndex = Math.max(acknowledgedIndex, append.entries().getLast().getLastIndex());
    }
  }

  /**
   * Handles a check from any epoch, since the heartbeat that reports a new one waits for the check.
   * Only the entries of this replica's epoch are compared.
   */
  public void handleCheck(int sender, long senderBootId, Message.ContinuityCheck check) {
    PeerEvidence evidence = check.evidence();
    PeerStart start = peers[sender].startsByBootId.get(senderBootId);
    List<EntryDigest> entries =
        recovery.getEpochGuard().admitsMessage(sender, check) ? evidence.entries() : List.of();
    // An unknown start may be fenced, so its entries only withhold the reply until its heartbeat.
    boolean refuted = start != null && compareEntries(sender, entries);
    boolean contradicted = entries.stream().anyMatch(this::contradictsOwnEntries);
    if (hasForgotten(evidence, start) || refuted) {
      recovery.stopAsReverted(
          context.getReplicaId(sender) + " has seen another state of this replica");
    } else if (!check.reply() && !contradicted) {
      // Without the reply, the sender ignores this replica's appends, and repeats its check.
      if (isConfirmed(sender)) {
        context.sendMessage(
            sender, new Message.ContinuityCheck(check.number(), true, collectEvidence(sender)));
      }
    } else if (start != null && !contradicted) {
      start.requiredChecks.values().removeIf(number -> number <= check.number());
      start.needsLogComparison = false;
      continuity.confirmCheckedPeers(this::hasPassedChecks);
    }
  }

  /** Returns whether one of the {@code entries} of {@code sender} proves a fork of this log. */
  private boolean compareEntries(int sender, List<EntryDigest> entries) {
    boolean refuted = false;
    for (EntryDigest entry : entries) {
      long index = entry.position().index();
      if (!contradictsOwnEntries(entry)) {
        if (entry.digest() != UNKNOWN_DIGEST && isOwnUncommittedEntry(entry.position())) {
          matchedIndex = Math.max(matchedIndex, index);
        }
      } else if (entry.digest() != UNKNOWN_DIGEST) {
        refuted = true;
      } else if (incomparable == null) {
        incomparable = new Incomparable(sender, entry, context.startStopwatch());
      } else if (index > incomparable.entry().position().index()) {
        incomparable = new Incomparable(sender, entry, incomparable.sinceFirst());
      }
    }
    advanceTime();
    return refuted;
  }

  /** Returns whether this replica must stay a learner, as a peer has yet to rule out a fork. */
  public boolean isAwaitingMatch() {
    return incomparable != null;
  }

  /**
   * Ends the wait for a match. A voter does not wait, as the peers' checks precede its promotion.
   *
   * <p>An unknown digest may hide a fork, but that of an earlier start. One that has acknowledged
   * none of the entries that it discards can rejoin without a new boot id.
   */
  public void advanceTime() {
    Incomparable pending = incomparable;
    if (pending == null || !contradictsOwnEntries(pending.entry())) {
      incomparable = null;
    } else if (recovery.isPromoted()
        || pending.sinceFirst().hasElapsed(Timeouts.CONNECT_TIMEOUT_NANOS)) {
      incomparable = null;
      String reason =
          "the snapshot of %s is of an earlier release, and no peer confirms this log's last entries"
              .formatted(context.getReplicaId(pending.peer()));
      if (acknowledgedIndex <= log.getCommitIndex()) {
        recovery.flagDiskAndDiscardOwnTail(reason);
      } else if (!recovery.isStopping()) {
        recovery.stopAsReverted(reason);
      }
    }
  }

  /**
   * Returns false if one of {@code entries} differs from the uncommitted entry with its term and
   * index. If this replica wrote that one, it starts its stop.
   */
  public boolean admitEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      long index = entry.getFirstIndex();
      if (index > log.getLastIndex()) {
        break;
      }
      if (index > log.getCommitIndex()
          && log.getTerm(index) == entry.getTerm()
          && !log.getEntry(index).equals(entry)) {
        if (local.metadata().hasOwnTail() && !recovery.isStopping()) {
          recovery.stopAsReverted(
              "a peer has another entry %d of term %d".formatted(index, entry.getTerm()));
        }
        return false;
      }
    }
    return true;
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    switch (payload) {
      case Payload.NoOp first -> recordTakeover(first.leader());
      case Payload.RejoinAll first -> recordTakeover(first.leader());
      default -> {}
    }
  }

  @Override
  public void onTruncated(long fromIndex) {
    matchedIndex = Math.min(matchedIndex, fromIndex - 1);
  }

  @Override
  public void onReset(LogPosition base) {
    matchedIndex = 0;
    metadata.setOwnTail(false);
  }

  /** Returns whether this replica may have written its last entries as a reverted leader. */
  public boolean mayHaveForkedLog() {
    return local.metadata().hasOwnTail() && !connectedSinceTakeover;
  }

  /** A reverted leader commits nothing, so its forked entries are in the log's last term. */
  public boolean mayHaveForkedIn(long term) {
    return mayHaveForkedLog() && term == log.getLastPosition().term();
  }

  /**
   * Call this before the transfer of the snapshot at {@code position}, whose install keeps a log
   * that has that position. Returns false, and starts the stop, if the position exposes a fork.
   */
  public boolean admitSnapshot(LogPosition position) {
    long index = position.index();
    if (!mayHaveForkedLog() || index <= log.getCommitIndex() || !log.contains(position)) {
      return true;
    }
    if (log.findEntryStart(index + 1) <= index) {
      recovery.stopAsReverted("a peer's snapshot ends inside this replica's entry " + index);
      return false;
    }
    metadata.setUncomparedIndex(index);
    return true;
  }

  /** Keeps the digest of the last entry of a snapshot that is about to be installed. */
  public void recordSnapshotDigest(EntryDigest digest) {
    metadata.addSnapshotDigest(digest, log.getCommitIndex());
  }

  private void recordTakeover(int leader) {
    metadata.setOwnTail(leader == context.getSelf());
    connectedSinceTakeover = true;
    if (leader == context.getSelf()) {
      acknowledgedIndex = Long.MAX_VALUE;
      // After a restart, only this index tells a successor that this replica is its predecessor.
      recovery.saveCommitIndex();
    }
  }

  private boolean hasPassedChecks(int peer) {
    PeerStart start = findPresentStart(peer);
    return start != null && start.requiredChecks.isEmpty();
  }

  private @Nullable PeerStart findPresentStart(int peer) {
    return peers[peer].startsByBootId.get(local.peers().getBootId(peer));
  }

  private void sendCheck(int peer) {
    peers[peer].sinceCheck.restart();
    context.sendMessage(
        peer, new Message.ContinuityCheck(checkNumber, false, collectEvidence(peer)));
  }

  private PeerEvidence collectEvidence(int peer) {
    List<EntryDigest> digests = new ArrayList<>();
    LogEntry sentEntry = peers[peer].lastSentEntry;
    if (sentEntry != null && sentEntry.getTerm() >= local.metadata().getEpoch().term()) {
      digests.add(
          EntryDigest.computeDigest(
              new LogPosition(sentEntry.getTerm(), sentEntry.getFirstIndex()), sentEntry));
    }
    Message.Heartbeat heartbeat = local.peers().getLastHeartbeat(peer);
    long index = heartbeat == null ? 0 : log.findLastPossibleMatch(heartbeat.lastPosition());
    EntryDigest sharedDigest = local.findEntryDigest(index);
    if (sharedDigest != null) {
      digests.add(sharedDigest);
    } else if (index > 0 && index == log.getBase().index() && index == log.getLastIndex()) {
      // This replica could vote for a longer log, and has no entry with which to compare that.
      digests.add(new EntryDigest(log.getBase(), UNKNOWN_DIGEST));
    }
    long bootId = local.peers().getBootId(peer);
    PeerStart start = findPresentStart(peer);
    return new PeerEvidence(
        bootId,
        peerWatermarks.getLatestMark(peer, bootId),
        start == null ? List.of() : start.answeredHeartbeats.listBounds(),
        digests);
  }

  /** {@code sender} is the start that has sent {@code evidence}. */
  private boolean hasForgotten(PeerEvidence evidence, @Nullable PeerStart sender) {
    return evidence.bootId() == context.getBootId()
        && (evidence.mark().isAfter(recovery.getMark())
            || !evidence.answeredSentNanos().stream()
                .allMatch(
                    nanos -> sender != null && sender.receivedHeartbeats.containsTime(nanos)));
  }

  private boolean isOwnUncommittedEntry(LogPosition position) {
    return local.metadata().hasOwnTail()
        && position.index() > log.getCommitIndex()
        && log.contains(position);
  }

  private boolean contradictsOwnEntries(EntryDigest entry) {
    LogPosition position = entry.position();
    if (!local.metadata().hasOwnTail() || position.index() <= log.getCommitIndex()) {
      return false;
    }
    if (entry.digest() == UNKNOWN_DIGEST) {
      return position.index() > matchedIndex
          && mayHaveForkedIn(position.term())
          && log.contains(position);
    }
    if (log.contains(position)) {
      return !EntryDigest.computeDigest(position, log.getEntry(position.index())).equals(entry);
    }
    // A leader has every entry of its term.
    return position.term() == local.terms().getTerm()
        && local.terms().getLeader() == context.getSelf();
  }
}
