import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Sends requests on an open-loop schedule, resends unknown writes, and records every exchange. */
final class Load {
  private static final int PROGRESS_SECONDS = 5;
  private static final int SALE_SECONDS = 25;
  private static final List<String> SALE_REGIONS = List.of("tokyo", "frankfurt", "virginia");
  private static final int SESSIONS_PER_WEIGHT = 32;

  /** Requests leave in bursts. Smaller ones cost more wake-ups than 8 cores can afford. */
  private static final int TICK_MILLIS = 20;

  private static final int OWN_CLIENT_ID_COUNT = 1000;
  private static final int MAX_RESEND_DELAY_MILLIS = 10_000;

  final Map<String, Caller> regionalCallers = new LinkedHashMap<>();
  final Map<String, Caller> gatewayCallers = new LinkedHashMap<>();
  final Map<String, Caller> pinnedCallers = new LinkedHashMap<>();
  final Catalog catalog;

  /** A sample of the writes whose results the cluster must keep, for resends after a restore. */
  final Queue<Request> sampledWrites = new ConcurrentLinkedQueue<>();

  /** The highest index of an answered write, within a few entries. */
  volatile long recentIndex;

  private final RecordFile record;
  private final Random random;
  private final Workload workload;
  private final List<Caller> allCallers = new ArrayList<>();
  private final Map<String, EventLoopGroup> loops = new LinkedHashMap<>();
  private final Map<String, List<Caller>> regionMixes = new LinkedHashMap<>();
  private final List<String> ownClientIds;
  private final AtomicLongArray ownSequences = new AtomicLongArray(OWN_CLIENT_ID_COUNT);
  private final LongAdder answerCount = new LongAdder();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private volatile boolean stopped;
  private volatile int requestsPerSecond;

  Load(Cluster cluster, RecordFile record, long seed) {
    this.record = record;
    random = new Random(seed);
    connectCallers(cluster);
    var client = regionalCallers.get(SALE_REGIONS.getFirst()).client;
    ownClientIds =
        IntStream.range(0, OWN_CLIENT_ID_COUNT)
            .mapToObj(number -> client.createSession().acquireClientId())
            .toList()
            .stream()
            .map(future -> future.join().getValueOrThrow())
            .toList();
    long[] budgetBytes = {0};
    Clock.waitUntil(
        30,
        () -> {
          var status = client.getAdmin().getStatus().join().getValueOrThrow();
          budgetBytes[0] = status.getMemory().getWorkingSetBudgetBytes();
          return budgetBytes[0] > 0;
        });
    catalog = new Catalog(cluster.listRegions(), budgetBytes[0]);
    workload = new Workload(catalog, random);
  }

