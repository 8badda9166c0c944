package io.sunlog.core.state.durable;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.clock.InheritedGain;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.GrantTable;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WallClockOffset;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log as the protocol sees it, durable or not.
 *
 * <p>It knows the term of every entry from its base on. It holds in memory every entry that is
 * unapplied or not yet durable, and a bounded part of those before. Commits, truncations and
 * snapshots fall between entries, never inside a batch.
 */
public final class ReplicatedLog implements LogView {
  private static final long IDLE_TIME_INTERVAL_MILLIS = 250;

  /** Allows for an oscillator that is 0.1% fast, as NTP does not correct the capped clock. */
  private static final long NANOS_PER_LOG_MILLISECOND = Timeouts.MILLISECOND * 1001 / 1000;

  /** Exceeds an undiscarded gain, so that replicas cannot raise each other's log time in turns. */
  private static final long MIN_ADOPTED_MILLIS = 500;

  private record ConfigurationEntry(long index, QuorumConfiguration quorums) {}

  private final ReplicaContext context;
  private final List<LogListener> listeners = new ArrayList<>();

  /** The first entry of each term after {@link #base}. */
  private final List<LogPosition> termStarts = new ArrayList<>();

  /** The newest committed configuration, and every later one. */
  private final List<ConfigurationEntry> configurations = new ArrayList<>();

  private EntryCache cache;
  private @Nullable LogEntry lastEvictedEntry;
  private GrantTable grants;
  private LogPosition base;
  private long commitIndex;
  private long firstClientIndex;
  private boolean onlyRestoredState;

  /** The first and the last entry of the latest {@link DiskRequest.SaveDiscardedEntries}. */
  private List<LogPosition> savedEntryBounds = List.of();

  private final InheritedGain inheritedGain = new InheritedGain();

  // The log time is anchorMillis at the reading anchorNanos of the log clock.
  private long anchorMillis;
  private long anchorNanos;

  private long lastEntryMillis;

  /** The highest log time since the last entry received, or since this replica's election. */
  private long highestMillis;

  /** Whether the log time is a leader's, rather than that of an entry of unknown age. */
  private boolean logTimeSynchronized;

  /** The log time of the last entry, or of a later result of {@link #takeIdleLogTime}. */
  private long storedMillis;

  /** The latest log time that a leader is known to have had, with its last entry at that time. */
  private IdleLogTime leaderTime = new IdleLogTime(LogPosition.ORIGIN, 0);

  /** The offset after this replica's last entry as a leader. */
  private WallClockOffset wallClockOffset = WallClockOffset.UNKNOWN;

  public ReplicatedLog(ReplicaContext context, LogPrefix prefix, RecoveredState recovered) {
    this.context = context;
    restartAfter(prefix);
    base = recovered.logBase();
    lastEvictedEntry = recovered.snapshotEntry();
    for (LogPosition start : recovered.termStarts()) {
      if (start.index() <= prefix.position().index()) {
        termStarts.add(start);
      }
    }
    checkInvariant(contains(prefix.position()), "the recovered log does not continue the snapshot");
    for (LogEntry entry : recovered.entries()) {
      grants.discardIfForked(entry);
      appendReceived(entry);
    }
  }

  @Override
  public void addListener(LogListener listener) {
    listeners.add(listener);
  }

  @Override
  public LogPosition getBase() {
    return base;
  }

  @Override
  public long getLastIndex() {
    return cache.getLastIndex();
  }

  @Override
  public LogPosition getLastPosition() {
    return getPosition(getLastIndex());
  }

  @Override
  public long getCommitIndex() {
    return commitIndex;
  }

  @Override
  public LogPosition getPosition(long index) {
    return new LogPosition(getTerm(index), index);
  }

  @Override
  public long getTerm(long index) {
    checkInvariant(
        index >= base.index() && index <= getLastIndex(),
        "index %d is outside the log, which ends at %d",
        index,
        getLastIndex());
    for (int run = termStarts.size() - 1; run >= 0; run--) {
      if (termStarts.get(run).index() <= index) {
        return termStarts.get(run).term();
      }
    }
    return base.term();
  }

  @Override
  public boolean contains(LogPosition position) {
    return position.index() >= base.index()
        && position.index() <= getLastIndex()
        && getTerm(position.index()) == position.term();
  }

  @Override
  public long findLastPossibleMatch(LogPosition bound) {
    long index = Math.min(bound.index(), getLastIndex());
    for (LogPosition start : termStarts) {
      if (start.term() > bound.term()) {
        index = Math.min(index, start.index() - 1);
        break;
      }
    }
    return base.term() > bound.term() ? Math.min(index, base.index() - 1) : index;
  }

