package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.node.transport.TransportFixture.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The addresses of two connected replicas change in the configuration before either restarts. */
class AddressChangeTest {
  private static final int A = 0;
  private static final int B = 1;

  private final Endpoint[] endpoints = new Endpoint[2];
  private TransportFixture fixture;
  private List<InetSocketAddress> addresses;
  private long messageCount;
  private long startCount;

  @BeforeEach
  void connectAndChangeAddresses() throws IOException {
    fixture = new TransportFixture();
    addresses = new ArrayList<>(fixture.addresses);
    startReplica(A);
    startReplica(B);
    exchangeMessages();
    fixture.advanceClock(Duration.ofSeconds(1));
    List<InetSocketAddress> newAddresses = LoopbackAddresses.findUnusedAddresses(2);
    addresses.set(A, newAddresses.get(A));
    addresses.set(B, newAddresses.get(B));
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void linksStayOpenWhileNothingListensAtTheNewAddresses() {
    endpoints[B].linkEvents.clear();

    fixture.advanceClock(Duration.ofSeconds(2));

    assertThat(endpoints[B].linkEvents).noneMatch(event -> event.peer() == A);
    exchangeMessages();
  }

  @Test
  void replicasReachEachOtherAfterEachRestart() throws IOException {
    for (int replica : new int[] {A, B}) {
      fixture.stopEndpoint(endpoints[replica]);
      startReplica(replica);

      exchangeMessages();
    }
  }

  private void startReplica(int replica) throws IOException {
    TransportOptions defaults = fixture.createOptions(replica, ++startCount);
    endpoints[replica] =
        fixture.startEndpoint(
            new TransportOptions(
                defaults.clusterId(),
                LogId.deriveFrom(defaults.clusterId()),
                defaults.replica(),
                addresses.get(replica),
                addresses,
                null,
                fixture.distantRoundTrip));
  }

  private void exchangeMessages() {
    Message message = new Message.CatchUpReply(1, ++messageCount);
    fixture.waitUntil(
        () -> {
          endpoints[A].transport.sendMessage(ReplicaSets.of(B), message);
          endpoints[B].transport.sendMessage(ReplicaSets.of(A), message);
          fixture.stepClock(Duration.ofMillis(1));
          return hasReceived(A, message) && hasReceived(B, message);
        });
  }

  private boolean hasReceived(int replica, Message message) {
    return endpoints[replica].deliveries.stream().anyMatch(next -> next.message().equals(message));
  }
}
