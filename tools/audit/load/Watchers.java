import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.SeatStream;
import io.sunlog.client.SunlogException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Records the replicas' statuses, the change feed and seat streams. */
final class Watchers {
  private static final int SEAT_STREAM_COUNT = 24;
  private static final int POLL_MILLIS = 1000;
  private static final int SAMPLE_PAGE_LIMIT = 500;
  private static final int SAMPLE_READER_COUNT = 8;
  private static final int SAMPLE_INTERVAL = 10_000;

  /** A replica's latest status, and when it was requested. */
  record Sample(long startNanos, ReplicaStatus status) {}

  final Map<String, Sample> samples = new ConcurrentHashMap<>();
  private final Load load;
  private final RecordFile record;
  private final AtomicLong streamCounter = new AtomicLong();
  private volatile boolean stopped;

  Watchers(Load load, RecordFile record) {
    this.load = load;
    this.record = record;
  }

  void startWatching() {
    load.pinnedCallers.forEach((id, caller) -> repeatAction(250, () -> sampleStatus(id, caller)));
    for (int number = 0; number < SEAT_STREAM_COUNT; number++) {
      repeatAction(0, this::watchSeats);
    }
    repeatAction(100, this::readFeedPage);
    Caller gateway = load.gatewayCallers.get("frankfurt");
    Thread.ofPlatform()
        .start(
            () ->
                followFeed(
                    gateway,
                    1,
                    nextIndex -> !stopped,
                    (page, response) -> recordPage(gateway, Clock.readNanos(), page, response)));
  }

  /** Also waits for the last poll of the feed. */
  void stopWatching() {
    stopped = true;
    Clock.sleepMillis(2 * POLL_MILLIS);
  }

  /** Records the entries from {@code from} to {@code lastIndex} as a part of the final log. */
  void copyLog(Caller caller, LongPredicate condition, long from, long lastIndex) {
    followFeed(
        caller,
        from,
        condition.and(nextIndex -> nextIndex <= lastIndex),
        (page, response) ->
            response.getLogPage().getEntriesList().stream()
                .filter(entry -> entry.getIndex() <= lastIndex)
                .forEach(entry -> record.appendObservation(Observation.createFromEntry(entry))));
  }

  /** Passes on the feed's pages while {@code condition} accepts the next index. */
  private void followFeed(
      Caller caller,
      long from,
      LongPredicate condition,
      BiConsumer<ReadLogRequest, Response> consumer) {
    var request = ReadLogRequest.newBuilder().setFrom(from).setLimit(10_000).setFeedVersion(2);
    try (ChangeFeed feed = caller.client.openChangeFeed(request.build())) {
      while (condition.test(feed.getNextIndex())) {
        request.setFrom(feed.getNextIndex());
        List<LogEntry> entries = pollFeed(feed);
        Response.Builder response = Model.createOk().setIndex(Long.MAX_VALUE);
        response.getLogPageBuilder().addAllEntries(entries).setNextIndex(feed.getNextIndex());
        consumer.accept(request.build(), response.build());
      }
    } catch (SunlogException | InterruptedException e) {
      record.appendNote(Observation.Kind.FAILED_STEP, "the feed at " + caller.name + ": " + e);
    }
  }

  /** Reads a page for about every second of load, so that a replica's gaps are among them. */
  void sampleFeed(Caller caller, LongPredicate condition, long lastIndex) {
    long offset = 1 + ThreadLocalRandom.current().nextInt(SAMPLE_INTERVAL);
    Parallel.runAll(
        LongStream.range(0, SAMPLE_READER_COUNT)
            .mapToObj(
                reader ->
                    () ->
                        readSamples(
                            caller, condition, offset + reader * SAMPLE_INTERVAL, lastIndex)));
  }

