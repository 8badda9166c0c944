package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.grpc.Context;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SaleTimes;
import io.sunlog.inventory.SeatPlan;
import io.sunlog.inventory.Section;
import io.sunlog.node.FeedPage;
import io.sunlog.server.stream.StreamHub;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests the reads and the memory that start a seat stream, on a replica that the test answers. */
@Timeout(120)
class SeatLoadTest {
  private final BlockingQueue<Response> responses = new LinkedBlockingQueue<>();
  private final List<ManualNode.Submission> pendingReads = new ArrayList<>();
  private AdapterFixture fixture;
  private SunlogGrpc.SunlogStub stub;
  private int seatCount = 250_000;
  private boolean answersReads = true;
  private boolean countsEnabled = true;

  @BeforeEach
  void startAdapters(@TempDir Path directory) throws Exception {
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    Instant expiry = Instant.now().plus(Duration.ofDays(1));
    fixture =
        new AdapterFixture(TestConfigurations.addSecurity(plain, directory, expiry, "token"), 1000);
    stub = SunlogGrpc.newStub(fixture.connectGrpc("token"));
  }

  @AfterEach
  void closeResources() throws Exception {
    fixture.closeResources();
  }

  /** SECURITY-341. */
  @Test
  void readsOfCancelledStreamsStayWithinTheSeatBudget() {
    answersReads = false;
    for (int number = 0; responses.isEmpty(); number++) {
      int earlierCount = pendingReads.size();
      Context.CancellableContext stream = openStream("show-" + number);
      serveUntil(() -> pendingReads.size() > earlierCount || !responses.isEmpty());
      stream.close();
      assertThat(countPendingSeats()).isLessThan(StreamHub.MAX_EVENT_SEATS * 3 / 2);
    }
    assertThat(responses.remove().getReason()).isEqualTo("overloaded");

    answersReads = true;
    serveUntil(
        () -> {
          try (var _ = openStream("gala")) {
            return takeResponse().getSeatUpdate().getStates().length() == seatCount;
          }
        });
  }

  /** SECURITY-341. */
  @Test
  void eventBeyondTheSeatBudgetIsRefusedBeforeItIsRead() {
    seatCount = 1_500_000;
    var _ = openStream("first");
    assertThat(takeResponse().getSeatUpdate().getStates()).hasSize(seatCount);

    answersReads = false;
    var _ = openStream("second");
    serveUntil(() -> countPendingSeats() > 0);
    pendingReads.forEach(this::answerRead);
    serveUntil(
        () -> responses.stream().anyMatch(response -> response.getReason().equals("overloaded")));
    assertThat(countPendingSeats()).isLessThan(100_000);
  }

  /** HANG-415. */
  @Test
  void moveBetweenChannelsSendsASnapshotWithoutARead() {
    var _ = openStream("gala");
    assertThat(takeResponse().getSeatUpdate().getStates()).hasSize(seatCount);

    answersReads = false;
    appendEntry(
        new Command.SetChannel("gala", "fans", null, "", true, null), new Result.ChannelChanged(1));

    assertThat(takeSnapshot().getIndex()).isEqualTo(11);
    assertThat(pendingReads).isEmpty();
  }

  /** HANG-415. */
  @Test
  void knownEventIsReadAgainInOneRound() {
    var _ = openStream("gala");
    assertThat(takeResponse().getSeatUpdate().getStates()).hasSize(seatCount);

    answersReads = false;
    SeatPlan added = new SeatPlan(List.of(new Section("balcony", 10, 0)), List.of());
    seatCount += 10;
    appendEntry(
        new Command.AddSections("gala", added), new Result.SectionsAdded(seatCount - 10, 10));
    serveUntil(() -> countPendingSeats() > seatCount);
    answersReads = true;

    assertThat(takeSnapshot().getSeatUpdate().getStates()).hasSize(seatCount);
  }

  @Test
  void eventIsReadAtAClusterVersionWithoutCounts() {
    countsEnabled = false;
    seatCount = StreamHub.MAX_EVENT_SEATS;
    var _ = openStream("gala");

    assertThat(takeSnapshot().getSeatUpdate().getStates()).hasSize(seatCount);
  }

