package io.sunlog.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.Arrays;

/**
 * Grows a pre-touched heap to the size that a rate needs, and until it is closed makes the
 * collector stay within that size if the live data allows it. Page faults would stall the clients.
 */
final class HeapLimit implements AutoCloseable {
  private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";

  /** An operation allocates about 2 kB, and a collection with a backlog takes up to 6 s. */
  private static final double BYTES_PER_RATE = 12_000;

  /**
   * The collector may start a cycle only at 95% of its soft limit. The rest of the touched heap
   * takes the allocations during that cycle. See journal/four-cores-at-the-limit.md.
   */
  private static final double SOFT_LIMIT_SHARE = 0.6;

  /** Leaves room for the array's header in a multiple of the collector's page size. */
  private static final int ARRAY_BYTES = (64 << 20) - 1024;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final String previousLimit = getOption(SOFT_LIMIT_OPTION);

  HeapLimit(double peakRate) {
    if (!Boolean.parseBoolean(getOption("AlwaysPreTouch"))) {
      return;
    }
    long initialBytes = Long.parseLong(getOption("InitialHeapSize"));
    long neededBytes =
        Math.min((long) (peakRate * BYTES_PER_RATE), Runtime.getRuntime().maxMemory() / 4 * 3);
    long touchedBytes = Math.max(initialBytes, neededBytes);
    options.setVMOption(SOFT_LIMIT_OPTION, Long.toString((long) (touchedBytes * SOFT_LIMIT_SHARE)));
    if (neededBytes > initialBytes) {
      byte[][] arrays = new byte[(int) (neededBytes / ARRAY_BYTES)][];
      Arrays.parallelSetAll(arrays, _ -> new byte[ARRAY_BYTES]);
      Arrays.fill(arrays, new byte[0]);
      System.gc();
    }
  }

  private String getOption(String name) {
    return options.getVMOption(name).getValue();
  }

  @Override
  public void close() {
    options.setVMOption(SOFT_LIMIT_OPTION, previousLimit);
  }
}
