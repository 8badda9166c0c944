package io.sunlog.core.tuning;

import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.host.ReplicaContext;
import io.sunlog.core.host.Timeouts;
import io.sunlog.core.log.Payload;
import io.sunlog.core.metrics.RequestLatencies;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.BitSet;

/** Measures one gateway's {@link GatewayLoad}. Demand is counted as it arrives. */
public final class LoadMeter {
  private static final long CLIENT_WINDOW = 1000 * Timeouts.MILLISECOND;

  /** The bitmap of a linear-counting estimator, which is good to some 200,000 clients. */
  private static final int CLIENT_BITMAP_BITS = 1 << 16;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceWindowStart;
  private final BitSet clientBitmap = new BitSet();
  private final RequestLatencies latencies = new RequestLatencies();
  private int activeClientCount;
  private long readCount;
  private long writeCount;
  private long answeredReadCount;
  private long readLatencySumMicros;
  private long answeredWriteCount;
  private long writeLatencySumMicros;
  private long quorumReadCount;
  private long conflictingReadCount;
  private long refusedCount;
  private long regionalReadCount;
  private long waitingRegionalReadCount;
  private long tokenReadCount;

  public LoadMeter(ReplicaContext context) {
    this.context = context;
    sinceWindowStart = context.startStopwatch();
  }

  public void recordArrival(Request request) {
    if (request instanceof Request.Read read) {
      readCount++;
      CallerTime callerTime = read.callerTime();
      tokenReadCount += callerTime != null && callerTime.isUsableBy(context.getBootId()) ? 1 : 0;
    } else if (request instanceof Request.Write(Payload.ClientCommand command)) {
      writeCount++;
      clientBitmap.set((int) command.clientId().randomBits() & (CLIENT_BITMAP_BITS - 1));
    }
  }

  public void recordAnswer(Request request, Outcome outcome, long latencyNanos) {
    if (outcome instanceof Outcome.Written) {
      latencies.recordWrite(latencyNanos);
      answeredWriteCount++;
      writeLatencySumMicros += latencyNanos / 1000;
    } else if (outcome instanceof Outcome.Answered answer && request instanceof Request.Read) {
      latencies.recordRead(answer.strategy(), latencyNanos);
      answeredReadCount++;
      readLatencySumMicros += latencyNanos / 1000;
    }
  }

  public void recordRefusal() {
    refusedCount++;
  }

  public void recordConflictTest(boolean conflicting) {
    quorumReadCount++;
    conflictingReadCount += conflicting ? 1 : 0;
  }

  public RequestLatencies.Sample sampleLatencies() {
    return latencies.takeSample();
  }

  public void recordRegionalRead(boolean waiting) {
    regionalReadCount++;
    waitingRegionalReadCount += waiting ? 1 : 0;
  }

  public GatewayLoad sampleLoad() {
    if (sinceWindowStart.restartIfElapsed(CLIENT_WINDOW)) {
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
        answeredReadCount,
        readLatencySumMicros,
        answeredWriteCount,
        writeLatencySumMicros,
        quorumReadCount,
        conflictingReadCount,
        refusedCount,
        regionalReadCount,
        waitingRegionalReadCount,
        tokenReadCount);
  }
}