  @Override
  public long findProvenIndex(LogPosition committed) {
    long index = findLastPossibleMatch(committed);
    return index > commitIndex && getTerm(index) == committed.term() ? index : commitIndex;
  }

  @Override
  public long getFirstCachedIndex() {
    return cache.getFirstIndex();
  }

  @Override
  public @Nullable LogEntry getLastEvictedEntry() {
    return lastEvictedEntry;
  }

  @Override
  public LogEntry getEntry(long index) {
    return cache.getEntry(index);
  }

  @Override
  public long findEntryStart(long index) {
    return cache.findEntryStart(index);
  }

  @Override
  public List<LogEntry> getEntries(long fromIndex, long throughIndex, long maxBytes) {
    return cache.getEntries(fromIndex, throughIndex, maxBytes);
  }

  @Override
  public long getBytesAfter(long index) {
    return cache.getBytesAfter(index);
  }

  @Override
  public long estimateBytes(long indexCount) {
    long cachedCount = getLastIndex() - cache.getFirstIndex() + 1;
    return indexCount * (getBytesAfter(base.index()) / Math.max(1, cachedCount));
  }

  @Override
  public QuorumConfiguration getQuorums() {
    return configurations.getLast().quorums();
  }

  @Override
  public GrantTable getGrants() {
    return grants;
  }

  @Override
  public boolean isConfigurationCommitted() {
    return configurations.getLast().index() <= commitIndex;
  }

  @Override
  public boolean hasClientEntries() {
    return hasClientEntriesThrough(getLastIndex());
  }

  @Override
  public boolean hasOnlyRestoredState() {
    return onlyRestoredState;
  }

  @Override
  public boolean hasClientEntriesThrough(long index) {
    return firstClientIndex <= index;
  }

  @Override
  public long getLogTimeMillis() {
    highestMillis = Math.max(highestMillis, getCorrectedLogTimeMillis());
    return highestMillis;
  }

  @Override
  public long getCorrectedLogTimeMillis() {
    return computeLogTime(context.getLogClock().getNanos());
  }

  @Override
  public long getContinuationLogTimeMillis() {
    return Math.max(lastEntryMillis, getCorrectedLogTimeMillis());
  }

  @Override
  public long getConfirmedLogTimeMillis() {
    return computeLogTime(context.getLogClock().getConfirmedNanos());
  }

  /** Returns the confirmed log time every {@link #IDLE_TIME_INTERVAL_MILLIS} without an entry. */
  public @Nullable IdleLogTime takeIdleLogTime() {
    long confirmedMillis = getConfirmedLogTimeMillis();
    if (confirmedMillis - storedMillis < IDLE_TIME_INTERVAL_MILLIS) {
      return null;
    }
    storedMillis = confirmedMillis;
    return new IdleLogTime(getLastPosition(), confirmedMillis);
  }

  /**
   * Catches up with {@code peerMillis}, the log time of a peer with the same last entry. That entry
   * may have been old when this replica received or reloaded it. A negative time is unknown.
   */
  public void adoptLogTime(long peerMillis, boolean fromLeader) {
    if (peerMillis >= 0
        && (fromLeader || !logTimeSynchronized)
        && peerMillis - getCorrectedLogTimeMillis() >= MIN_ADOPTED_MILLIS) {
      setLogTime(peerMillis);
    }
    logTimeSynchronized |= fromLeader;
  }

  public void recordLeaderLogTime(long logTimeMillis) {
    inheritedGain.recordSample(logTimeMillis, context.getNowNanos());
  }

  /** Records a leader's {@code logTimeMillis}, if its {@code lastPosition} is this log's. */
  public void recordLeaderTimeAt(LogPosition lastPosition, long logTimeMillis) {
    if (lastPosition.equals(getLastPosition())
        && (!lastPosition.equals(leaderTime.lastPosition())
            || logTimeMillis > leaderTime.logTimeMillis())) {
      leaderTime = new IdleLogTime(lastPosition, logTimeMillis);
    }
  }

  /**
   * Returns the latest time of {@link #recordLeaderTimeAt} for the last entry, or null if no
   * replica with that entry would adopt it.
   */
  public @Nullable IdleLogTime findLeaderTime() {
    return leaderTime.lastPosition().equals(getLastPosition())
            && leaderTime.logTimeMillis() - lastEntryMillis >= MIN_ADOPTED_MILLIS
        ? leaderTime
        : null;
  }

