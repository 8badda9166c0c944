package io.sunlog.server.gateway;

import static io.sunlog.server.gateway.OpeningQueue.MAX_STARTED_OPENINGS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.client.SunlogClient;
import io.sunlog.server.stream.StreamSource.SeatListener;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class UpstreamSeatsTest {
  private static final SeatListener IGNORING_LISTENER =
      (SeatListener)
          Proxy.newProxyInstance(
              SeatListener.class.getClassLoader(),
              new Class<?>[] {SeatListener.class},
              (_, _, _) -> null);

  /** HANG-455. The replica never responds, so the test supplies the responses. */
  @Test
  void burstOpensOneFurtherStreamForEachThatIsAnsweredOrCancelled() throws Exception {
    try (var replica = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        var client = SunlogClient.connect("localhost:" + replica.getLocalPort())) {
      OpeningQueue openings = new OpeningQueue();
      List<UpstreamSeats> streams = new ArrayList<>();
      List<Integer> openedNumbers = new CopyOnWriteArrayList<>();
      for (int number = 0; number < 1000; number++) {
        int streamNumber = number;
        streams.add(
            new UpstreamSeats(
                listener -> {
                  openedNumbers.add(streamNumber);
                  return client.openSeatStream("gala", listener);
                },
                openings,
                IGNORING_LISTENER));
        streams.getLast().queueOpening();
      }
      assertThat(openedNumbers).hasSize(MAX_STARTED_OPENINGS);
      openedNumbers.clear();
      var snapshot = SeatUpdate.newBuilder().setStates("f").setResumeToken("5-a").build();
      var timeout = Response.newBuilder().setOutcome(Outcome.OUTCOME_UNKNOWN).build();

      streams.get(999).cancel();
      streams.get(0).onUpdate(5, snapshot);
      streams.get(0).onUpdate(5, snapshot);
      streams.get(1).onInterruption(timeout);
      streams.get(2).onEnd(timeout);
      streams.get(3).cancel();

      await().untilAsserted(() -> assertThat(openedNumbers).containsExactly(998, 997, 996, 995));
    }
  }
}
