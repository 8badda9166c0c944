package io.sunlog.bench.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Until it is closed, makes the collector stay within a pre-touched initial heap if the live data
 * allows it. Page faults would delay the generator.
 */
final class HeapLimit implements AutoCloseable {
  private static final String SOFT_LIMIT_OPTION = "SoftMaxHeapSize";

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final String previousLimit = options.getVMOption(SOFT_LIMIT_OPTION).getValue();

  HeapLimit() {
    if (Boolean.parseBoolean(options.getVMOption("AlwaysPreTouch").getValue())) {
      options.setVMOption(SOFT_LIMIT_OPTION, options.getVMOption("InitialHeapSize").getValue());
    }
  }

  @Override
  public void close() {
    options.setVMOption(SOFT_LIMIT_OPTION, previousLimit);
  }
}
