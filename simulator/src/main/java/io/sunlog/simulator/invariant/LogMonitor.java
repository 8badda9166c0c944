package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Checks the invariants that span replicas: log matching, commits, results and elections. */
public final class LogMonitor {
  private static final long MIN_RANGE_DISTANCE = 1_000_000;

  /** An entry as its leader wrote it, and one entry for each of its indexes. */
  private record Expansion(LogEntry entry, List<LogEntry> indexes) {}

  private final Map<LogPosition, Expansion> expansions = new HashMap<>();

  private final Membership membership;
  private final Coverage coverage;
  private final Map<LogPosition, EntryNode> nodes = new HashMap<>();

  /** In order, from the origin. A recovery skips indexes. */
  private final List<EntryNode> committed = new ArrayList<>();

  private final List<AppliedEntry> applied = new ArrayList<>();
  private final NavigableMap<Long, Integer> winnersByTerm = new TreeMap<>();
  private final Map<Long, Integer> votersByTerm = new HashMap<>();
  private final Set<Long> wonEpochIds = new HashSet<>();
  private final RollbackAudit rollbacks;
  private final TermLeaseMonitor termLeases;
  private final ReadMonitor reads;
  private final GrantMonitor grants;
  private final Set<Long> discardedIndexes = new HashSet<>();
  private final NavigableSet<Long> usedIndexes = new TreeSet<>();
  private final Map<LogPosition, AppliedEntry> discardedRecords = new HashMap<>();
  private final Map<Long, LogPosition> formerPositionsByIndex = new HashMap<>();
  private final Map<Long, LogEntry> commandsByIndex = new HashMap<>();
  private EntryNode newest;
  private boolean recoveryLossAccepted;
  private boolean forkAccepted;

  /** The positions that a reverted machine has lost, and may write again. */
  private final Set<LogPosition> revertedPositions = new HashSet<>();

  /** {@code clocks} will have one element for each replica. */
  public LogMonitor(
      Membership membership, Coverage coverage, LongSupplier trueClock, List<MachineClock> clocks) {
    this.membership = membership;
    this.coverage = coverage;
    termLeases = new TermLeaseMonitor(membership, coverage, clocks);
    rollbacks = new RollbackAudit(this, trueClock);
    reads = new ReadMonitor(coverage, trueClock, this::getCommittedNode);
    grants =
        new GrantMonitor(
            coverage,
            new GrantWitnessMonitor(membership, coverage),
            trueClock,
            reads::listCommandScopes);
    newest = new EntryNode(membership.getInitialConfiguration());
    nodes.put(newest.position, newest);
    committed.add(newest);
  }

  /** Returns each entry that any replica has applied, from index 1. */
  public List<AppliedEntry> getAppliedEntries() {
    return Collections.unmodifiableList(applied);
  }

  public ReadMonitor getReads() {
    return reads;
  }

  public RollbackAudit getRollbacks() {
    return rollbacks;
  }

  public GrantMonitor getGrants() {
    return grants;
  }

  public long getCommitIndex() {
    return committed.getLast().getIndex();
  }

  /** Forgets that the entries after {@code index} were committed and applied. */
  public void discardCommitsAfter(long index) {
    committed.stream()
        .map(EntryNode::getIndex)
        .filter(other -> other > index)
        .forEach(discardedIndexes::add);
    committed.removeIf(node -> node.getIndex() > index);
    applied.stream()
        .filter(record -> record.entry().getIndex() > index)
        .forEach(record -> discardedRecords.put(record.entry().getPosition(), record));
    applied.removeIf(record -> record.entry().getIndex() > index);
    reads.resetState(applied);
  }

  void observeMove(LogPosition formerPosition, long index) {
    formerPositionsByIndex.put(index, formerPosition);
  }

  /** Returns the earlier execution of the entry that a recovery has moved to {@code index}. */
  public @Nullable AppliedEntry findFormerExecution(long index) {
    return discardedRecords.get(formerPositionsByIndex.get(index));
  }

  /** Lets each later recovery discard the commits that its winner lacks. */
  public void acceptRecoveryLoss() {
    recoveryLossAccepted = true;
  }

  boolean mayRecoveryLoseCommitAfter(EntryNode last) {
    return recoveryLossAccepted && !last.contains(committed.getLast());
  }

  /** Starts the committed log at the {@code position} of a restored snapshot. */
  public void observeRestore(LogPosition position) {
    newest = new EntryNode(committed.getFirst(), position);
    nodes.put(position, newest);
    committed.set(0, newest);
  }

  public boolean isDiscarded(long index) {
    return discardedIndexes.contains(index);
  }

