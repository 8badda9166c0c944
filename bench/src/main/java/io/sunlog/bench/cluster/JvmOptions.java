package io.sunlog.bench.cluster;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Sizes the JVMs of a cluster to the machine. journal/delay-relay.md has the measurements.
 *
 * @param hugePages whether the kernel offers transparent huge pages
 */
record JvmOptions(int coreCount, long memoryMib, boolean hugePages) {
  private static final long MAX_HEAP_MIB = 1536;
  private static final long MIN_HEAP_MIB = 128;

  /** Without this reserve above its usual heap, ZGC collects continuously at a high rate. */
  private static final long MAX_ZGC_HEAP_MIB = 5120;

  /** Netty's epoll, protobuf and Agrona fail or print warnings without these. */
  static final List<String> REQUIRED_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "--sun-misc-unsafe-memory-access=allow",
          "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "-Dio.netty.leakDetection.level=disabled");

  static JvmOptions detectMachine() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    boolean hugePages =
        ProcessIdentity.readProcFile(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
            .filter(mode -> !mode.contains("[never]"))
            .isPresent();
    return new JvmOptions(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20, hugePages);
  }

  /** {@code preTouch} trades seconds of start-up time for a heap that causes no page faults. */
  List<String> getReplicaOptions(int replicaCount, boolean preTouch) {
    // All heaps together take at most 40% of the memory.
    long availableMib = memoryMib * 2 / 5 / replicaCount;
    long heapMib = Math.clamp(availableMib, MIN_HEAP_MIB, MAX_HEAP_MIB);
    List<String> options = new ArrayList<>();
    options.add("-XX:ActiveProcessorCount=" + Math.min(coreCount, 4));
    if (heapMib == MAX_HEAP_MIB && coreCount >= replicaCount && coreCount >= 8) {
      options.addAll(List.of("-XX:+UseZGC", "-XX:-ZProactive", "-XX:-ZUncommit"));
      options.add("-Xmx" + Math.min(availableMib, MAX_ZGC_HEAP_MIB) + "m");
      // A sunlog replica adjusts this itself. Other targets would grow into untouched memory.
      options.add("-XX:SoftMaxHeapSize=" + heapMib * 7 / 8 + "m");
      // Without uncommon traps, a branch's first use causes no recompilation.
      options.addAll(List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0"));
      // Code that runs once for each batch would otherwise stay unoptimized for minutes.
      options.addAll(
          List.of(
              "-XX:Tier4InvocationThreshold=1000",
              "-XX:Tier4MinInvocationThreshold=200",
              "-XX:Tier4CompileThreshold=3000"));
      options.add("-XX:+UseCompactObjectHeaders");
      options.addAll(
          preTouch ? List.of("-Xms" + heapMib + "m", "-XX:+AlwaysPreTouch") : List.of("-Xms32m"));
      if (hugePages) {
        // The compiled code gets them, even where the JVM warns that the heap does not.
        options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=error"));
      }
    } else {
      options.addAll(List.of("-XX:+UseSerialGC", "-Xmn48m", "-Xms" + MIN_HEAP_MIB + "m"));
      options.add("-Xmx" + heapMib + "m");
      if (coreCount < 4) {
        // One optimizing compiler for each replica would take these cores for minutes.
        options.add("-XX:TieredStopAtLevel=1");
      }
    }
    return options;
  }

  /** The relay runs one event loop for each processor that it sees. */
  List<String> getRelayOptions() {
    List<String> options = new ArrayList<>();
    options.add("-XX:ActiveProcessorCount=" + Math.clamp(coreCount / 4, 1, 6));
    options.add("-XX:MaxDirectMemorySize=" + Math.max(memoryMib / 8, 256) + "m");
    options.addAll(List.of("-XX:+UseZGC", "-Xmx256m"));
    if (coreCount >= 8) {
      options.addAll(List.of("-Xms256m", "-XX:+AlwaysPreTouch"));
    }
    return options;
  }
}
