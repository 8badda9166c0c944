package io.sunlog.core.state;

import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskView;
import io.sunlog.core.state.durable.LogView;
import io.sunlog.core.state.durable.TermView;
import io.sunlog.core.state.peer.PeerView;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest elections with their causes, for operators. Only its winner describes an election, and
 * heartbeats spread the description, so all replicas list the same. Nothing is stored on disk.
 */
public final class ElectionHistory implements ElectionHistoryView {
  /** Heartbeats carry the history for this long after it has grown, or a peer has connected. */
  private static final long REPORT_PERIOD_NANOS = 1000 * Timeouts.MILLISECOND;

  private static final long MAX_AGE_ERROR_MILLIS = 500;

  private record Entry(Election election, long arrivalNanos) {}

  private final ReplicaContext context;
  private final LogView log;
  private final TermView terms;
  private final PeerView peers;
  private final LeaderLossObserver observer;
  private final ReplicaContext.Stopwatch sinceChange;
  private final NavigableMap<Long, Entry> entriesByTerm = new TreeMap<>();
  private final long[] bootIds;
  private int connectedPeers = ReplicaSets.EMPTY;

  ElectionHistory(
      ReplicaContext context, LogView log, DiskView disk, TermView terms, PeerView peers) {
    this.context = context;
    this.log = log;
    this.terms = terms;
    this.peers = peers;
    observer = new LeaderLossObserver(context, disk, terms, peers);
    sinceChange = context.createStopwatch();
    bootIds = new long[context.getReplicaCount()];
  }

  /** Takes a heartbeat that the peer table has recorded. */
  public void recordHeartbeat(int sender, Message.Heartbeat heartbeat) {
    heartbeat.telemetry().elections().forEach(this::addElection);
    if (bootIds[sender] != peers.getBootId(sender)) {
      bootIds[sender] = peers.getBootId(sender);
      sinceChange.restart();
    }
  }

  public void recordLinkEvent(int peer, LinkEvent event) {
    observer.recordLinkEvent(peer, event);
  }

  public void advanceTime(boolean handoffInProgress) {
    observer.advanceTime(handoffInProgress);
    int connected = peers.findPeers(peers::isConnected);
    if ((connected & ~connectedPeers) != ReplicaSets.EMPTY) {
      sinceChange.restart();
    }
    connectedPeers = connected;
  }

  /** Records that this replica has won the current term, before it appends {@code firstEntry}. */
  public void recordWin(Payload firstEntry) {
    LeaderLoss loss = findLatestLoss();
    if (firstEntry instanceof Payload.RejoinAll
        && log.hasClientEntries()
        && !log.hasOnlyRestoredState()) {
      loss = new LeaderLoss(loss.leader(), LeaderLoss.Cause.RECOVERY, loss.silenceMillis());
    }
    addElection(new Election(terms.getTerm(), context.getSelf(), loss, 0));
  }

  @Override
  public @Nullable LeaderLoss getLeaderLoss() {
    return observer.describeLoss();
  }

  @Override
  public List<Election> getElections() {
    return entriesByTerm.descendingMap().values().stream().map(this::updateAge).toList();
  }

  @Override
  public List<Election> getElectionsToReport() {
    return sinceChange.hasElapsed(REPORT_PERIOD_NANOS) ? List.of() : getElections();
  }

  /** A winner that has restarted, or was cut off, has not observed the last leader's end. */
  private LeaderLoss findLatestLoss() {
    LeaderLoss latest = observer.describeLossAtWin();
    for (int peer = 0; peer < context.getReplicaCount(); peer++) {
      Message.Heartbeat heartbeat = peers.getLastHeartbeat(peer);
      LeaderLoss loss = heartbeat == null ? null : heartbeat.telemetry().leaderLoss();
      if (loss != null && peers.isConnected(peer) && isClearlyLater(loss, latest)) {
        latest = loss;
      }
    }
    // The leader's own side of a partition sees it step down.
    return latest.cause() == LeaderLoss.Cause.LEADER_STEPPED_DOWN
            && countReports(latest.leader(), LeaderLoss.Cause.LEADER_UNREACHABLE)
                > countReports(latest.leader(), latest.cause())
        ? new LeaderLoss(
            latest.leader(), LeaderLoss.Cause.LEADER_UNREACHABLE, latest.silenceMillis())
        : latest;
  }

  private int countReports(int leader, LeaderLoss.Cause cause) {
    return peers.countConnectedPeers(
        heartbeat -> {
          LeaderLoss loss = heartbeat.telemetry().leaderLoss();
          return loss != null && loss.leader() == leader && loss.cause() == cause;
        });
  }

  /** The margin exceeds the age of a connected peer's heartbeat. */
  private static boolean isClearlyLater(LeaderLoss loss, LeaderLoss other) {
    return other.leader() == Membership.NO_REPLICA
        || other.silenceMillis() - loss.silenceMillis()
            > Timeouts.MAX_LEASE_NANOS / Timeouts.MILLISECOND;
  }

  private void addElection(Election election) {
    Entry entry = new Entry(election, context.getNowNanos());
    Entry known = entriesByTerm.putIfAbsent(election.term(), entry);
    if (known != null) {
      // A report omits the time for which it was queued, as during a pause of this replica.
      if (election.ageMillis() - updateAge(known).ageMillis() > MAX_AGE_ERROR_MILLIS) {
        entriesByTerm.put(election.term(), entry);
      }
      return;
    }
    if (entriesByTerm.size() > Telemetry.MAX_ELECTION_COUNT) {
      entriesByTerm.pollFirstEntry();
    }
    sinceChange.restart();
  }

  private Election updateAge(Entry entry) {
    Election election = entry.election();
    long elapsedMillis = (context.getNowNanos() - entry.arrivalNanos()) / Timeouts.MILLISECOND;
    return new Election(
        election.term(),
        election.winner(),
        election.loss(),
        Math.max(election.ageMillis(), election.ageMillis() + elapsedMillis));
  }
}
