package io.sunlog.core.state.durable;

import static io.sunlog.core.model.support.Invariants.checkInvariant;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.WitnessedCommit;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.model.support.WindowedMinimum;
import io.sunlog.core.state.context.LatencyHistogram;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Turns changes to the log and the metadata into writes, and tracks what is durable. */
public final class DiskWriter implements DiskView, LogListener {
  private static final int SYNC_SMOOTHING = 16;

  /** Exceeds what a pause of the process, which stops its writes too, adds to the capped clock. */
  private static final long MIN_RUNNING_STALL_NANOS = 300 * Timeouts.MILLISECOND;

  /** Includes two writes of an idle replica. */
  private static final long MIN_WRITE_PERIOD_NANOS = 2000 * Timeouts.MILLISECOND;

  /** A submitted write, and the state that it makes durable. */
  private static final class PendingWrite {
    final long sequence;
    final long submitNanos;
    final DurableWatermark mark;
    final @Nullable WitnessedCommit witnessedCommit;
    long lastIndex;

    PendingWrite(
        DiskRequest.Write write, long submitNanos, MetadataView metadata, LogPosition last) {
      this.sequence = write.sequence();
      this.submitNanos = submitNanos;
      this.mark = metadata.getMark(last);
      this.witnessedCommit = write.metadata() == null ? null : WitnessWriter.getCommit(metadata);
      this.lastIndex = last.index();
    }
  }

  private record Continuation(long sequence, Runnable action) {}

  private final ReplicaContext context;
  private final LogView log;
  private final Metadata metadata;
  private final ArrayDeque<PendingWrite> pendingWrites = new ArrayDeque<>();
  private final ArrayDeque<Continuation> continuations = new ArrayDeque<>();
  private final LatencyHistogram writeLatencies = new LatencyHistogram();
  private final WindowedMinimum minWriteNanos = new WindowedMinimum(MIN_WRITE_PERIOD_NANOS);
  private final FeedWriter feed;
  private final WitnessWriter witnessWriter;
  private final ReplicaContext.Stopwatch sinceCompletion;
  private final ReplicaContext.Stopwatch sinceSubmission;
  private final ReplicaContext.MinimumWait stallWait;
  private long submittedSequence;
  private long submittedIndex;
  private long truncateFrom = DiskRequest.Write.NO_TRUNCATION;
  private @Nullable LogPosition resetTo;
  private boolean hasProtocolEntry;
  private long durableIndex;
  private ReplicaContext.@Nullable Stopwatch sinceLoadStart;
  private DurableWatermark durableMark;
  private WitnessedCommit durableWitnessedCommit;
  private long syncNanos;