  /**
   * Checks a commit whose results the execution thread delivers before any other output shows it.
   */
  public void observeUnpublishedCommit(ReplicaStatus status) {
    for (long term : winnersByTerm.headMap(status.term(), true).descendingKeySet()) {
      EntryNode node = nodes.get(new LogPosition(term, status.commitIndex()));
      if (node != null) {
        observeCommit(node, status.commitIndex(), status.quorums());
        return;
      }
    }
  }

  /** Checks an outcome that a client has received. */
  public void observeOutcome(Outcome outcome) {
    switch (outcome) {
      case Outcome.Written written when written.index() > getCommitIndex() ->
          throw new InvariantViolation(
              Kind.PREMATURE_COMMIT,
              "index %d is acknowledged, but the commit index is %d"
                  .formatted(written.index(), getCommitIndex()));
      case Outcome.Answered answered ->
          coverage.countState(
              switch (answered.strategy()) {
                case LEADER -> RareState.LEADER_READ;
                case QUORUM -> RareState.QUORUM_READ;
                case LEASE -> RareState.LEASE_READ;
                case REGIONAL -> RareState.REGIONAL_READ;
              });
      case Outcome.Unknown unknown when unknown.reason() == Outcome.Reason.OVERLOADED ->
          coverage.countState(RareState.REQUEST_OVERLOADED);
      default -> {}
    }
  }

  Membership getMembership() {
    return membership;
  }

  public TermLeaseMonitor getTermLeases() {
    return termLeases;
  }

  Coverage getCoverage() {
    return coverage;
  }

  EntryNode getNode(LogPosition position) {
    EntryNode node = nodes.get(position);
    if (node == null) {
      throw new InvariantViolation(Kind.LOG_MISMATCH, "no leader has written " + position);
    }
    return node;
  }

  /**
   * Lets a reverted leader write a position again. No peer may store that entry, and no replica may
   * apply it.
   */
  public void acceptForkAfterRevert() {
    forkAccepted = true;
  }

  /** {@code restored} is the last position of the reverted log. */
  void observeRevert(LogPosition restored) {
    if (forkAccepted) {
      nodes.keySet().stream()
          .filter(position -> position.term() == restored.term() && position.isAfter(restored))
          .forEach(revertedPositions::add);
    }
  }

  /**
   * Checks that {@code entries}, which a replica without a revert stores, include no forked one.
   */
  void requireOriginalEntries(List<LogEntry> entries) {
    if (revertedPositions.isEmpty()) {
      return;
    }
    for (LogEntry entry : entries) {
      for (LogEntry part : entry.expandCommands()) {
        if (!Objects.equals(part, getNode(part.getPosition()).entry)) {
          throw new InvariantViolation(Kind.LOG_MISMATCH, "a peer stores the forked entry " + part);
        }
      }
    }
  }

  boolean isKnown(LogPosition position) {
    return nodes.containsKey(position);
  }

  boolean isCommitted(EntryNode node) {
    return node.getIndex() <= getCommitIndex()
        && getCommittedNode(node.getIndex()).position.equals(node.position);
  }

  /** Checks that {@code entries} may follow {@code previous}, and returns the last one's node. */
  EntryNode observeEntries(EntryNode previous, List<LogEntry> entries) {
    EntryNode parent = previous;
    for (LogEntry entry : entries) {
      Expansion first =
          expansions.computeIfAbsent(
              new LogPosition(entry.getTerm(), entry.getFirstIndex()), _ -> expandEntry(entry));
      parent =
          observeIndexes(
              parent, entry.equals(first.entry()) ? first.indexes() : entry.expandCommands());
      if (!entry.equals(first.entry())
          && !revertedPositions.contains(new LogPosition(entry.getTerm(), entry.getFirstIndex()))) {
        throw new InvariantViolation(
            Kind.LOG_MISMATCH, "entry %s differs from entry %s".formatted(entry, first.entry()));
      }
    }
    return parent;
  }

  private Expansion expandEntry(LogEntry entry) {
    CommandBatch batch = entry.getBatch();
    if (batch != null && entry.getIndexCount() > 1) {
      coverage.countState(
          entry.getIntent() == null ? RareState.BATCH_APPENDED : RareState.BATCH_INTENT_APPENDED);
    }
    if (batch != null && batch.isPartial()) {
      coverage.countState(RareState.BATCH_SPLIT);
    }
    return new Expansion(entry, entry.expandCommands());
  }

  private EntryNode observeIndexes(EntryNode previous, List<LogEntry> entries) {
    EntryNode parent = previous;
    for (LogEntry entry : entries) {
      EntryNode node = nodes.get(entry.getPosition());
      if (node == null) {
        requireUnusedIndex(parent, entry);
        node = addNode(parent, entry);
      } else if ((!Objects.equals(entry, node.entry)
              && !revertedPositions.contains(entry.getPosition()))
          || !node.getParent().position.equals(parent.position)) {
        throw new InvariantViolation(
            Kind.LOG_MISMATCH,
            "entry %s after %s differs from entry %s after %s"
                .formatted(entry, parent.position, node.entry, node.getParent().position));
      }
      parent = node;
    }
    return parent;
  }

