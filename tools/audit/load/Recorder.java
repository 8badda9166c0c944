import io.sunlog.api.v1.Request;
import io.sunlog.client.SunlogClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** Records one run. Arguments: BASE_PORT OUTPUT_DIRECTORY SEED [options of cluster up]. */
final class Recorder {
  private static final int RESTORE_PORT_OFFSET = 200;
  private static final int RESTORE_PORT_COUNT = 50;
  private static final int FEED_TIMEOUT_SECONDS = 150;

  private final int basePort;
  private final Path outputDirectory;
  private final Path archive;
  private final RecordFile record;

  private Recorder(int basePort, Path outputDirectory, RecordFile record) {
    this.basePort = basePort;
    this.outputDirectory = outputDirectory;
    this.record = record;
    archive = outputDirectory.resolve("archive");
  }

  public static void main(String[] arguments) throws IOException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    Path outputDirectory = Path.of(arguments[1]);
    List<String> options = new ArrayList<>(List.of(arguments).subList(3, arguments.length));
    options.addAll(List.of("--topology", "topologies/paired.yaml", "--gateways", "1"));
    try (var record = new RecordFile(outputDirectory.resolve("record.zst"))) {
      new Recorder(Integer.parseInt(arguments[0]), outputDirectory, record)
          .recordRun(Long.parseLong(arguments[2]), options);
    }
    System.exit(0);
  }

  private void recordRun(long seed, List<String> options) {
    Load load;
    List<Long> restoreIndexes = new ArrayList<>();
    try (var cluster = new Cluster(outputDirectory.resolve("cluster"), basePort, options)) {
      load = new Load(cluster, record, seed);
      var watchers = new Watchers(load, record);
      var schedule = new FaultSchedule(cluster, load, watchers, record, archive, seed);
      Runtime.getRuntime().addShutdownHook(new Thread(schedule::stopArchiver));
      runStep("create the events", load::createEvents);
      watchers.startWatching();
      Thread.ofPlatform().start(load::sendRequests);
      runStep("make planned changes", schedule::runPlannedChanges);
      restoreIndexes.add(load.recentIndex / 5);
      runStep("inject faults", schedule::runFaults);
      restoreIndexes.add(load.recentIndex * 19 / 20);
      load.stopSending();
      runStep("resolve unknown writes", () -> load.waitForAnswers("resolve unknown writes"));
      runStep("read the final states", load::readFinalStates);
      watchers.stopWatching();
      runStep("read the log at every replica", () -> readLogs(load, watchers));
      schedule.stopArchiver();
    }
    runStep(
        "verify the archive",
        () ->
            System.out.println(
                Cluster.runCommand(List.of("restore", archive.toString()), List.of("--verify"))));
    Parallel.runAll(
        restoreIndexes.stream()
            .map(
                index ->
                    () ->
                        runStep(
                            "restore index " + index,
                            () -> readRestore(load, index, restoreIndexes.indexOf(index)))));
  }

  /** Each replica supplies a part of the final log, and samples of all of it. */
  private void readLogs(Load load, Watchers watchers) {
    Caller firstCaller = load.pinnedCallers.values().iterator().next();
    // The log up to a new write covers every page and update that the watchers have recorded.
    long endNanos = Clock.readNanos();
    Request.Builder marker = Request.newBuilder();
    marker.getAppendRecordBuilder();
    var result = firstCaller.pickSession().executeRequest(marker.build()).join();
    record.appendExchange(
        Observation.Kind.WRITE, "marker", 0, endNanos, result.request(), result.response());
    long lastIndex = result.getValueOrThrow().getIndex();
    long deadlineNanos = endNanos + FEED_TIMEOUT_SECONDS * Clock.SECOND;
    LongPredicate inTime = next -> Clock.readNanos() < deadlineNanos;
    List<Caller> callers = List.copyOf(load.pinnedCallers.values());
    long partLength = Math.ceilDiv(lastIndex, callers.size());
    Parallel.runAll(
        callers.stream()
            .map(
                caller ->
                    () -> {
                      long from = 1 + callers.indexOf(caller) * partLength;
                      watchers.copyLog(
                          caller, inTime, from, Math.min(lastIndex, from + partLength - 1));
                      watchers.sampleFeed(caller, inTime, lastIndex);
                    }));
    if (Clock.readNanos() > deadlineNanos) {
      throw new IllegalStateException("no complete feed within " + FEED_TIMEOUT_SECONDS + " s");
    }
  }

  /** Restores the archive into three replicas, reads every event, and resends sampled writes. */
  private void readRestore(Load load, long index, int number) {
    List<String> options =
        List.of(
            "--topology",
            "topologies/three.yaml",
            "--restore",
            archive.toString(),
            "--to-index",
            Long.toString(index));
    int port = basePort + RESTORE_PORT_OFFSET + number * RESTORE_PORT_COUNT;
    try (var cluster = new Cluster(outputDirectory.resolve("restored-" + number), port, options);
        var client = SunlogClient.connect(cluster.replicas.getLast().grpc())) {
      client.waitUntilReady(Duration.ofSeconds(30));
      List<Request> reads =
          load.catalog.events.values().stream()
              .flatMap(event -> Workload.listStateReads(event).stream())
              .toList();
      sendRestoreRequests(client, Observation.Kind.RESTORED_READ, index, reads);
      sendRestoreRequests(
          client, Observation.Kind.RESTORED_WRITE, index, List.copyOf(load.sampledWrites));
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private void sendRestoreRequests(
      SunlogClient client, Observation.Kind kind, long index, List<Request> requests) {
    long startNanos = Clock.readNanos();
    requests.stream().map(client.getDefaultSession()::executeRequest).toList().stream()
        .map(CompletableFuture::join)
        .forEach(
            result ->
                record.appendExchange(
                    kind, "restored", index, startNanos, result.request(), result.response()));
  }

  /** A failed step is recorded, so that the run's other observations are still checked. */
  private void runStep(String name, Runnable step) {
    System.out.println(Clock.formatTime(Clock.readNanos()) + " " + name);
    try {
      step.run();
    } catch (RuntimeException e) {
      record.appendNote(Observation.Kind.FAILED_STEP, name + ": " + e);
    }
  }
}
