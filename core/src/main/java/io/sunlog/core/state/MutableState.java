package io.sunlog.core.state;

import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.LogPrefix;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.DiskWriter;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.state.peer.PeerTable;
import io.sunlog.core.state.peer.SlowReplicas;
import org.jspecify.annotations.Nullable;

/**
 * The states behind {@link LocalState}. Only the replica holds this record, and passes each state
 * to its owners. {@code StateOwnershipTest} lists them.
 */
public record MutableState(
    ReplicatedLog log,
    Metadata metadata,
    DiskWriter disk,
    TermState terms,
    PeerTable peers,
    FailureDetector detector,
    SlowReplicas slowReplicas,
    Drain drain,
    ElectionHistory elections) {
  /**
   * Storage keeps a log that lacks its snapshot until a leader replaces it, and the snapshot may be
   * put back. So the saved commit index is reset only with that replacement.
   */
  private record CommitIndexReset(ReplicatedLog log, Metadata metadata) implements LogListener {
    @Override
    public void onProtocolEntryAppended(LogPosition position, Payload payload) {
      onReset(position);
    }

    @Override
    public void onReset(LogPosition position) {
      if (metadata.getCommitIndex() > log.getCommitIndex()) {
        metadata.setCommitIndex(0);
      }
    }
  }

  /** Builds the state from what storage recovered; {@code prefix} is that of its snapshot. */
  public static MutableState recover(
      ReplicaContext context, RecoveredState recovered, LogPrefix prefix) {
    ReplicatedLog log = new ReplicatedLog(context, prefix, recovered);
    Metadata metadata = new Metadata(recovered.metadata(), context.getReplicaCount());
    // A snapshot can become durable before the term of its last entry does.
    metadata.raiseTerm(log.getLastPosition().term());
    if (metadata.getCommitIndex() > log.getLastIndex() && recovered.damage() == null) {
      // Storage cannot detect the loss of its last write, which may have recorded earlier damage.
      metadata.flagDisk();
      metadata.setCommitIndex(findProvenCommitIndex(log, metadata));
    } else if (recovered.damage() != null && log.getLastIndex() == 0) {
      log.addListener(new CommitIndexReset(log, metadata));
    } else if (recovered.damage() != null) {
      metadata.setCommitIndex(findProvenCommitIndex(log, metadata));
    }
    // Applying starts now rather than after an election.
    log.commitThrough(Math.min(metadata.getCommitIndex(), log.getLastIndex()));
    commitRecordedPosition(log, recovered.commitPosition());
    if (recovered.witnessedCommit().epochTerm() == metadata.getEpoch().term()) {
      metadata.raiseWitnessedCommit(recovered.witnessedCommit().position());
    }
    DiskWriter disk = new DiskWriter(context, log, metadata);
    log.addListener(disk);
    PeerTable peers = new PeerTable(context);
    TermState terms = new TermState(context, metadata);
    return new MutableState(
        log,
        metadata,
        disk,
        terms,
        peers,
        new FailureDetector(context, terms, peers),
        new SlowReplicas(context, peers),
        new Drain(context),
        new ElectionHistory(context, log, disk, terms, peers));
  }

  /**
   * Keeps the entries through {@link Metadata#getUncomparedIndex} from being sent to peers, if the
   * snapshot at {@code snapshotIndex} replaces them. Storage deletes only whole segments.
   */
  public void dropUncomparedEntries(long snapshotIndex) {
    long index =
        Math.min(metadata.getUncomparedIndex(), Math.min(snapshotIndex, disk.getDurableIndex()));
    if (index > log.getBase().index()) {
      log.compactThrough(index);
    }
  }

  /**
   * Takes the digest of the snapshot's last entry, if damage or a power loss has removed that entry
   * from the log. Without one, the entry's writer would have to assume that its own copy is forked.
   */
  public void restoreSnapshotDigest(@Nullable EntryDigest digest) {
    if (digest != null && createViews().findEntryDigest(digest.position().index()) == null) {
      metadata.addSnapshotDigest(digest, log.getCommitIndex());
    }
  }

  public LocalState createViews() {
    return new LocalState(
        log, metadata, disk, terms, peers, detector, slowReplicas, drain, elections);
  }

  public ExecutionWriter createExecutionWriter(ReplicaContext context) {
    return new ExecutionWriter(context, log, disk);
  }

  /** The metadata's commit index can be a second older than {@code committed}. */
  private static void commitRecordedPosition(ReplicatedLog log, LogPosition committed) {
    long index = log.findProvenIndex(committed);
    // A log without client entries counts as empty, and a new first leader may replace it.
    if (log.hasClientEntriesThrough(index)) {
      log.commitThrough(index);
    }
  }

  /**
   * Returns how much of a damaged {@code log} is known to be committed, or 0. It may end in entries
   * that were replaced before the commit index was saved. The entries of one term form one
   * sequence, so those up to a committed position of their term are committed.
   */
  private static long findProvenCommitIndex(ReplicatedLog log, Metadata metadata) {
    long index = Math.min(metadata.getCommitIndex(), log.getLastIndex());
    while (index > log.getCommitIndex() && log.getTerm(index) != metadata.getLastCommittedTerm()) {
      long term = log.getTerm(index);
      LogPosition end = metadata.findTermEnd(term);
      if (end.term() == term && index <= end.index()) {
        break;
      }
      index = log.findLastPossibleMatch(end);
    }
    return index > log.getCommitIndex() && log.hasClientEntriesThrough(index) ? index : 0;
  }
}
