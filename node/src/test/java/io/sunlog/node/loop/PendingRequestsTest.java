package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.request.Outcome;
import java.util.ArrayList;
import java.util.List;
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

  private Consumer<Outcome> trackRequest(int number) {
    return requests.trackRequest(
        outcome -> deliveries.add(number + " " + outcome.getClass().getSimpleName()));
  }
}