  private void connectCallers(Cluster cluster) {
    for (String region : cluster.listRegions()) {
      loops.put(region, new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory()));
      regionMixes.put(region, new ArrayList<>());
      var options = new ClientOptions(cluster.listEndpoints(region));
      regionalCallers.put(region, addCaller(Caller.REGIONAL + region, region, options, 184));
    }
    for (Cluster.Member gateway : cluster.gateways) {
      String region = gateway.region();
      if (!SALE_REGIONS.contains(region)) {
        cluster.injectFault("kill " + gateway.id());
        continue;
      }
      var options = new ClientOptions(List.of(gateway.grpc()));
      gatewayCallers.put(region, addCaller(Caller.GATEWAY + region, region, options, 10));
      if (region.equals("frankfurt")) {
        options = new ClientOptions(List.of(gateway.http())).setTransport(Transport.HTTP);
        addCaller("gateway-http:" + region, region, options, 1);
      } else if (region.equals("virginia")) {
        options = new ClientOptions(cluster.listEndpoints(region)).setTransport(Transport.GRPC);
        addCaller("unary:" + region, region, options, 1);
      }
    }
    for (Cluster.Member replica : cluster.replicas) {
      var options = new ClientOptions(List.of(replica.grpc())).setTimeout(Duration.ofSeconds(6));
      pinnedCallers.put(
          replica.id(), addCaller(Caller.PINNED + replica.id(), replica.region(), options, 3));
    }
  }

  /** {@code weight} decides the caller's share of its region's requests, and its sessions. */
  private Caller addCaller(String name, String region, ClientOptions options, int weight) {
    options.setEventLoopGroup(loops.get(region));
    Caller caller = new Caller(name, region, options, weight * SESSIONS_PER_WEIGHT);
    allCallers.add(caller);
    regionMixes.get(region).addAll(Collections.nCopies(weight, caller));
    return caller;
  }

  void createEvents() {
    for (List<Request> batch : catalog.listSetupBatches()) {
      batch.forEach(write -> sendWrite(regionalCallers.get(SALE_REGIONS.getFirst()), write));
      waitForAnswers("create the events");
    }
  }

  /** Sends requests until {@link #stopSending}. */
  void sendRequests() {
    long startNanos = Clock.readNanos();
    long previousNanos = startNanos;
    double dueCount = 0;
    timer.scheduleAtFixedRate(this::printProgress, 0, PROGRESS_SECONDS, TimeUnit.SECONDS);
    while (!stopped) {
      Clock.sleepMillis(TICK_MILLIS);
      long nowNanos = Clock.readNanos();
      double seconds = (double) (nowNanos - startNanos) / Clock.SECOND;
      dueCount += (double) requestsPerSecond * (nowNanos - previousNanos) / Clock.SECOND;
      previousNanos = nowNanos;
      String saleRegion = SALE_REGIONS.get((int) seconds / SALE_SECONDS % SALE_REGIONS.size());
      // Half of the requests come from the sale's region, and the rest from all alike.
      int share = (int) dueCount / (2 * loops.size());
      dueCount -= share * 2 * loops.size();
      loops.forEach(
          (region, loop) -> {
            int count = region.equals(saleRegion) ? share * (1 + loops.size()) : share;
            pendingCount.incrementAndGet();
            loop.execute(
                () -> {
                  for (int number = 0; number < count; number++) {
                    sendRequest(pickItem(regionMixes.get(region)));
                  }
                  pendingCount.decrementAndGet();
                });
          });
    }
  }

  void setRate(int newRequestsPerSecond) {
    requestsPerSecond = newRequestsPerSecond;
  }

  void stopSending() {
    stopped = true;
  }

  void waitForAnswers(String step) {
    if (!Clock.waitUntil(60, () -> pendingCount.get() == 0)) {
      record.appendNote(
          Observation.Kind.FAILED_STEP, step + ": " + pendingCount + " requests have no answer");
    }
  }

  /** Reads every event at every replica. Staleness is allowed, so each uses its own state. */
  void readFinalStates() {
    for (Catalog.Event event : catalog.events.values()) {
      for (Request read : Workload.listStateReads(event)) {
        Request staleRead = Messages.setField(read, "max_staleness_ms", 5000);
        pinnedCallers.values().forEach(caller -> sendRead(caller, staleRead, true));
      }
    }
    waitForAnswers("read the final states");
  }

  private void sendRequest(Caller caller) {
    if (random.nextInt(5) > 0) {
      sendRead(caller, workload.createRead(caller.region), false);
      return;
    }
    Request write = workload.createWrite(caller.region);
    if (random.nextInt(100) >= 5) {
      sendWrite(caller, write);
      return;
    }
    // A session lets the cluster drop answered results, so duplicates need ids without one.
    int slot = random.nextInt(OWN_CLIENT_ID_COUNT);
    var identity =
        new Messages.Identity(ownClientIds.get(slot), ownSequences.incrementAndGet(slot));
    Request numbered = Messages.setIdentity(write, identity);
    sendWrite(caller, numbered);
    int choice = random.nextInt(100);
    if (choice < 48) {
      sendWriteLater(numbered, 0);
    } else if (choice < 96) {
      sendWriteLater(numbered, random.nextInt(MAX_RESEND_DELAY_MILLIS));
    } else if (choice < 98) {
      // Two different writes race for one sequence.
      sendWriteLater(Messages.setIdentity(workload.createWrite(caller.region), identity), 0);
    } else {
      sampledWrites.add(numbered);
    }
  }

  private void sendRead(Caller caller, Request read, boolean untilAnswered) {
    pendingCount.incrementAndGet();
    long startNanos = Clock.readNanos();
    caller
        .client
        .getDefaultSession()
        .submitRequest(
            read,
            (sent, response) -> {
              record.appendExchange(
                  Observation.Kind.READ, caller.name, 0, startNanos, read, response);
              if (untilAnswered && response.getOutcome() == Outcome.OUTCOME_UNKNOWN) {
                runLater(() -> sendRead(caller, read, true), 500);
              }
              countResponse(response);
            });
  }

  private void sendWrite(Caller caller, Request write) {
    pendingCount.incrementAndGet();
    long startNanos = Clock.readNanos();
    caller
        .pickSession()
        .submitRequest(
            write,
            (sent, response) -> {
              record.appendExchange(
                  Observation.Kind.WRITE, caller.name, 0, startNanos, sent, response);
              if (Messages.isDefinite(response)) {
                caller.answeredWriteStartNanos =
                    Math.max(caller.answeredWriteStartNanos, startNanos);
                recentIndex = Math.max(recentIndex, response.getIndex());
                workload.learnFromWrite(sent, response);
              } else if (needsResend(sent, response)) {
                sendWriteLater(sent, 500 + ThreadLocalRandom.current().nextInt(3000));
              }
              countResponse(response);
            });
  }

  private void countResponse(Response response) {
    answerCount.add(Messages.isDefinite(response) ? 1 : 0);
    pendingCount.decrementAndGet();
  }

  private void printProgress() {
    if (!stopped) {
      System.out.printf(
          "%s %d answers a second, %s pending%n",
          Clock.formatTime(Clock.readNanos()),
          answerCount.sumThenReset() / PROGRESS_SECONDS,
          pendingCount);
    }
  }

  private static boolean needsResend(Request sent, Response response) {
    return response.getOutcome() == Outcome.OUTCOME_UNKNOWN
        && !response.getReason().equals("session_expired")
        && !Messages.getText(sent, "client_id").isEmpty();
  }

  /** Sends a write through a random regional client, or less often through a gateway. */
  private void sendWriteLater(Request write, int delayMillis) {
    runLater(
        () -> {
          var callers = random.nextInt(5) == 0 ? gatewayCallers : regionalCallers;
          sendWrite(pickItem(List.copyOf(callers.values())), write);
        },
        delayMillis);
  }

  private void runLater(Runnable action, int delayMillis) {
    pendingCount.incrementAndGet();
    timer.schedule(
        () -> {
          action.run();
          pendingCount.decrementAndGet();
        },
        delayMillis,
        TimeUnit.MILLISECONDS);
  }

  Caller pickCaller() {
    return pickItem(allCallers);
  }

  private <T> T pickItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