  /** SECURITY-343. */
  @Test
  void snapshotOfAStalledHttpsWatcherIsCharged() throws Exception {
    seatCount = StreamHub.MAX_EVENT_SEATS;
    RawHttpClient watcher = fixture.connectHttp();
    watcher.sendText(
        "GET /v1/events/gala/seats/stream?access_token=token HTTP/1.1\r\nHost: a\r\n\r\n");

    serveUntil(() -> fixture.memory.getUsedBytes() >= seatCount);
    await().during(Duration.ofMillis(300)).until(() -> fixture.memory.getUsedBytes() >= seatCount);
    watcher.close();
    await().until(() -> fixture.memory.getUsedBytes() == 0);
  }

  private Context.CancellableContext openStream(String eventId) {
    var observer =
        new StreamObserver<Response>() {
          @Override
          public void onNext(Response response) {
            responses.add(response);
          }

          @Override
          public void onError(Throwable cancellation) {}

          @Override
          public void onCompleted() {}
        };
    Context.CancellableContext context = Context.current().withCancellation();
    context.run(
        () ->
            stub.streamSeats(
                StreamSeatsRequest.newBuilder().setEventId(eventId).build(), observer));
    return context;
  }

  private Response takeResponse() {
    serveUntil(() -> !responses.isEmpty());
    return responses.remove();
  }

  private Response takeSnapshot() {
    Response response;
    do {
      response = takeResponse();
      assertThat(response.getReason()).isEmpty();
    } while (response.getSeatUpdate().getStates().isEmpty());
    return response;
  }

  private void appendEntry(Command command, Result result) {
    long index = fixture.node.lastFeedIndex + 1;
    Payload payload = new Payload.ScheduledCommand(CommandCodec.encodeCommand(command));
    AppliedEntry entry =
        new AppliedEntry(
            LogEntry.create(index, 1, 0, payload),
            AppliedEntry.Disposition.EXECUTED,
            ResultCodec.encodeResult(result));
    fixture.node.feedPages = _ -> new FeedPage(1, index, List.of(entry));
    fixture.node.lastFeedIndex = index;
  }

  /** Answers the barriers, and the reads if {@link #answersReads}. */
  private void serveUntil(Callable<Boolean> condition) {
    await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(1))
        .atMost(Duration.ofSeconds(30))
        .until(
            () -> {
              List<ManualNode.Submission> submissions = new ArrayList<>();
              fixture.node.submissions.drainTo(submissions);
              for (ManualNode.Submission submission : submissions) {
                if (submission.request() instanceof Request.Read) {
                  pendingReads.add(submission);
                } else {
                  submission.callback().accept(createAnswer(new byte[0]));
                }
              }
              if (answersReads) {
                pendingReads.forEach(this::answerRead);
                pendingReads.clear();
              }
              return condition.call();
            });
  }

  private int countPendingSeats() {
    return pendingReads.stream()
        .mapToInt(read -> decodeQuery(read) instanceof Query.GetSeatRange range ? range.count() : 0)
        .sum();
  }

  private void answerRead(ManualNode.Submission read) {
    Query query = decodeQuery(read);
    read.callback()
        .accept(
            query instanceof Query.GetEvent && !countsEnabled
                ? new Outcome.NotEnabled("version 2")
                : createAnswer(ResultCodec.encodeResult(createResult(query))));
  }

  private Result createResult(Query query) {
    if (!(query instanceof Query.GetSeatRange range)) {
      var settings =
          new Result.EventSummary("gala", true, false, 0, SaleTimes.NONE, List.of(), List.of());
      return new Result.EventCounts(settings, seatCount, 0, 0, 0, 0);
    }
    int count = Math.min(range.count(), seatCount - range.from());
    return count <= 0
        ? new Result.Rejected(Rejection.SEAT_NOT_FOUND)
        : new Result.SeatRange(range.from(), "f".repeat(count).getBytes(StandardCharsets.US_ASCII));
  }

  private Outcome createAnswer(byte[] result) {
    return new Outcome.Answered(fixture.node.lastFeedIndex, ReadStrategy.LEADER, 0, result);
  }

  private static Query decodeQuery(ManualNode.Submission read) {
    return QueryCodec.decodeQuery(((Request.Read) read.request()).query());
  }
}
