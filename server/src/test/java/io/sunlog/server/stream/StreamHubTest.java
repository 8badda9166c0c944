package io.sunlog.server.stream;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoop;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.client.SeatStates;
import io.sunlog.core.state.durable.LogListener;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Drives the fan-out with a scripted source and scripted outputs. */
@Timeout(60)
class StreamHubTest implements StreamSource, StreamHub.FailureRecorder {
  private static final int MAX_STREAM_COUNT = 3000;
  private static final int SEAT_COUNT = 20_000;

  private final ClientMemory memory = new ClientMemory(1L << 30, System::nanoTime);
  private final ClientNetwork network =
      new ClientNetwork(MAX_STREAM_COUNT / 3 * 4, memory, new EventLoopMigrator(() -> {}), () -> 0);
  private final EventLoop loop = network.getEventLoops().next();
  private final StreamHub hub = new StreamHub(this, network, this);
  private final Caller caller = ClientSecurity.NONE.authenticateCaller(null);
  private final List<SeatListener> seatListeners = new CopyOnWriteArrayList<>();
  private final List<LogListener> logListeners = new CopyOnWriteArrayList<>();
  private final Queue<Response> encodedResponses = new ConcurrentLinkedQueue<>();
  private final AtomicInteger barrierCount = new AtomicInteger();
  private final AtomicInteger overloadCount = new AtomicInteger();
  private final AtomicInteger cancellationCount = new AtomicInteger();
  private volatile Response barrier = Responses.createOk().setIndex(10).build();

  private final StreamMessage.Encoding encoding =
      message -> {
        encodedResponses.add(message.getResponse());
        return message.getResponse().toByteArray();
      };

  private final class Output implements StreamOutput {
    final MemoryAccount account = memory.openAccount(() -> true, () -> {});
    final List<Response> responses = new CopyOnWriteArrayList<>();
    final SeatStates seats = new SeatStates();
    final AtomicInteger stepCount = new AtomicInteger();
    volatile boolean writable = true;
    volatile Response failure;
    Runnable closeListener;

    @Override
    public MemoryAccount getAccount() {
      return account;
    }

    @Override
    public StreamMessage.Encoding getEncoding() {
      return encoding;
    }

    @Override
    public void setListeners(Runnable writabilityListener, Runnable newCloseListener) {
      closeListener = newCloseListener;
    }

    @Override
    public boolean isWritable() {
      stepCount.incrementAndGet();
      return writable;
    }

    @Override
    public void sendMessages(List<StreamMessage> messages) {
      for (StreamMessage message : messages) {
        seats.applyUpdate(message.getResponse().getSeatUpdate());
        responses.add(message.getResponse());
      }
    }

    @Override
    public void endStream(Response response) {
      failure = response;
    }

    long getIndex() {
      return responses.isEmpty() ? 0 : responses.getLast().getIndex();
    }

    List<SeatChange> listChanges() {
      return responses.stream()
          .flatMap(response -> response.getSeatUpdate().getChangesList().stream())
          .toList();
    }
  }

  @AfterEach
  void stopNetwork() {
    barrier = Responses.createUnknown(Responses.NO_LEADER, "the test has ended").build();
    network.close();
  }

  @Test
  void watchersShareOneSubscriptionAndOneEncodingOfEachChange() {
    List<Output> outputs = Stream.generate(() -> watchSeats("")).limit(MAX_STREAM_COUNT).toList();
    loadEvent();
    waitUntil(() -> outputs.stream().allMatch(output -> output.getIndex() == 10));

    List<SeatChange> changes = createChanges(11, 1000, SeatState.SEAT_STATE_HELD);
    seatListeners.getFirst().applyChanges(changes, 1010);
    waitUntil(() -> outputs.stream().allMatch(output -> output.getIndex() == 1010));

    assertThat(seatListeners).hasSize(1);
    assertThat(encodedResponses)
        .filteredOn(each -> each.getSeatUpdate().getChangesCount() > 0)
        .hasSize(1);
    assertThat(outputs.getLast().listChanges()).hasSize(1);
    assertThat(outputs.getLast().seats.getStates()).isEqualTo(formatStates("h".repeat(1000)));
  }

