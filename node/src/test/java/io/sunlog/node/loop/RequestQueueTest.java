package io.sunlog.node.loop;

import static io.sunlog.node.loop.RequestQueue.OVERLOADED;
import static io.sunlog.node.loop.RequestQueue.STOPPED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class RequestQueueTest {
  private final List<Outcome> outcomes = new ArrayList<>();
  private long nowNanos;
  private final RequestQueue queue = new RequestQueue(3, 100, () -> nowNanos, Consumer::accept);

  @Test
  void shedsBeyondTheCountUntilARequestLeaves() {
    Request first = offerRead(1);
    offerRead(1);
    offerRead(1);
    assertThat(outcomes).isEmpty();

    offerRead(1);
    assertThat(drainRequests(1)).containsExactly(first);
    offerRead(1);

    assertThat(outcomes).containsExactly(OVERLOADED);
  }

  @Test
  void shedsBeyondTheBytesUnlessItIsEmpty() {
    Request large = offerRead(101);
    offerRead(1);
    assertThat(outcomes).containsExactly(OVERLOADED);

    assertThat(drainRequests(1)).containsExactly(large);
    offerRead(60);
    offerRead(40);
    assertThat(outcomes).containsExactly(OVERLOADED);
  }

  @Test
  void shedsNewAndExpiredRequestsWhileTheDelayIsExceeded() {
    offerRead(1);
    nowNanos += RequestQueue.MAX_BURST_DURATION.toNanos();
    Request recent = offerRead(1);
    assertThat(outcomes).isEmpty();

    nowNanos++;
    offerRead(1);
    assertThat(outcomes).containsExactly(OVERLOADED);

    assertThat(drainRequests(1)).as("shedding counts toward maxCount").isEmpty();
    assertThat(drainRequests(5)).containsExactly(recent);
    assertThat(outcomes).containsExactly(OVERLOADED, OVERLOADED);
  }

  @Test
  void keepsTheBacklogOfAShortStall() {
    nowNanos += 10 * RequestQueue.MAX_BURST_DURATION.toNanos();
    Request early = offerRead(1);
    nowNanos += 2 * RequestQueue.MAX_DELAY.toNanos();
    Request late = offerRead(1);

    assertThat(drainRequests(5)).containsExactly(early, late);
    assertThat(outcomes).isEmpty();
  }

  @Test
  void answersQueuedAndLaterRequestsWhenClosed() {
    offerRead(1);
    queue.close();
    offerRead(1);

    assertThat(outcomes).containsExactly(STOPPED, STOPPED);
  }

  @Test
  void answersEachRequestOnceWhenOffersRaceWithClose() {
    RequestQueue shared = new RequestQueue(1000, 1000, () -> 0, Consumer::accept);
    AtomicInteger outcomeCount = new AtomicInteger();
    try (ExecutorService executor = Executors.newFixedThreadPool(4)) {
      for (int count = 0; count < 40_000; count++) {
        executor.execute(
            () ->
                shared.offerBatch(
                    createBatch(new Request.ReadBarrier(), _ -> outcomeCount.incrementAndGet())));
        if (count == 20_000) {
          executor.execute(shared::close);
        }
      }
    }

    assertThat(outcomeCount).hasValue(40_000);
  }

  @Test
  void answersEveryRequestOfAShedBatchAndReleasesItsCapacity() {
    offerRead(1);
    offerRead(1);
    RequestBatch batch = createBatch(new Request.ReadBarrier(), outcomes::add);
    batch.addRequest(new Request.ReadBarrier(), outcomes::add);

    queue.offerBatch(batch);
    offerRead(1);

    assertThat(outcomes).containsExactly(OVERLOADED, OVERLOADED);
    assertThat(drainRequests(5)).hasSize(3);
  }

  private static RequestBatch createBatch(Request request, Consumer<Outcome> callback) {
    RequestBatch batch = new RequestBatch(RequestBatch.DIRECT_EXECUTOR);
    batch.addRequest(request, callback);
    return batch;
  }

  private List<Request> drainRequests(int maxCount) {
    List<Request> requests = new ArrayList<>();
    queue.drainRequests(maxCount, (batch, _) -> requests.add(batch.getRequest(0)));
    return requests;
  }

  private Request offerRead(int sizeBytes) {
    Request request = new Request.Read(new byte[sizeBytes]);
    queue.offerBatch(createBatch(request, outcomes::add));
    return request;
  }
}
