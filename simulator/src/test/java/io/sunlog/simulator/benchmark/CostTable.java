package io.sunlog.simulator.benchmark;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Map;

/** The calling thread's mean CPU time and allocation for each kind of operation. */
final class CostTable {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  private static final class Cost {
    long operationCount;
    long cpuNanos;
    long allocatedBytes;
  }

  private final Map<String, Cost> costs = new LinkedHashMap<>();

  void measureCost(String name, int operationCount, Runnable action) {
    Cost cost = costs.computeIfAbsent(name, _ -> new Cost());
    cost.operationCount += operationCount;
    cost.allocatedBytes -= THREADS.getCurrentThreadAllocatedBytes();
    cost.cpuNanos -= THREADS.getCurrentThreadCpuTime();
    action.run();
    cost.cpuNanos += THREADS.getCurrentThreadCpuTime();
    cost.allocatedBytes += THREADS.getCurrentThreadAllocatedBytes();
  }

  void clearCosts() {
    costs.clear();
  }

  void printCosts() {
    costs.forEach(
        (name, cost) ->
            System.out.printf(
                "%s %d ns %d B; ",
                name,
                cost.cpuNanos / cost.operationCount,
                cost.allocatedBytes / cost.operationCount));
  }
}
