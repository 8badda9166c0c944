package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PendingRequestsTest {
  private static final Outcome ANSWER = new Outcome.SessionExpired();

  private final PendingRequests requests = new PendingRequests(Consumer::accept);
  private final List<String> deliveries = new ArrayList<>();

  @Test
  void defersOutcomesAndAnswersTheRestWhenClosed() {
    List<Consumer<Outcome>> callbacks = IntStream.range(0, 5).mapToObj(this::trackRequest).toList();
    List.of(2, 4, 0).forEach(index -> callbacks.get(index).accept(ANSWER));
    assertThat(deliveries).isEmpty();

    requests.deliverOutcomes();
    assertThat(deliveries)
        .containsExactly("2 SessionExpired", "4 SessionExpired", "0 SessionExpired");

    deliveries.clear();
    requests.close();
    assertThat(deliveries).containsExactlyInAnyOrder("1 Unknown", "3 Unknown");
  }

  @Test
  void rejectsASecondOutcome() {
    Consumer<Outcome> callback = trackRequest(0);
    callback.accept(ANSWER);

    assertThatIllegalStateException().isThrownBy(() -> callback.accept(ANSWER));
  }

  @Test
  void givesAnExecutorOneTaskForAllSmallOutcomes() {
    List<Runnable> tasks = new ArrayList<>();
    Executor executor = tasks::add;
    byte[] largeResult = new byte[PendingRequests.MAX_QUEUED_RESULT_BYTES + 1];
    trackRequest(0, executor).accept(ANSWER);
    trackRequest(1, executor).accept(new Outcome.Answered(1, ReadStrategy.LEASE, 0, largeResult));
    trackRequest(2, executor).accept(ANSWER);

    requests.deliverOutcomes();
    assertThat(deliveries).containsExactly("1 Answered");
    assertThat(tasks).hasSize(1);

    tasks.getFirst().run();
    assertThat(deliveries).containsExactly("1 Answered", "0 SessionExpired", "2 SessionExpired");
  }

  @Test
  void runsCallbacksItselfWhenTheirExecutorHasStopped() {
    Executor stopped =
        _ -> {
          throw new RejectedExecutionException();
        };
    trackRequest(0, stopped).accept(ANSWER);

    requests.deliverOutcomes();

    assertThat(deliveries).containsExactly("0 SessionExpired");
  }

  private Consumer<Outcome> trackRequest(int number) {
    return trackRequest(number, RequestBatch.DIRECT_EXECUTOR);
  }

  private Consumer<Outcome> trackRequest(int number, Executor executor) {
    return requests.trackRequest(
        outcome -> deliveries.add(number + " " + outcome.getClass().getSimpleName()), executor);
  }
}