  /** An id names one write only if no two leaders append commands at one index. */
  private void requireUnusedIndex(EntryNode parent, LogEntry entry) {
    if (!entry.hasCommands()) {
      return;
    }
    LogEntry earlier = commandsByIndex.put(entry.getIndex(), entry);
    if (earlier != null) {
      throw new InvariantViolation(
          Kind.INDEX_REISSUED,
          "command %s after %s has the index of %s".formatted(entry, parent.position, earlier));
    }
  }

  /** Checks that the log {@code last} may be committed through {@code index}. */
  void observeCommit(EntryNode last, long index, QuorumConfiguration leaderQuorums) {
    if (index <= getCommitIndex()) {
      return;
    }
    EntryNode node = last.findAncestor(index);
    // A commit can become visible after the leader has appended a larger quorum.
    int requiredCount =
        Math.max(
            membership.getMinReplicationQuorum(),
            Math.min(leaderQuorums.replicationQuorum(), node.quorums.replicationQuorum()));
    int durableCount =
        node.getIndex() == index ? ReplicaSets.countMembers(node.durableReplicas) : 0;
    if (durableCount < requiredCount) {
      throw new InvariantViolation(
          Kind.PREMATURE_COMMIT,
          "index %d is committed with fsyncs on %d voters, not %d"
              .formatted(index, durableCount, requiredCount));
    }
    requireAncestor(node, committed.getLast());
    commitThrough(node);
  }

  private void commitThrough(EntryNode node) {
    List<EntryNode> path = new ArrayList<>();
    for (EntryNode step = node; step.getIndex() > getCommitIndex(); step = step.getParent()) {
      step.commitTerm = node.position.term();
      step.commitNanos = rollbacks.getNowNanos();
      path.add(step);
    }
    committed.addAll(path.reversed());
    rollbacks.recordCommit(node.position.term());
  }

  /** Commits the log {@code last} of a recovery's winner, which needs no further fsync. */
  void observeRecovery(EntryNode last) {
    if (mayRecoveryLoseCommitAfter(last)) {
      if (!isCommitted(last)) {
        throw new InvariantViolation(
            Kind.INDEX_REISSUED,
            "a recovery keeps the log that ends at %s, which contradicts the committed %s"
                .formatted(last.position, committed.getLast().position));
      }
      discardCommitsAfter(last.getIndex());
      coverage.countState(RareState.RECOVERY_LOST_COMMITS);
    }
    requireAncestor(last, committed.getLast());
    commitThrough(last);
  }

  private EntryNode getCommittedNode(long index) {
    return committed.get(findOffset(index));
  }

  /** Returns the offset in {@link #committed} of the last entry up to {@code index}. */
  private int findOffset(long index) {
    int offset = (int) Math.min(index, committed.size() - 1L);
    while (offset > 0 && committed.get(offset).getIndex() > index) {
      offset--;
    }
    return offset;
  }

  void observeApplied(AppliedEntry record) {
    int index = findOffset(record.entry().getIndex());
    if (index > applied.size() + 1 || !matchesLoggedEntry(record, committed.get(index).entry)) {
      throw InvariantViolation.createDivergence(
          Kind.LOST_COMMITTED_ENTRY,
          new Divergence.ForkedLog(getNode(record.entry().getPosition()), committed.get(index)),
          "entry %s is applied, but %s is committed"
              .formatted(record.entry(), committed.get(index).entry));
    }
    if (index > applied.size()) {
      applied.add(record);
      reads.applyEntry(record);
      countDisposition(record);
      return;
    }
    AppliedEntry first = applied.get(index - 1);
    if (first.disposition() != record.disposition()
        || first.entry().getWallTimeMillis() != record.entry().getWallTimeMillis()
        || !Arrays.equals(first.result(), record.result())) {
      throw new InvariantViolation(
          Kind.APPLY_MISMATCH,
          "entry %s gave %s %s at wall time %d, and now %s %s at %d"
              .formatted(
                  record.entry(),
                  first.disposition(),
                  Arrays.toString(first.result()),
                  first.entry().getWallTimeMillis(),
                  record.disposition(),
                  Arrays.toString(record.result()),
                  record.entry().getWallTimeMillis()));
    }
  }

  /** Applying adds a wall time to an entry that has none. */
  private static boolean matchesLoggedEntry(AppliedEntry record, @Nullable LogEntry logged) {
    return logged != null
        && (record.entry().equals(logged)
            || record.entry().withWallTime(LogEntry.NO_WALL_TIME).equals(logged));
  }

