package io.sunlog.core.state.context;

/**
 * Counts completed requests and sums their latencies. The protocol thread measures the latency of
 * an answer, but only its delivery shows whether the client gets it.
 */
final class CompletionCounter {
  private long completedCount;
  private long sampledCount;
  private long latencySumMicros;
  private double meanLatencyMicros;

  // These cover the answers since the last sample.
  private long answerCount;
  private long answerLatencySumMicros;

  void recordAnswers(int count, long latencyNanos) {
    answerCount += count;
    answerLatencySumMicros += count * (latencyNanos / 1000);
  }

  void recordCompletions(int count) {
    completedCount += count;
  }

  long getCompletedCount() {
    return completedCount;
  }

  /** Gives each completion since the last call the mean latency of the latest answers. */
  long sampleLatencySumMicros() {
    if (answerCount > 0) {
      meanLatencyMicros = (double) answerLatencySumMicros / answerCount;
      answerCount = 0;
      answerLatencySumMicros = 0;
    }
    latencySumMicros += Math.round((completedCount - sampledCount) * meanLatencyMicros);
    sampledCount = completedCount;
    return latencySumMicros;
  }
}