  public DiskWriter(ReplicaContext context, LogView log, Metadata metadata) {
    this.context = context;
    this.log = log;
    this.metadata = metadata;
    feed = new FeedWriter(context);
    witnessWriter = new WitnessWriter(context, metadata);
    sinceCompletion = context.createStopwatch();
    sinceSubmission = context.createStopwatch();
    stallWait = context.startMinimumWait(0);
    submittedIndex = log.getLastIndex();
    durableIndex = submittedIndex;
    durableMark = metadata.getMark(log.getLastPosition());
    durableWitnessedCommit = WitnessWriter.getCommit(metadata);
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public long getSubmittedIndex() {
    return submittedIndex;
  }

  @Override
  public LogPosition getDurablePosition() {
    LogPosition lastDurable = log.getPosition(durableIndex);
    LogPosition saved = witnessWriter.getSavedPosition();
    LogPosition logged = durableWitnessedCommit.position();
    LogPosition witnessed = saved.isAfter(logged) ? saved : logged;
    return lastDurable.isAfter(witnessed) ? lastDurable : witnessed;
  }

  @Override
  public DurableWatermark getDurableMark() {
    return durableMark;
  }

  @Override
  public boolean mayPersistCommit(LogPosition position) {
    return Math.max(position.term(), durableMark.term()) >= metadata.getTerm();
  }

  @Override
  public int getSyncMicros() {
    return Math.clamp(syncNanos / 1000, 0, Integer.MAX_VALUE);
  }

  @Override
  public long getMinWriteMicros() {
    return Math.max(0, minWriteNanos.getMinimum() / 1000);
  }

  public LatencyHistogram.Sample sampleWriteLatencies() {
    return writeLatencies.takeSample();
  }

  @Override
  public FeedWriter getFeed() {
    return feed;
  }

  @Override
  public boolean hasPendingWrites() {
    return !pendingWrites.isEmpty();
  }

  void startLoad() {
    sinceLoadStart = context.startStopwatch();
  }

  void finishLoad() {
    sinceLoadStart = null;
  }

  @Override
  public boolean isStalled() {
    PendingWrite oldest = pendingWrites.peekFirst();
    return feed.isStalled()
        || (sinceLoadStart != null && sinceLoadStart.hasElapsed(Timeouts.DISK_STALL_TIMEOUT_NANOS))
        || (oldest != null
            && context.getNowNanos() - oldest.submitNanos >= Timeouts.DISK_STALL_TIMEOUT_NANOS
            && sinceCompletion.hasElapsed(Timeouts.DISK_STALL_TIMEOUT_NANOS)
            && stallWait.hasEnded());
  }

  @Override
  public boolean isBacklogFull() {
    return log.getBytesAfter(durableIndex) >= context.getLimits().maxBacklogBytes();
  }

  @Override
  public void runWhenDurable(Runnable action) {
    if (hasUnsubmittedChanges()) {
      continuations.addLast(new Continuation(submittedSequence + 1, action));
    } else if (!pendingWrites.isEmpty()) {
      continuations.addLast(new Continuation(submittedSequence, action));
    } else {
      action.run();
    }
  }

  /**
   * Submits the changes since the last write as one write. If they are only new commands, they wait
   * until {@code intervalNanos} after that write.
   */
  public void flush(long intervalNanos) {
    if (!hasUnsubmittedChanges()
        || (!hasProtocolEntry
            && !hasUrgentChanges()
            && !sinceSubmission.hasElapsedOrRequestFlush(intervalNanos))) {
      return;
    }
    checkInvariant(
        log.getLastPosition().term() <= metadata.getTerm(),
        "a write has an entry of term %d, but the metadata's term is %d",
        log.getLastPosition().term(),
        metadata.getTerm());
    sinceSubmission.restart();
    if (pendingWrites.isEmpty()) {
      stallWait.restart(MIN_RUNNING_STALL_NANOS);
    }
    hasProtocolEntry = false;
    submittedSequence++;
    boolean periodic = metadata.hasOnlyPeriodicChanges() && !hasUnsubmittedLogChanges();
    DiskRequest.Write write =
        new DiskRequest.Write(
            submittedSequence,
            metadata.takeChanges(),
            resetTo,
            truncateFrom,
            log.getEntries(submittedIndex + 1, log.getLastIndex(), Long.MAX_VALUE),
            periodic);
    context.submitDiskRequest(write);
    submittedIndex = log.getLastIndex();
    resetTo = null;
    truncateFrom = DiskRequest.Write.NO_TRUNCATION;
    pendingWrites.addLast(
        new PendingWrite(write, context.getNowNanos(), metadata, log.getLastPosition()));
  }

  public void completeWrites(long sequence) {
    checkInvariant(
        sequence <= submittedSequence,
        "write %d is complete, but the last submitted one is %d",
        sequence,
        submittedSequence);
    sinceCompletion.restart();
    stallWait.restart(MIN_RUNNING_STALL_NANOS);
    while (!pendingWrites.isEmpty() && pendingWrites.getFirst().sequence <= sequence) {
      PendingWrite write = pendingWrites.removeFirst();
      checkInvariant(!durableMark.isAfter(write.mark), "the disk mark decreased");
      durableIndex = write.lastIndex;
      durableMark = write.mark;
      durableWitnessedCommit =
          Objects.requireNonNullElse(write.witnessedCommit, durableWitnessedCommit);
      writeLatencies.recordLatency(context.getNowNanos() - write.submitNanos);
      minWriteNanos.recordSample(context.getNowNanos() - write.submitNanos, context.getNowNanos());
      syncNanos += (context.getNowNanos() - write.submitNanos - syncNanos) / SYNC_SMOOTHING;
    }
    checkInvariant(
        durableIndex <= submittedIndex,
        "durable index %d passes submitted index %d",
        durableIndex,
        submittedIndex);
    while (!continuations.isEmpty() && continuations.getFirst().sequence() <= sequence) {
      continuations.removeFirst().action().run();
    }
  }

  /** Stores the witnessed commit position by itself, if the log's writes take too long. */
  public void saveWitnessedCommitIfDue() {
    witnessWriter.advanceTime(getDurablePosition(), durableWitnessedCommit.epochTerm());
  }

  public void completeWitnessedCommit(WitnessedCommit commit) {
    witnessWriter.completeSave(commit);
  }

  public void completeFeedWrites(long lastIndex) {
    feed.completeWrites(lastIndex);
  }

  @Override
  public void onProtocolEntryAppended(LogPosition position, Payload payload) {
    hasProtocolEntry = true;
  }

  @Override
  public void onTruncated(long fromIndex) {
    if (fromIndex <= submittedIndex) {
      truncateFrom = fromIndex;
      submittedIndex = fromIndex - 1;
      limitDurableIndex(submittedIndex);
    }
  }

  @Override
  public void onReset(LogPosition base) {
    resetTo = base;
    truncateFrom = DiskRequest.Write.NO_TRUNCATION;
    submittedIndex = base.index();
    // The snapshot is durable, so everything up to its position is.
    durableIndex = base.index();
    pendingWrites.forEach(write -> write.lastIndex = base.index());
  }

  /** Keeps writes of removed entries from counting for the entries that replace them. */
  private void limitDurableIndex(long index) {
    durableIndex = Math.min(durableIndex, index);
    pendingWrites.forEach(write -> write.lastIndex = Math.min(write.lastIndex, index));
  }

  private boolean hasUnsubmittedChanges() {
    return metadata.hasChanged() || hasUnsubmittedLogChanges();
  }

  private boolean hasUnsubmittedLogChanges() {
    return submittedIndex < log.getLastIndex()
        || resetTo != null
        || truncateFrom != DiskRequest.Write.NO_TRUNCATION;
  }

  private boolean hasUrgentChanges() {
    return metadata.hasChanged()
        || resetTo != null
        || truncateFrom != DiskRequest.Write.NO_TRUNCATION;
  }
}