  /** Stops a new leader's log time for as long as its predecessors' may have gained. */
  public void discardInheritedGain() {
    anchorMillis -=
        inheritedGain.takeGainMillis(getCorrectedLogTimeMillis(), context.getNowNanos());
  }

  /** Appends a new entry as the leader of {@code term}, and returns its index. */
  public long appendNew(long term, Payload payload) {
    if (term > getTerm(getLastIndex())) {
      // What this replica's clock has gained during a partition must not enter the log.
      highestMillis = lastEntryMillis;
      if (getCorrectedLogTimeMillis() < lastEntryMillis) {
        setLogTime(lastEntryMillis);
      }
    }
    return appendOwnEntry(LogEntry.create(getLastIndex() + 1, term, getLogTimeMillis(), payload));
  }

  /** Appends {@code batch}, which may be a lease holder's intent, and returns its last index. */
  public long appendBatch(long term, CommandBatch batch, @Nullable IntentId intent) {
    return appendOwnEntry(
        LogEntry.create(getLastIndex() + 1, term, getLogTimeMillis(), batch, intent));
  }

  /** Appends an entry that another replica, or an earlier start of this one, created. */
  public void appendReceived(LogEntry entry) {
    setLogTime(entry.getLogTimeMillis());
    appendEntry(entry);
  }

  public void truncateFrom(long fromIndex) {
    checkInvariant(
        fromIndex > commitIndex,
        "truncation from %d passes commit index %d",
        fromIndex,
        commitIndex);
    reportTruncation(fromIndex, saveClientEntries(fromIndex));
    cache.removeFrom(fromIndex);
    termStarts.removeIf(start -> start.index() >= fromIndex);
    grants.observeTruncation(getTerm(getLastIndex()));
    if (configurations.removeIf(entry -> entry.index() >= fromIndex)) {
      context.reportEvent(ProtocolEvent.QUORUM_CHANGE_TRUNCATED, "reverted to " + getQuorums());
    }
    if (firstClientIndex >= fromIndex) {
      firstClientIndex = Long.MAX_VALUE;
    }
    listeners.forEach(listener -> listener.onTruncated(fromIndex));
  }

  public void discardUncommittedEntries() {
    if (getLastIndex() > commitIndex) {
      truncateFrom(commitIndex + 1);
    }
  }

  /** Raises the commit index to {@code index}, if that is higher. */
  public void commitThrough(long index) {
    checkInvariant(
        index <= getLastIndex(), "commit index %d passes last index %d", index, getLastIndex());
    if (index <= commitIndex) {
      return;
    }
    cache.checkEntryStart(index + 1);
    commitIndex = index;
    while (configurations.size() > 1 && configurations.get(1).index() <= commitIndex) {
      configurations.removeFirst();
    }
  }

  /**
   * Saves the clients' entries that {@link #acceptSnapshot} would discard. A crash after the
   * install of the snapshot at {@code position} discards them too.
   */
  public void prepareForSnapshot(LogPosition position) {
    if (!contains(position)) {
      saveClientEntries(commitIndex + 1);
    }
  }

  /** Commits the entries of an installed snapshot, and discards the log if it lacks the last. */
  public void acceptSnapshot(LogPrefix prefix) {
    if (contains(prefix.position())) {
      commitPrefix(prefix);
      return;
    }
    checkInvariant(
        prefix.position().index() > commitIndex,
        "the snapshot at %d contradicts the log, which is committed to %d",
        prefix.position().index(),
        commitIndex);
    if (saveClientEntries(commitIndex + 1)) {
      reportTruncation(commitIndex + 1, true);
    }
    restartAfter(prefix);
    listeners.forEach(listener -> listener.onReset(prefix.position()));
  }

  /**
   * Forgets the entries up to {@code index}, which are durable and in a snapshot. The new base may
   * be inside a batch, where a divergent follower's log ends.
   */
  public void compactThrough(long index) {
    base = getPosition(index);
    termStarts.removeIf(start -> start.index() <= index);
    long firstKeptIndex = cache.findEntryStart(Math.max(index + 1, cache.getFirstIndex()));
    while (cache.getFirstIndex() < firstKeptIndex) {
      cache.removeFirst();
    }
  }

  /** Trims the cache, among the entries up to {@code index}, which are durable and applied. */
  public void evictThrough(long index) {
    // A recovery applies the uncommitted entries at other indexes.
    long maxBytes =
        getBytesAfter(Math.min(index, commitIndex)) + context.getLimits().logCacheBytes();
    while (getBytesAfter(cache.getFirstIndex() - 1) > maxBytes) {
      lastEvictedEntry = cache.getEntry(cache.getFirstIndex());
      cache.removeFirst();
    }
  }

