package io.sunlog.core.state.context;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.BitSet;

/**
 * Measures one gateway's {@link GatewayLoad}. Any thread may call the synchronized methods, which
 * count demand as it arrives.
 */
public final class LoadMeter {
  private static final long CLIENT_WINDOW_NANOS = 1000 * Timeouts.MILLISECOND;

  /** The bitmap of a linear-counting estimator, which is good to some 200,000 clients. */
  private static final int CLIENT_BITMAP_BITS = 1 << 16;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceWindowStart;
  private final BitSet clientBitmap = new BitSet();
  private final RequestLatencies latencies = new RequestLatencies();
  private final CompletionCounter completedReads = new CompletionCounter();
  private final CompletionCounter completedWrites = new CompletionCounter();
  private int activeClientCount;
  private long readCount;
  private long writeCount;
  private long quorumReadCount;
  private long conflictingReadCount;
  private long refusedCount;
  private long failedCount;
  private long regionalReadCount;
  private long waitingRegionalReadCount;
  private long tokenReadCount;
  private boolean lastReadHadToken;

  public LoadMeter(ReplicaContext context) {
    this.context = context;
    sinceWindowStart = context.startStopwatch();
  }

  public synchronized void recordReads(int count, boolean hasToken) {
    readCount += count;
    tokenReadCount += hasToken ? count : 0;
    lastReadHadToken = hasToken;
  }

  public synchronized void recordWrites(CommandBatch commands) {
    writeCount += commands.getCommandCount();
    for (CommandCursor cursor = commands.openCursor(); cursor.moveToNext(); ) {
      clientBitmap.set((int) cursor.getRandomBits() & (CLIENT_BITMAP_BITS - 1));
    }
  }

  /** Counts refused requests as demand. Their tokens were not parsed, so those are estimated. */
  public synchronized void recordRefusals(int refusedReadCount, int refusedWriteCount) {
    recordReads(refusedReadCount, lastReadHadToken);
    writeCount += refusedWriteCount;
    refusedCount += refusedReadCount + refusedWriteCount;
    failedCount += refusedReadCount + refusedWriteCount;
  }

  /** Counts the outcomes that this gateway's own clients got for their reads and writes. */
  public synchronized void recordOutcomes(
      int completedReadCount, int completedWriteCount, int unknownCount) {
    completedReads.recordCompletions(completedReadCount);
    completedWrites.recordCompletions(completedWriteCount);
    failedCount += unknownCount;
  }

  public synchronized long getFailedCount() {
    return failedCount;
  }

  public synchronized long getRefusedCount() {
    return refusedCount;
  }

  public void recordAnsweredWrites(int count, long latencyNanos) {
    latencies.recordWrites(count, latencyNanos);
    completedWrites.recordAnswers(count, latencyNanos);
  }

  public void recordAnsweredReads(int count, ReadStrategy strategy, long latencyNanos) {
    latencies.recordReads(count, strategy, latencyNanos);
    completedReads.recordAnswers(count, latencyNanos);
  }

  public void recordConflictTests(int count, int conflictCount) {
    quorumReadCount += count;
    conflictingReadCount += conflictCount;
  }

  public RequestLatencies.Sample sampleLatencies() {
    return latencies.takeSample();
  }

  public void recordRegionalReads(int count, int conflictCount) {
    regionalReadCount += count;
    waitingRegionalReadCount += conflictCount;
  }

  public synchronized GatewayLoad sampleLoad() {
    if (sinceWindowStart.restartIfElapsed(CLIENT_WINDOW_NANOS)) {
      double clearShare =
          Math.max(CLIENT_BITMAP_BITS - clientBitmap.cardinality(), 1)
              / (double) CLIENT_BITMAP_BITS;
      activeClientCount = (int) Math.round(-CLIENT_BITMAP_BITS * StrictMath.log(clearShare));
      clientBitmap.clear();
    }
    return new GatewayLoad(
        context.getNowNanos(),
        readCount,
        writeCount,
        activeClientCount,
        completedReads.getCompletedCount(),
        completedReads.sampleLatencySumMicros(),
        completedWrites.getCompletedCount(),
        completedWrites.sampleLatencySumMicros(),
        quorumReadCount,
        conflictingReadCount,
        refusedCount,
        regionalReadCount,
        waitingRegionalReadCount,
        tokenReadCount);
  }
}