  @Test
  void sendsAHeartbeatForABarrierThatTheSourceReachesLate() {
    Output output = watchSeats("");
    loadEvent();
    waitUntil(() -> output.getIndex() == 10);
    barrier = Responses.createOk().setIndex(11).build();
    int earlierCount = barrierCount.get();
    waitUntil(() -> barrierCount.get() > earlierCount);
    barrier = Responses.createOk().setIndex(12).build();
    waitUntil(() -> barrierCount.get() > earlierCount + 2);

    // The source reaches only the barrier that was a second after the last message.
    seatListeners.getFirst().applyChanges(List.of(), 11);

    waitUntil(() -> output.getIndex() == 11 || output.failure != null);
    assertThat(output.failure).isNull();
  }

  @Test
  void refusesAWatcherBeyondTheLimitUntilOneLeaves() {
    List<Output> outputs = Stream.generate(() -> watchSeats("")).limit(MAX_STREAM_COUNT).toList();

    assertThat(watchSeats("").failure.getMessage()).contains("3000 seat streams");
    assertThat(overloadCount).hasValue(1);

    loop.submit(outputs.getFirst().closeListener).syncUninterruptibly();
    assertThat(watchSeats("").failure).isNull();
  }

  @Test
  void slowWatcherGetsASnapshotInPlaceOfItsBacklog() {
    Output slow = watchSeats("");
    Output fast = watchSeats("");
    loadEvent();
    waitUntil(() -> slow.getIndex() == 10);
    slow.writable = false;
    for (int round = 1; round <= 20; round++) {
      long lastIndex = 10 + 1000L * round;
      SeatState state = round % 2 == 0 ? SeatState.SEAT_STATE_SOLD : SeatState.SEAT_STATE_HELD;
      seatListeners.getFirst().applyChanges(createChanges(lastIndex - 999, 1000, state), lastIndex);
      waitUntil(() -> fast.getIndex() == lastIndex);
    }
    slow.writable = true;
    waitUntil(() -> slow.getIndex() == fast.getIndex());

    assertThat(fast.listChanges()).hasSize(20);
    assertThat(slow.listChanges()).hasSizeLessThanOrEqualTo(2);
    assertThat(slow.seats.getStates()).isEqualTo(formatStates("s".repeat(1000)));
  }

  @Test
  void resumesWithinTheChangesOfOneInterval() {
    Output first = watchSeats("");
    loadEvent();
    waitUntil(() -> first.getIndex() == 10);
    seatListeners.getFirst().applyChanges(createChanges(11, 3, SeatState.SEAT_STATE_HELD), 13);
    waitUntil(() -> first.getIndex() == 13);
    Output resumed = new Output();
    resumed.seats.applyUpdate(first.responses.getFirst().getSeatUpdate());

    startWatcher("11-ab", resumed);

    waitUntil(() -> resumed.getIndex() == 13);
    assertThat(resumed.listChanges()).extracting(SeatChange::getIndex).containsExactly(12L, 13L);
  }

  @Test
  void newWatcherWaitsForTheWritesThatPrecedeIt() {
    Output first = watchSeats("");
    loadEvent();
    waitUntil(() -> first.getIndex() == 10);
    barrier = Responses.createOk().setIndex(12).build();
    Output second = watchSeats("");

    seatListeners.getFirst().applyChanges(createChanges(11, 1, SeatState.SEAT_STATE_HELD), 11);
    waitUntil(() -> first.getIndex() == 11);
    seatListeners.getFirst().applyChanges(createChanges(12, 1, SeatState.SEAT_STATE_SOLD), 12);

    waitUntil(() -> second.getIndex() == 12);
    assertThat(second.responses.getFirst().getSeatUpdate().getStates())
        .isEqualTo(formatStates("s"));
  }

  @Test
  void failedBarrierEndsTheStreamsAndTheSubscription() {
    Output output = watchSeats("");
    loadEvent();
    waitUntil(() -> output.getIndex() == 10);

    barrier = Responses.createUnknown(Responses.NO_LEADER, "no leader").build();

    waitUntil(() -> output.failure != null && cancellationCount.get() == 1);
    assertThat(output.failure).isEqualTo(barrier);
    assertThat(hub.getWatcherCount()).isZero();
  }

