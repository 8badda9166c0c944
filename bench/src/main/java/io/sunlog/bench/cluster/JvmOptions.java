package io.sunlog.bench.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Sizes the JVMs of a cluster to the machine. journal/delay-relay.md has the measurements.
 *
 * @param hugePages whether the kernel offers transparent huge pages
 */
record JvmOptions(int coreCount, long memoryMib, boolean hugePages) {
  private static final long HEAP_MIB = 1536;
  private static final long MIN_HEAP_MIB = 128;

  /** Without this reserve above its usual heap, ZGC collects continuously at a high rate. */
  private static final long MAX_ZGC_HEAP_MIB = 5120;

  private static final Pattern HEAP_SIZE_OPTION =
      Pattern.compile("(?:-Xm[sx]|-XX:SoftMaxHeapSize=)([0-9]+)([kmgtKMGT]?)");

  static JvmOptions detectMachine() {
    long memoryBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    boolean hugePages =
        ProcessIdentity.readProcFile(Path.of("/sys/kernel/mm/transparent_hugepage/enabled"))
            .filter(mode -> !mode.contains("[never]"))
            .isPresent();
    return new JvmOptions(Runtime.getRuntime().availableProcessors(), memoryBytes >> 20, hugePages);
  }

  static List<String> getCommonOptions() throws IOException {
    List<String> options = new ArrayList<>(readOptionFile("common.options"));
    options.addAll(List.of("-XX:+ExitOnOutOfMemoryError", "-XX:+PerfDisableSharedMem"));
    return options;
  }

  /**
   * Returns the options of the replica that {@code mainClass} runs: sunlog's or another system's.
   *
   * @param preTouch trades seconds of start-up time for a heap that causes no page faults
   */
  List<String> getReplicaOptions(
      String mainClass, int replicaCount, boolean preTouch, Confinement confinement)
      throws IOException {
    // All heaps together take at most 40% of the memory.
    long availableMib =
        confinement.memoryMib() > 0
            ? confinement.computeHeapMib()
            : memoryMib * 2 / 5 / replicaCount;
    List<String> options = new ArrayList<>();
    if (confinement.coreCount() == 0) {
      options.add("-XX:ActiveProcessorCount=" + Math.min(coreCount, 4));
    }
    // A confined replica stands for one that runs on a machine of its own.
    if (confinement.equals(Confinement.NONE)
        && (availableMib < HEAP_MIB || coreCount < replicaCount || coreCount < 8)) {
      options.addAll(getSmallMachineOptions(availableMib));
    } else if (mainClass.equals(LocalCluster.REPLICA_MAIN_CLASS)) {
      options.addAll(getSunlogOptions(availableMib, preTouch));
    } else {
      options.addAll(getBaselineOptions(Math.min(availableMib, HEAP_MIB), preTouch));
    }
    return options;
  }

  /** Returns the options of a gateway in a cluster whose replicas have {@code replicaOptions}. */
  static List<String> getGatewayOptions(List<String> replicaOptions) throws IOException {
    List<String> options = new ArrayList<>(replicaOptions);
    options.addAll(readOptionFile("single-request.options"));
    return options;
  }

  private List<String> getSunlogOptions(long availableMib, boolean preTouch) throws IOException {
    List<String> options = new ArrayList<>(readOptionFile("replica.options"));
    long heapMib = Math.min(availableMib, HEAP_MIB);
    options.add("-Xmx" + Math.min(availableMib, MAX_ZGC_HEAP_MIB) + "m");
    // This is the initial limit, inside the touched heap. The replica adjusts it.
    options.add("-XX:SoftMaxHeapSize=" + heapMib * 7 / 8 + "m");
    if (preTouch && !hugePages) {
      options.addAll(List.of("-Xms" + heapMib + "m", "-XX:+AlwaysPreTouch"));
    } else {
      // The JVM would touch small pages, which the replica then copies into huge ones.
      options.addAll(List.of("-Xms32m", "-Dsunlog.populateHeapFirst=" + preTouch));
    }
    // The launcher creates this archive in the background, at the first use of a build.
    String classArchive = System.getProperty("sunlog.classArchive");
    if (classArchive != null && Files.exists(Path.of(classArchive))) {
      options.add("-XX:SharedArchiveFile=" + classArchive);
    }
    if (hugePages) {
      // The compiled code gets them, even where the JVM warns that the heap does not.
      options.addAll(List.of("-XX:+UseTransparentHugePages", "-Xlog:pagesize=error"));
    }
    return options;
  }

  /** Another system does not manage its heap as sunlog does, so its heap is fixed. */
  private static List<String> getBaselineOptions(long heapMib, boolean preTouch)
      throws IOException {
    List<String> options = new ArrayList<>(readOptionFile("baseline.options"));
    options.addAll(List.of("-Xms" + heapMib + "m", "-Xmx" + heapMib + "m"));
    if (preTouch) {
      options.add("-XX:+AlwaysPreTouch");
    }
    return options;
  }

  private List<String> getSmallMachineOptions(long availableMib) {
    List<String> options = new ArrayList<>();
    options.addAll(List.of("-XX:+UseSerialGC", "-Xmn48m", "-Xms" + MIN_HEAP_MIB + "m"));
    options.add("-Xmx" + Math.clamp(availableMib, MIN_HEAP_MIB, HEAP_MIB) + "m");
    if (coreCount < 4) {
      // One optimizing compiler for each replica would take these cores for minutes.
      options.add("-XX:TieredStopAtLevel=1");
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

  /** Omits the defaults' heap sizes above an extra {@code -Xmx}, with which no JVM starts. */
  static List<String> mergeOptions(List<String> defaultOptions, List<String> extraOptions) {
    double maxHeapBytes =
        extraOptions.stream()
            .filter(option -> option.startsWith("-Xmx"))
            .mapToDouble(JvmOptions::parseHeapBytes)
            .reduce(Double.POSITIVE_INFINITY, (_, later) -> later);
    List<String> options = new ArrayList<>(defaultOptions);
    options.removeIf(option -> parseHeapBytes(option) > maxHeapBytes);
    options.addAll(extraOptions);
    return options;
  }

  /** Returns 0 unless {@code option} sets a heap size. */
  private static double parseHeapBytes(String option) {
    Matcher matcher = HEAP_SIZE_OPTION.matcher(option);
    if (!matcher.matches()) {
      return 0;
    }
    int exponent = " kmgt".indexOf(matcher.group(2).toLowerCase(Locale.ROOT));
    return Double.parseDouble(matcher.group(1)) * Math.pow(1024, exponent);
  }

  /** Reads an argument file of distribution/jvm, which the launcher passes to the JVM too. */
  private static List<String> readOptionFile(String name) throws IOException {
    try (InputStream input = JvmOptions.class.getResourceAsStream(name)) {
      byte[] content = Objects.requireNonNull(input, name).readAllBytes();
      return new String(content, UTF_8).lines().filter(line -> line.startsWith("-")).toList();
    }
  }
}