  void observeElectionStart() {
    if (newest.decodePayload() instanceof Payload.Handoff) {
      coverage.countState(RareState.HANDOFF_RACED_BY_ELECTION);
    }
    if (!newest.quorums.equals(committed.getLast().quorums)) {
      coverage.countState(RareState.QUORUM_CHANGE_RACED_BY_ELECTION);
    }
  }

  /** Returns the set of replicas that elected the first leader of {@code term}. */
  int getVoters(long term) {
    return votersByTerm.getOrDefault(term, ReplicaSets.EMPTY);
  }

  /** {@code epochId} is null unless all replicas had to vote. */
  void observeElectionWinner(long term, int winner, int voters, @Nullable Long epochId) {
    if (epochId != null && wonEpochIds.add(epochId) && recoveryLossAccepted) {
      // No surviving disk may know the terms of an earlier recovery.
      winnersByTerm.tailMap(term, true).clear();
      votersByTerm.keySet().removeIf(other -> other >= term);
    }
    votersByTerm.putIfAbsent(term, voters);
    Integer earlier = winnersByTerm.put(term, winner);
    if (earlier != null) {
      throw InvariantViolation.createDivergence(
          Kind.SECOND_LEADER,
          new Divergence.SecondLeader(term, getVoters(term), voters),
          "%s and %s have both won term %d"
              .formatted(membership.getId(earlier), membership.getId(winner), term));
    }
  }

  private EntryNode addNode(EntryNode parent, LogEntry entry) {
    if (entry.getPreviousIndex() != parent.getIndex() || entry.getTerm() < parent.position.term()) {
      throw new InvariantViolation(
          Kind.LOG_MISMATCH, "entry " + entry + " follows " + parent.position);
    }
    long index = entry.getIndex();
    if (entry.getPreviousIndex() != index - 1
        && !usedIndexes.subSet(index - MIN_RANGE_DISTANCE, index + MIN_RANGE_DISTANCE).isEmpty()) {
      throw new InvariantViolation(
          Kind.INDEX_REISSUED, "entry %s starts a range near an earlier index".formatted(entry));
    }
    usedIndexes.add(index);
    QuorumConfiguration quorums = parent.quorums;
    if (!entry.isClientCommand()
        && entry.decodePayload() instanceof Payload.Configuration(QuorumConfiguration next)) {
      checkQuorumChange(quorums, next);
      quorums = next;
    }
    EntryNode node = new EntryNode(parent, entry, quorums);
    if (entry.getTerm() > parent.position.term()) {
      // A leader can be overtaken before it appends, so later terms' commits do not bind it.
      int offset = committed.size() - 1;
      while (committed.get(offset).commitTerm >= entry.getTerm()) {
        offset--;
      }
      requireAncestor(node, committed.get(offset));
    }
    grants.observeNewEntry(entry);
    nodes.put(node.position, node);
    if (node.position.isAfter(newest.position)) {
      newest = node;
    }
    return node;
  }

  private void checkQuorumChange(QuorumConfiguration present, QuorumConfiguration next) {
    int count = membership.getReplicaCount();
    if (present.replicationQuorum() + next.readQuorum() <= count
        || next.replicationQuorum() + present.readQuorum() <= count
        || next.replicationQuorum() + next.readQuorum() <= count
        || next.replicationQuorum() < membership.getMinReplicationQuorum()
        || next.replicationQuorum() > membership.getMaxReplicationQuorum()) {
      throw new InvariantViolation(
          Kind.UNSAFE_QUORUM_CHANGE,
          next + " follows " + present + " among " + count + " replicas");
    }
  }

  private static void requireAncestor(EntryNode log, EntryNode committedEntry) {
    if (!log.contains(committedEntry)) {

      throw InvariantViolation.createDivergence(
          Kind.LOST_COMMITTED_ENTRY,
          new Divergence.ForkedLog(log, committedEntry),
          "the leader's log that ends at %s lacks the committed %s"
              .formatted(log.position, committedEntry.position));
    }
  }

  private void countDisposition(AppliedEntry record) {
    switch (record.disposition()) {
      case DUPLICATE -> coverage.countState(RareState.DUPLICATE_SUPPRESSED);
      case SEQUENCE_REUSED -> coverage.countState(RareState.SEQUENCE_REUSED);
      case SESSION_EXPIRED -> coverage.countState(RareState.SESSION_EXPIRED);
      case EXECUTED, PROTOCOL -> {
        if (record.disposition() == AppliedEntry.Disposition.EXECUTED
            && !record.entry().isClientCommand()) {
          coverage.countState(RareState.HOLD_EXPIRED);
        }
      }
    }
  }
}
