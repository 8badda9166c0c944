package io.sunlog.core.gateway;

import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;

/**
 * The idle timers of one end's result transfers. Those with one peer share a link, so a transfer is
 * not idle while the chunks that may be queued before its own are arriving.
 */
final class ChunkTimers {
  /** The timer of one transfer. */
  final class Timer {
    private final int peer;
    private final ReplicaContext.Stopwatch sinceOwnChunk = context.startStopwatch();
    private final long startCount;

    private Timer(int peer) {
      this.peer = peer;
      startCount = chunkCounts[peer];
    }

    boolean hasExpired() {
      return sinceOwnChunk.hasElapsed(ResultChunkSender.IDLE_TIMEOUT_NANOS)
          && (sinceChunk[peer].hasElapsed(ResultChunkSender.IDLE_TIMEOUT_NANOS)
              || chunkCounts[peer] - startCount > ResultChunkSender.MAX_QUEUED_CHUNK_COUNT);
    }
  }

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch[] sinceChunk;
  private final long[] chunkCounts;

  ChunkTimers(ReplicaContext context) {
    this.context = context;
    chunkCounts = new long[context.getReplicaCount()];
    sinceChunk = new ReplicaContext.Stopwatch[chunkCounts.length];
    Arrays.setAll(sinceChunk, _ -> context.createStopwatch());
  }

  /** Records that a chunk of any transfer has crossed the link with {@code peer}. */
  void recordChunk(int peer) {
    sinceChunk[peer].restart();
    chunkCounts[peer]++;
  }

  Timer startTimer(int peer) {
    return new Timer(peer);
  }
}