  private void readSamples(
      Caller caller, LongPredicate condition, long firstIndex, long lastIndex) {
    long from = firstIndex;
    while (from + SAMPLE_PAGE_LIMIT <= lastIndex && condition.test(from)) {
      var page =
          ReadLogRequest.newBuilder()
              .setFrom(from)
              .setLimit(SAMPLE_PAGE_LIMIT)
              .setFeedVersion(2)
              .build();
      long startNanos = Clock.readNanos();
      Response response =
          caller
              .pickSession()
              .executeRequest(Request.newBuilder().setReadLog(page).build())
              .join()
              .response();
      recordPage(caller, startNanos, page, response);
      from +=
          response.getOutcome() == Outcome.OUTCOME_UNKNOWN
              ? 0
              : SAMPLE_READER_COUNT * SAMPLE_INTERVAL;
    }
  }

  private static List<LogEntry> pollFeed(ChangeFeed feed) throws InterruptedException {
    try {
      return feed.pollEntries(Duration.ofMillis(POLL_MILLIS));
    } catch (SunlogException e) {
      if (e.getResponse().getReason().equals(ChangeFeed.FEED_UNAVAILABLE)) {
        return List.of();
      }
      throw e;
    }
  }

  private void readFeedPage() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    Caller caller = load.pickCaller();
    var page = ReadLogRequest.newBuilder().setFeedVersion(2).setLimit(2000);
    page.setFrom(Math.max(1, load.recentIndex - random.nextInt(300)));
    switch (random.nextInt(5)) {
      case 0 -> page.setFrom(1 + random.nextLong(page.getFrom())).setLimit(100);
      case 1, 2 -> page.setStream("stream-" + random.nextInt(Workload.STREAM_COUNT));
      default -> page.setEvent(pickEvent(caller).id());
    }
    long startNanos = Clock.readNanos();
    caller
        .pickSession()
        .submitRequest(
            Request.newBuilder().setReadLog(page).build(),
            (sent, response) -> recordPage(caller, startNanos, sent.getReadLog(), response));
  }

  private void recordPage(Caller caller, long startNanos, ReadLogRequest page, Response response) {
    Response.Builder withoutEntries = response.toBuilder();
    withoutEntries.getLogPageBuilder().clearEntries();
    record.appendExchange(
        Observation.Kind.FEED_PAGE,
        caller.name,
        Messages.computeChecksum(response.getLogPage().getEntriesList()),
        startNanos,
        Request.newBuilder().setReadLog(page).build(),
        withoutEntries.build());
  }

  private void sampleStatus(String replicaId, Caller caller) {
    long startNanos = Clock.readNanos();
    var result = caller.client.getAdmin().getStatus(caller.client.getEndpoints().getFirst()).join();
    if (Messages.isOk(result.response())) {
      samples.put(replicaId, new Sample(startNanos, result.response().getStatus()));
      record.appendExchange(
          Observation.Kind.STATUS, replicaId, 0, startNanos, result.request(), result.response());
    }
  }

  private void watchSeats() {
    Caller caller = load.pickCaller();
    Request.Builder builder = Request.newBuilder();
    builder.getGetSeatRangeBuilder().setEventId(pickEvent(caller).id());
    Request equivalentRead = builder.build();
    long streamNumber = streamCounter.incrementAndGet();
    long startNanos = Clock.readNanos();
    SeatStream.Listener listener =
        (index, update) -> {
          if (!stopped) {
            record.appendExchange(
                Observation.Kind.SEAT_UPDATE,
                caller.name,
                streamNumber,
                startNanos,
                equivalentRead,
                Model.createOk().setIndex(index).setSeatUpdate(update).build());
          }
        };
    try (var _ =
        caller.client.openSeatStream(equivalentRead.getGetSeatRange().getEventId(), listener)) {
      Clock.sleepMillis(ThreadLocalRandom.current().nextInt(1000, 30_000));
    }
  }

  private Catalog.Event pickEvent(Caller caller) {
    List<Catalog.Event> events = load.catalog.regionalEvents.get(caller.region);
    return events.get(ThreadLocalRandom.current().nextInt(events.size()));
  }

  private void repeatAction(int pauseMillis, Runnable action) {
    Thread.ofPlatform()
        .start(
            () -> {
              while (!stopped) {
                action.run();
                Clock.sleepMillis(pauseMillis);
              }
            });
  }
}
