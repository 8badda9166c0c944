package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.transport.Responses;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The nearest replica answers its probes, but serves no new stream. */
class SeatStreamFailoverTest extends ClientFixture {
  private final CompletableFuture<String> firstEvent = new CompletableFuture<>();
  private final CompletableFuture<Long> interruptionNanos = new CompletableFuture<>();
  private final SeatStream.Listener listener =
      new SeatStream.Listener() {
        @Override
        public void onUpdate(long index, SeatUpdate update) {
          firstEvent.complete("update");
        }

        @Override
        public void onInterruption(Response cause) {
          interruptionNanos.complete(System.nanoTime());
        }

        @Override
        public void onEnd(Response cause) {
          firstEvent.complete(cause.getReason());
        }
      };

  private FakeReplica near;
  private SunlogClient client;

  @BeforeEach
  void startReplicas() throws Exception {
    near = startReplica("near", 0);
    startReplica("far", FAR_MILLIS);
    client = connectClient();
    waitUntil(() -> client.getReachableReplicas().size() == 2);
    waitUntilNearest(client, "near");
  }

  /** HANG-703. */
  @Test
  void passesAReplicaThatRefusesTheCredentials() throws Exception {
    near.seatResponses = List.of(Responses.createInvalid("untrusted_certificate", "expired"));
    SeatStream stream = client.openSeatStream("gala", listener);

    assertThat(firstEvent.get()).isEqualTo("update");
    stream.close();
  }

  @Test
  void nextStreamAvoidsAReplicaThatLeftOneUnanswered() throws Exception {
    near.seatResponses = List.of();
    SeatStream first = client.openSeatStream("gala", listener);
    assertThat(firstEvent.get()).isEqualTo("update");
    first.close();

    SeatStream second = client.openSeatStream("gala", listener);
    waitUntil(second::isCurrent);
    second.close();

    assertThat(near.seatStreamCount).hasValue(1);
  }

  /** HANG-704. The third replica may need 0.5 s of the gateway's 5 s for a connection with TLS. */
  @Test
  void leavesTwoSilentReplicasBeforeAGatewaysTimeout() throws Exception {
    FakeReplica second = startReplica("second", 0);
    SunlogClient clientOfThree = connectClient();
    waitUntil(() -> clientOfThree.getReachableReplicas().size() == 3);
    waitUntil(() -> clientOfThree.getReachableReplicas().get(2).status().getId().equals("far"));
    near.seatResponses = List.of();
    second.seatResponses = List.of();
    long startNanos = System.nanoTime();
    SeatStream stream = clientOfThree.openSeatStream("gala", listener);

    assertThat(firstEvent.get()).isEqualTo("update");
    assertThat(System.nanoTime() - startNanos).isLessThan(MILLISECONDS.toNanos(4500));
    assertThat(List.of(near, second)).allMatch(replica -> replica.seatStreamCount.get() == 1);
    stream.close();
  }

  /** HANG-704. A gateway ends its watchers' streams after 5 s. */
  @Test
  void leavesASilentReplicaBeforeAGatewaysTimeout() throws Exception {
    near.seatResponses = List.of();
    long startNanos = System.nanoTime();
    SeatStream stream = client.openSeatStream("gala", listener);

    assertThat(interruptionNanos.get() - startNanos).isLessThan(SECONDS.toNanos(5));
    assertThat(firstEvent.get()).isEqualTo("update");
    stream.close();
  }
}