  @Test
  void feedFollowersTakeTheirPagesFromOneSubscription() {
    List<Output> outputs = new ArrayList<>();
    for (int count = 0; count < 1000; count++) {
      Output output = new Output();
      var request = ReadLogRequest.newBuilder().setFrom(11).setLimit(2).setEvent("e" + count % 10);
      loop.submit(() -> hub.streamLog(request.build(), caller, output)).syncUninterruptibly();
      outputs.add(output);
    }
    logListeners
        .getFirst()
        .appendEntries(
            11,
            LongStream.range(11, 61)
                .mapToObj(
                    index ->
                        new EncodedEntry(
                            List.of("e" + index % 10),
                            false,
                            LogEntry.newBuilder().setIndex(index).build().toByteString()))
                .toList());

    waitUntil(() -> outputs.stream().allMatch(output -> listIndexes(output).size() == 5));
    assertThat(listIndexes(outputs.get(3))).containsExactly(13L, 23L, 33L, 43L, 53L);
    assertThat(logListeners).hasSize(1);
  }

  @Override
  public CompletableFuture<Response> submitBarrier() {
    Response response = barrier;
    barrierCount.incrementAndGet();
    return CompletableFuture.completedFuture(response);
  }

  @Override
  public Subscription followSeats(String eventId, long resumeIndex, SeatListener listener) {
    seatListeners.add(listener);
    return cancellationCount::incrementAndGet;
  }

  @Override
  public Subscription followLog(LogListener listener) {
    logListeners.add(listener);
    return cancellationCount::incrementAndGet;
  }

  @Override
  public CompletableFuture<Optional<Response>> readPage(
      ReadLogRequest request, long committedIndex, MemoryAccount.Charge charge) {
    return CompletableFuture.failedFuture(new AssertionError("a live follower reads " + request));
  }

  @Override
  public void recordOverload() {
    overloadCount.incrementAndGet();
  }

  @Override
  public void recordTimeout() {}

  @Test
  void smallUpdatesContinueWhileOtherConnectionsHoldMostOfTheMemory() {
    Output output = watchSeats("");
    loadEvent();
    waitUntil(() -> output.getIndex() == 10);
    var charge = memory.openAccount(() -> true, () -> {}).createProcessingCharge();
    charge.setBytes(memory.getLimitBytes() / 16 * 11);

    seatListeners.getFirst().applyChanges(createChanges(11, 1, SeatState.SEAT_STATE_HELD), 11);
    int stepCount = output.stepCount.get();
    waitUntil(() -> output.stepCount.get() > stepCount + 1 || output.getIndex() == 11);

    assertThat(output.getIndex()).isEqualTo(11);
  }

  private Output watchSeats(String resumeToken) {
    return startWatcher(resumeToken, new Output());
  }

  private Output startWatcher(String resumeToken, Output output) {
    var request = StreamSeatsRequest.newBuilder().setEventId("gala").setResumeToken(resumeToken);
    loop.submit(() -> hub.streamSeats(request.build(), caller, output)).syncUninterruptibly();
    return output;
  }

  private void loadEvent() {
    seatListeners
        .getFirst()
        .replaceStates(
            new ResumeToken(10, "ab"), formatStates("").getBytes(US_ASCII), 10, List.of());
  }

  private static String formatStates(String prefix) {
    return prefix + "f".repeat(SEAT_COUNT - prefix.length());
  }

  /** Returns one change for each of the first {@code count} seats. */
  private static List<SeatChange> createChanges(long firstIndex, int count, SeatState state) {
    return IntStream.range(0, count)
        .mapToObj(
            seat ->
                SeatChange.newBuilder()
                    .setIndex(firstIndex + seat)
                    .addSeats(seat)
                    .setState(state)
                    .build())
        .toList();
  }

  private static List<Long> listIndexes(Output output) {
    return output.responses.stream()
        .flatMap(page -> EncodedFields.decodeFields(page).getLogPage().getEntriesList().stream())
        .map(LogEntry::getIndex)
        .toList();
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().pollInterval(Duration.ofMillis(2)).atMost(Duration.ofSeconds(30)).until(condition);
  }
}