  /**
   * Keeps the clients' entries from {@code fromIndex} outside the log, and returns whether there
   * are any. The commit index trails the commits, so one of them may have been acknowledged.
   */
  private boolean saveClientEntries(long fromIndex) {
    List<LogEntry> entries =
        getEntries(fromIndex, getLastIndex(), Long.MAX_VALUE).stream()
            .filter(LogEntry::isClientCommand)
            .toList();
    if (entries.isEmpty()) {
      return false;
    }
    List<LogPosition> bounds =
        List.of(entries.getFirst().getPosition(), entries.getLast().getPosition());
    if (!bounds.equals(savedEntryBounds)) {
      savedEntryBounds = bounds;
      context.submitDiskRequest(new DiskRequest.SaveDiscardedEntries(entries));
    }
    return true;
  }

  private void reportTruncation(long fromIndex, boolean entriesSaved) {
    context.reportEvent(
        ProtocolEvent.LOG_TRUNCATED,
        "removed the entries "
            + fromIndex
            + " to "
            + getLastIndex()
            + (entriesSaved ? "; a discarded-N file keeps the clients' writes among them" : ""));
  }

  /**
   * A reverted leader's entries can differ from those of {@code prefix} at equal positions, so the
   * quorums and grants of {@code prefix} replace theirs.
   */
  private void commitPrefix(LogPrefix prefix) {
    long index = prefix.position().index();
    if (index <= commitIndex) {
      return;
    }
    commitThrough(index);
    configurations.set(0, new ConfigurationEntry(index, prefix.quorums()));
    grants.replaceGrants(prefix.position().term(), prefix.grants());
    for (LogEntry entry : getEntries(index + 1, getLastIndex(), Long.MAX_VALUE)) {
      grants.discardIfForked(entry);
      grants.observeEntry(entry);
    }
  }

  private void restartAfter(LogPrefix prefix) {
    base = prefix.position();
    commitIndex = base.index();
    cache = new EntryCache(base.index());
    grants = new GrantTable(base.term(), prefix.grants());
    termStarts.clear();
    configurations.clear();
    configurations.add(new ConfigurationEntry(base.index(), prefix.quorums()));
    // Only a log with client entries is ever put into a snapshot.
    firstClientIndex = base.index() > 0 ? 0 : Long.MAX_VALUE;
    onlyRestoredState = base.index() > 0 && base.term() == 0;
    lastEntryMillis = prefix.logTimeMillis();
    storedMillis = lastEntryMillis;
    setLogTime(prefix.logTimeMillis());
  }

  private void setLogTime(long logTimeMillis) {
    anchorMillis = logTimeMillis;
    anchorNanos = context.getLogClock().getNanos();
    highestMillis = logTimeMillis;
    logTimeSynchronized = false;
  }

  private long computeLogTime(long clockNanos) {
    return anchorMillis + Math.floorDiv(clockNanos - anchorNanos, NANOS_PER_LOG_MILLISECOND);
  }

  private long appendOwnEntry(LogEntry entry) {
    LogEntry stamped = wallClockOffset.stampEntry(entry, context.getWallTimeMillis());
    wallClockOffset = wallClockOffset.advanceTo(stamped);
    logTimeSynchronized = true;
    appendEntry(stamped);
    return getLastIndex();
  }

  private void appendEntry(LogEntry entry) {
    long index = entry.getFirstIndex();
    long lastTerm = getTerm(getLastIndex());
    checkInvariant(index == getLastIndex() + 1, "entry %d follows entry %d", index, getLastIndex());
    checkInvariant(
        entry.getTerm() >= lastTerm, "term %d follows term %d", entry.getTerm(), lastTerm);
    if (entry.getTerm() > lastTerm) {
      termStarts.add(entry.getPosition());
    }
    cache.addEntry(entry);
    context.getLogClock().recordEntry();
    lastEntryMillis = entry.getLogTimeMillis();
    storedMillis = lastEntryMillis;
    grants.observeEntry(entry);
    if (entry.isClientCommand()) {
      firstClientIndex = Math.min(firstClientIndex, index);
      onlyRestoredState = false;
    }
    if (entry.hasCommands()) {
      return;
    }
    Payload payload = entry.decodePayload();
    if (payload instanceof Payload.Configuration(QuorumConfiguration quorums)) {
      configurations.add(new ConfigurationEntry(index, quorums));
    }
    listeners.forEach(listener -> listener.onProtocolEntryAppended(entry.getPosition(), payload));
  }
}
