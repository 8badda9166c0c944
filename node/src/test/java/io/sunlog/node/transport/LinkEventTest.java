package io.sunlog.node.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.node.transport.TransportFixture.Endpoint;
import io.sunlog.node.transport.TransportFixture.ObservedLinkEvent;
import io.sunlog.node.transport.TransportFixture.RawSocket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LinkEventTest {
  private static final int PEER = 1;
  private static final Message DATA_MESSAGE = new Message.ControllerState(1, new byte[1]);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsClosedStreamAfterItsLastMessageAndThenFailedReconnection(boolean distant)
      throws IOException {
    try (TransportFixture fixture = new TransportFixture()) {
      if (distant) {
        fixture.distantRoundTrip = Duration.ZERO;
      }
      Endpoint observer = fixture.startEndpoint(fixture.createOptions(0, 100));
      Endpoint peer = fixture.startEndpoint(fixture.createOptions(PEER, 200));
      fixture.waitUntil(
          () -> {
            observer.transport.sendMessage(ReplicaSets.of(PEER), DATA_MESSAGE);
            return !peer.deliveries.isEmpty();
          });
      fixture.advanceClock(Duration.ofMillis(500));
      observer.linkEvents.clear();

      peer.transport.sendMessage(ReplicaSets.of(0), DATA_MESSAGE);
      peer.transport.writeQueuedMessages();
      fixture.stopEndpoint(peer);
      fixture.waitUntil(
          () -> {
            fixture.advanceClock(Duration.ofMillis(10));
            return observer.linkEvents.contains(
                new ObservedLinkEvent(PEER, LinkEvent.CONNECT_FAILED, 1));
          });

      assertThat(observer.linkEvents)
          .filteredOn(observed -> observed.event() == LinkEvent.DATA_STREAM_CLOSED)
          .containsExactly(new ObservedLinkEvent(PEER, LinkEvent.DATA_STREAM_CLOSED, 1));
    }
  }

  /** A proxy accepts a connection before it finds that its target is gone. */
  @Test
  void reportsFailureOfConnectionThatEndsBeforeTheHandshake() throws IOException {
    try (TransportFixture fixture = new TransportFixture()) {
      List<RawSocket> accepted = fixture.listenWithRawSockets(PEER);
      Endpoint observer = fixture.startEndpoint(fixture.createOptions(0, 100));
      fixture.waitUntil(() -> accepted.size() == Lane.values().length);
      assertThat(observer.linkEvents).noneMatch(observed -> observed.peer() == PEER);

      for (RawSocket socket : accepted) {
        var _ = socket.channel.close();
      }

      fixture.waitUntil(
          () ->
              observer.linkEvents.contains(
                  new ObservedLinkEvent(PEER, LinkEvent.CONNECT_FAILED, 0)));
    }
  }
}
