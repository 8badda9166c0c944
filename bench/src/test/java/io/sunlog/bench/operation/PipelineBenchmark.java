package io.sunlog.bench.operation;

import com.google.protobuf.ByteString;
import io.sunlog.api.WriteIdentity;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** Measures one session that keeps its whole window of log records in flight. */
public final class PipelineBenchmark {
  private static final Duration DURATION = Duration.ofSeconds(6);

  private PipelineBenchmark() {}

  /** {@code arguments} are gRPC addresses. The first half of the output is the warm-up. */
  public static void main(String[] arguments) {
    try (SunlogClient client = SunlogClient.connect(arguments)) {
      for (int recordBytes : new int[] {16, 1024, 16, 1024}) {
        measureAppends(client, recordBytes);
      }
    }
  }

  private static void measureAppends(SunlogClient client, int recordBytes) {
    ByteString data = ByteString.copyFrom(new byte[recordBytes]);
    Semaphore permits = new Semaphore(WriteIdentity.SESSION_WINDOW);
    LongAdder okCount = new LongAdder();
    long sentCount = 0;
    long startNanos = System.nanoTime();
    for (; System.nanoTime() - startNanos < DURATION.toNanos(); sentCount++) {
      permits.acquireUninterruptibly();
      var _ =
          client
              .getAsyncInventory()
              .appendRecord(data)
              .whenComplete(
                  (result, _) -> {
                    okCount.add(result instanceof Result.Ok ? 1 : 0);
                    permits.release();
                  });
    }
    permits.acquireUninterruptibly(WriteIdentity.SESSION_WINDOW);
    System.out.printf(
        "%d bytes: %.0f records a second, %d failed%n",
        recordBytes,
        okCount.sum() * 1e9 / (System.nanoTime() - startNanos),
        sentCount - okCount.sum());
  }
}
