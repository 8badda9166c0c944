package io.sunlog.core.state.durable;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.legacy.LegacyMetadata;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OriginalLog;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.PeerEvidence.EntryDigest;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The durable state beside the log. {@link DiskWriter} saves it after any change.
 *
 * <p>It holds no vote, because a replica never votes in the term in which it started.
 */
public final class Metadata implements MetadataView {
  private static final byte FORMAT_VERSION = 3;
  private static final byte MIN_FORMAT_VERSION = 1;

  /** A recovery raises the term by at least this much, and any other election by 1 or 2. */
  public static final long MIN_RECOVERY_TERM_STEP = 1000;

  private static final int MARK_BYTES = 5 * Long.BYTES;

  /** Two for each of 16 terms. */
  private static final int MAX_TERM_BOUNDARIES = 32;

  /** Two for each of the last 4 terms that a peer is known to have reached. */
  private static final int TERM_BOUNDARIES_PER_PEER = 8;

  private final DurableWatermark[] peerWatermarks;

  /**
   * The first and last known committed entries of recent terms and of each peer's last terms,
   * ascending. These outlast a compaction.
   */
  private final List<LogPosition> termBoundaries = new ArrayList<>();

  /** Of the last entries of the installed snapshot, and of one whose install has started. */
  private final List<EntryDigest> snapshotDigests = new ArrayList<>();

  /** The epochs for which this disk has voted since it entered its own, the oldest first. */
  private final List<Long> votedEpochIds = new ArrayList<>();

  private long term;
  private long lastOrdinaryTerm;
  private Epoch epoch = Epoch.NONE;
  private long unanimousVoteTerm;
  private long commitIndex;
  private boolean flagged;
  private boolean copied;
  private boolean bootstrapConsumed;
  private boolean ownTail;
  private boolean stateFromPeer;
  private @Nullable OriginalLog originalLog;
  private LogPosition requiredPosition = LogPosition.ORIGIN;
  private LogPosition witnessedCommit = LogPosition.ORIGIN;
  private long diskCounter;
  private LogPosition rejoin = LogPosition.ORIGIN;
  private @Nullable DurableWatermark startMark;
  private long uncomparedIndex;
  private boolean changed;
  private boolean counterChanged;

  /** Decodes {@code stored}. A disk without metadata is empty, and so flagged. */
  public Metadata(byte @Nullable [] stored, int replicaCount) {
    peerWatermarks = new DurableWatermark[replicaCount];
    Arrays.fill(peerWatermarks, DurableWatermark.NONE);
    if (stored == null) {
      flagged = true;
      return;
    }
    try {
      decodeFields(ByteBuffer.wrap(stored), replicaCount);
    } catch (BufferUnderflowException e) {
      throw new IllegalStateException(
          "the metadata is truncated at " + stored.length + " bytes", e);
    }
  }

  /** Decodes {@code stored}, whatever the size of its cluster. */
  public static Metadata decodeMetadata(byte[] stored) {
    return new Metadata(stored, stored.length < 2 ? 0 : stored[1]);
  }

