package io.sunlog.node;

import com.sun.management.OperatingSystemMXBean;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/** Measures {@link SunlogNode#submit} at the leader of three replicas in one process. */
public final class EmbeddedBenchmark {
  private static final Duration DURATION = Duration.ofSeconds(4);

  private EmbeddedBenchmark() {}

  /** {@code arguments[0]} is an empty directory. The first half of the output is the warm-up. */
  public static void main(String[] arguments) throws IOException {
    try (var cluster = new InProcessCluster(Path.of(arguments[0]), 3, Limits.DEFAULT)) {
      cluster.startAllNodes();
      int leader = cluster.waitForLeader();
      for (int inFlightCount : new int[] {1000, 1, 1000, 1}) {
        measureRequests(
            "writes",
            cluster.getNode(leader),
            inFlightCount,
            () -> cluster.createWrite(leader, CounterMachine.encodeValue(1)));
        measureRequests(
            "reads", cluster.getNode(leader), inFlightCount, () -> new Request.Read(new byte[0]));
      }
    }
  }

  private static void measureRequests(
      String name, SunlogNode node, int inFlightCount, Supplier<Request> requests) {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    Semaphore permits = new Semaphore(inFlightCount);
    LongAdder answerCount = new LongAdder();
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < DURATION.toNanos()) {
      permits.acquireUninterruptibly();
      node.submit(
          requests.get(),
          outcome -> {
            answerCount.add(
                outcome instanceof Outcome.Written || outcome instanceof Outcome.Answered ? 1 : 0);
            permits.release();
          });
    }
    permits.acquireUninterruptibly(inFlightCount);
    System.out.printf(
        "%s, %d in flight: %.0f a second, %.2f microseconds of CPU time each%n",
        name,
        inFlightCount,
        answerCount.sum() * 1e9 / (System.nanoTime() - startNanos),
        (system.getProcessCpuTime() - startCpuNanos) / 1e3 / answerCount.sum());
  }
}