  private void decodeFields(ByteBuffer input, int replicaCount) {
    byte version = input.get();
    checkInvariant(
        version >= MIN_FORMAT_VERSION && version <= FORMAT_VERSION,
        "metadata has format version %d, not " + MIN_FORMAT_VERSION + " to %d",
        version,
        FORMAT_VERSION);
    byte storedCount = input.get();
    checkInvariant(
        storedCount == replicaCount,
        "the data directory belongs to a cluster of %d replicas, not %d",
        storedCount,
        replicaCount);
    if (version <= LegacyMetadata.MAX_FORMAT_VERSION) {
      copyLegacyFields(LegacyMetadata.decodeFields(input, version, replicaCount));
      return;
    }
    term = input.getLong();
    epoch = Epoch.readFrom(input);
    for (int remaining = input.get(); remaining > 0; remaining--) {
      votedEpochIds.add(input.getLong());
    }
    unanimousVoteTerm = input.getLong();
    commitIndex = input.getLong();
    flagged = input.get() != 0;
    rejoin = new LogPosition(input.getLong(), input.getLong());
    startMark = input.get() != 0 ? readMark(input) : null;
    Arrays.setAll(peerWatermarks, _ -> readMark(input));
    copied = input.get() != 0;
    requiredPosition = new LogPosition(input.getLong(), input.getLong());
    witnessedCommit = new LogPosition(input.getLong(), input.getLong());
    diskCounter = input.getLong();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      termBoundaries.add(new LogPosition(input.getLong(), input.getLong()));
    }
    bootstrapConsumed = input.get() != 0;
    ownTail = input.get() != 0;
    lastOrdinaryTerm = input.getLong();
    uncomparedIndex = input.getLong();
    for (int remaining = input.get(); remaining > 0; remaining--) {
      snapshotDigests.add(
          new EntryDigest(new LogPosition(input.getLong(), input.getLong()), input.getLong()));
    }
    stateFromPeer = input.hasRemaining() && input.get() != 0;
    originalLog = input.hasRemaining() ? new OriginalLog(input.getLong(), input.getLong()) : null;
  }

  private void copyLegacyFields(LegacyMetadata legacy) {
    term = legacy.term();
    epoch = legacy.getEpoch();
    unanimousVoteTerm = legacy.unanimousVoteTerm();
    commitIndex = legacy.commitIndex();
    flagged = legacy.flagged();
    rejoin = legacy.rejoin();
    startMark = legacy.startMark();
    Arrays.setAll(peerWatermarks, legacy.peerWatermarks()::get);
    copied = legacy.copied();
    requiredPosition = legacy.requiredPosition();
    termBoundaries.addAll(legacy.termBoundaries());
    bootstrapConsumed = legacy.clusterFormed() || !termBoundaries.isEmpty();
    ownTail = legacy.ownTail();
    lastOrdinaryTerm = legacy.lastOrdinaryTerm();
    uncomparedIndex = legacy.uncomparedIndex();
    snapshotDigests.addAll(legacy.snapshotDigests());
  }

  @Override
  public int getReplicaCount() {
    return peerWatermarks.length;
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long getLastOrdinaryTerm() {
    return lastOrdinaryTerm;
  }

  public void raiseTerm(long newTerm) {
    if (newTerm > term && newTerm - term < MIN_RECOVERY_TERM_STEP) {
      lastOrdinaryTerm = newTerm;
    }
    changed |= newTerm > term;
    term = Math.max(term, newTerm);
  }

  @Override
  public Epoch getEpoch() {
    return epoch;
  }

  public void enterEpoch(Epoch newEpoch) {
    // An anonymous epoch keeps its term and its history when it gets an id.
    if (newEpoch.term() != epoch.term()) {
      witnessedCommit = LogPosition.ORIGIN;
    }
    stateFromPeer |= epoch.isNone() && newEpoch.hasAnonymousOrigin();
    epoch = newEpoch;
    votedEpochIds.subList(0, votedEpochIds.indexOf(newEpoch.getDerivedId()) + 1).clear();
    changed = true;
  }

  @Override
  public boolean hasVotedForEpoch(long epochId) {
    return votedEpochIds.contains(epochId);
  }

  @Override
  public long getUnanimousVoteTerm() {
    return unanimousVoteTerm;
  }

  /** Once an election is won, each other candidate can have at most one more under way. */
  public void recordUnanimousVote(long epochId) {
    votedEpochIds.add(epochId);
    if (votedEpochIds.size() > peerWatermarks.length) {
      votedEpochIds.removeFirst();
    }
    unanimousVoteTerm = term;
    changed = true;
  }

  @Override
  public boolean isBootstrapConsumed() {
    return bootstrapConsumed;
  }

  public void consumeBootstrap() {
    changed |= !bootstrapConsumed;
    bootstrapConsumed = true;
  }

  @Override
  public boolean hasOwnTail() {
    return ownTail;
  }

  public void setOwnTail(boolean ownTail) {
    changed |= this.ownTail != ownTail;
    this.ownTail = ownTail;
  }

  /**
   * Returns whether this disk has entered an epoch of anonymous origin without data, or installed a
   * snapshot in it, and has not confirmed its state since.
   */
  public boolean isStateFromPeer() {
    return stateFromPeer;
  }

  public void setStateFromPeer(boolean stateFromPeer) {
    changed |= this.stateFromPeer != stateFromPeer;
    this.stateFromPeer = stateFromPeer;
  }

  /** Returns null unless the state of an epoch of anonymous origin awaits its confirmation. */
  public @Nullable OriginalLog getOriginalLog() {
    return originalLog;
  }

  public void setOriginalLog(@Nullable OriginalLog originalLog) {
    changed |= !Objects.equals(this.originalLog, originalLog);
    this.originalLog = originalLog;
  }

  @Override
  public long getUncomparedIndex() {
    return uncomparedIndex;
  }

  public void setUncomparedIndex(long index) {
    changed |= index > uncomparedIndex;
    uncomparedIndex = Math.max(uncomparedIndex, index);
  }

  @Override
  public @Nullable EntryDigest findSnapshotDigest(LogPosition position) {
    return snapshotDigests.stream()
        .filter(digest -> digest.position().equals(position))
        .findFirst()
        .orElse(null);
  }

  /** The install can fail, so the last digest through {@code committedIndex} is retained too. */
  public void addSnapshotDigest(EntryDigest digest, long committedIndex) {
    snapshotDigests.removeIf(earlier -> earlier.position().index() > committedIndex);
    if (snapshotDigests.size() > 1) {
      snapshotDigests.removeFirst();
    }
    snapshotDigests.add(digest);
    changed = true;
  }

  @Override
  public long getCommitIndex() {
    return commitIndex;
  }

  public void setCommitIndex(long index) {
    changed |= index != commitIndex;
    commitIndex = index;
  }

  @Override
  public long getLastCommittedTerm() {
    return termBoundaries.isEmpty() ? 0 : termBoundaries.getLast().term();
  }

  /** Adds a peer's {@code termEnd} if it is the last known position of an earlier term. */
  public void adoptTermEnd(LogPosition termEnd) {
    if (termEnd.term() < getLastCommittedTerm() && termEnd.isAfter(findTermEnd(termEnd.term()))) {
      termBoundaries.add(termBoundaries.indexOf(findTermStartAfter(termEnd.term())), termEnd);
      pruneTermBoundaries();
    }
  }

  public void addTermBoundary(LogPosition boundary) {
    termBoundaries.add(boundary);
    pruneTermBoundaries();
  }

  private void pruneTermBoundaries() {
    for (int slot = termBoundaries.size() - MAX_TERM_BOUNDARIES - 1; slot >= 0; slot--) {
      if (!isBoundaryNeededByPeer(slot)) {
        termBoundaries.remove(slot);
      }
    }
    // The encoding has one byte for their count.
    if (termBoundaries.size() > Byte.MAX_VALUE) {
      termBoundaries.removeFirst();
    }
    changed = true;
  }

  /** A peer that returns learns from the ends of its last terms which of its entries committed. */
  private boolean isBoundaryNeededByPeer(int slot) {
    long minTerm = termBoundaries.get(slot).term();
    long laterTerm = termBoundaries.get(slot + TERM_BOUNDARIES_PER_PEER).term();
    return Arrays.stream(peerWatermarks)
        .anyMatch(mark -> minTerm <= mark.term() && mark.term() < laterTerm);
  }

  @Override
  public LogPosition findTermStartAfter(long earlierTerm) {
    for (LogPosition start : termBoundaries) {
      if (start.term() > earlierTerm) {
        return start;
      }
    }
    return LogPosition.ORIGIN;
  }

  @Override
  public LogPosition findTermEnd(long maxTerm) {
    for (LogPosition boundary : termBoundaries.reversed()) {
      if (boundary.term() <= maxTerm) {
        return boundary;
      }
    }
    return LogPosition.ORIGIN;
  }

  @Override
  public boolean isRejoinRequired() {
    return flagged;
  }

  public void flagDisk() {
    flagged = true;
    changed = true;
  }

  @Override
  public boolean isCopied() {
    return copied;
  }

  public void recordCopy() {
    copied = true;
    changed = true;
  }

  @Override
  public LogPosition getRequiredPosition() {
    return requiredPosition;
  }

  public void raiseRequiredPosition(LogPosition position) {
    if (position.isAfter(requiredPosition)) {
      requiredPosition = position;
      changed = true;
    }
  }

  @Override
  public LogPosition getWitnessedCommit() {
    return witnessedCommit;
  }

  /** Keeps the later of the two positions. The next write makes it durable. */
  public void raiseWitnessedCommit(LogPosition position) {
    if (position.isAfter(witnessedCommit)) {
      witnessedCommit = position;
    }
  }

  /** Records that the durable log has every entry that a rollback can have lost. */
  public void recordCatchUp() {
    copied = false;
    requiredPosition = LogPosition.ORIGIN;
    changed = true;
  }

  @Override
  public @Nullable DurableWatermark getStartMark() {
    return startMark;
  }

  public void setStartMark(@Nullable DurableWatermark startMark) {
    this.startMark = startMark;
    changed = true;
  }

  public void recordRejoin(LogPosition position) {
    rejoin = position;
    flagged = false;
    changed = true;
  }

  @Override
  public DurableWatermark getMark(LogPosition last) {
    return new DurableWatermark(rejoin, term, last.term() == term ? last.index() : 0, diskCounter);
  }

  @Override
  public DurableWatermark getPeerWatermark(int peer) {
    return peerWatermarks[peer];
  }

  /** Keeps the later of the two marks. The next write makes it durable. */
  public void raisePeerWatermark(int peer, DurableWatermark mark) {
    if (mark.isAfter(peerWatermarks[peer])) {
      peerWatermarks[peer] = mark;
    }
  }

  @Override
  public long getDiskCounter() {
    return diskCounter;
  }

  /** A higher {@code counter} causes a write. */
  public void raiseDiskCounter(long counter) {
    counterChanged |= counter > diskCounter;
    diskCounter = Math.max(diskCounter, counter);
  }

  /** Raises what a rollback has lowered to its value in {@code lost}. The term is raised before. */
  public void restoreLostFields(MetadataView lost) {
    checkInvariant(
        term >= lost.getTerm(), "term %d is below the lost term %d", term, lost.getTerm());
    raiseRequiredPosition(lost.getRequiredPosition());
    raiseWitnessedCommit(lost.getWitnessedCommit());
    raiseDiskCounter(lost.getDiskCounter());
    for (int peer = 0; peer < peerWatermarks.length; peer++) {
      raisePeerWatermark(peer, lost.getPeerWatermark(peer));
    }
  }

  boolean hasChanged() {
    return changed || counterChanged;
  }

  /** Returns whether a write is due only for the disk counter. */
  boolean hasOnlyPeriodicChanges() {
    return counterChanged && !changed;
  }

  /** Returns the encoding if anything has changed since the last call, and null otherwise. */
  byte @Nullable [] takeChanges() {
    if (!hasChanged()) {
      return null;
    }
    changed = false;
    counterChanged = false;
    ByteBuffer output =
        ByteBuffer.allocate(
            MARK_BYTES
                * (2 * peerWatermarks.length
                    + termBoundaries.size()
                    + snapshotDigests.size()
                    + 17));
    output.put(FORMAT_VERSION).put((byte) peerWatermarks.length);
    output.putLong(term).put(epoch.toBytes()).put((byte) votedEpochIds.size());
    votedEpochIds.forEach(output::putLong);
    output.putLong(unanimousVoteTerm).putLong(commitIndex);
    output.put((byte) (flagged ? 1 : 0)).putLong(rejoin.term()).putLong(rejoin.index());
    output.put((byte) (startMark != null ? 1 : 0));
    if (startMark != null) {
      writeMark(startMark, output);
    }
    for (DurableWatermark mark : peerWatermarks) {
      writeMark(mark, output);
    }
    output.put((byte) (copied ? 1 : 0));
    output.putLong(requiredPosition.term()).putLong(requiredPosition.index());
    output.putLong(witnessedCommit.term()).putLong(witnessedCommit.index()).putLong(diskCounter);
    output.put((byte) termBoundaries.size());
    termBoundaries.forEach(boundary -> output.putLong(boundary.term()).putLong(boundary.index()));
    output.put((byte) (bootstrapConsumed ? 1 : 0));
    output.put((byte) (ownTail ? 1 : 0));
    output.putLong(lastOrdinaryTerm);
    output.putLong(uncomparedIndex);
    output.put((byte) snapshotDigests.size());
    for (EntryDigest entry : snapshotDigests) {
      output.putLong(entry.position().term()).putLong(entry.position().index());
      output.putLong(entry.digest());
    }
    // These fields are optional, and 0.1.0 ignores them.
    if (stateFromPeer || originalLog != null) {
      output.put((byte) (stateFromPeer ? 1 : 0));
    }
    if (originalLog != null) {
      output.putLong(originalLog.lastIndex()).putLong(originalLog.commitIndex());
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private static DurableWatermark readMark(ByteBuffer input) {
    return new DurableWatermark(
        new LogPosition(input.getLong(), input.getLong()),
        input.getLong(),
        input.getLong(),
        input.getLong());
  }

  private static void writeMark(DurableWatermark mark, ByteBuffer output) {
    output.putLong(mark.rejoin().term()).putLong(mark.rejoin().index());
    output.putLong(mark.term()).putLong(mark.index()).putLong(mark.counter());
  }
}
