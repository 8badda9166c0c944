package io.sunlog.node.transport;

import static io.sunlog.node.transport.TransportFixture.MEMBERSHIP;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.sunlog.core.model.log.LogId;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.codec.MessageCodec;
import io.sunlog.node.transport.TransportFixture.Delivery;
import io.sunlog.node.transport.TransportFixture.Endpoint;
import io.sunlog.node.transport.TransportFixture.RawSocket;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TransportTest {
  private static final int A = 0;
  private static final int B = 1;
  private static final int C = 2;
  private static final Message CONTROL_MESSAGE =
      new Message.VoteReply(1, true, 2, DurableWatermark.NONE);
  private static final Message DATA_MESSAGE = createDataMessage(0);
  private static final Message BULK_MESSAGE =
      new Message.Fetch(new TransferObject.CommittedLog(0), 0, 1, 1, 0);

  private TransportFixture fixture;
  private Endpoint endpointA;
  private long lastStreamNumber;

  @BeforeEach
  void createFixture() throws IOException {
    fixture = new TransportFixture();
    startEndpointA();
  }

  @AfterEach
  void closeFixture() {
    fixture.close();
  }

  @Test
  void multicastsInOrderWithTheSenderAndItsBootId() throws IOException {
    Endpoint endpointB = startConnectedEndpoint(B, 200);
    Endpoint endpointC = startConnectedEndpoint(C, 300);
    List<Message> messages =
        LongStream.range(1, 5000).mapToObj(TransportTest::createDataMessage).toList();

    messages.forEach(message -> endpointA.transport.sendMessage(0b110, message));

    for (Endpoint receiver : List.of(endpointB, endpointC)) {
      fixture.waitUntil(() -> receiver.deliveries.size() == messages.size());
      assertThat(receiver.deliveries)
          .isEqualTo(messages.stream().map(message -> new Delivery(A, 100, message)).toList());
    }
  }

  @Test
  void reconnectsWithoutBackoffWhenARestartedPeerConnects() throws IOException {
    fixture.stopEndpoint(startConnectedEndpoint(B, 200));
    fixture.waitUntil(() -> endpointA.hasWarning("closed by the peer"));
    endpointA.transport.sendMessage(ReplicaSets.of(B), createDataMessage(99));

    // The clock is stopped, so no backoff can expire.
    Endpoint restarted = fixture.startEndpoint(fixture.createOptions(B, 201));

    assertThat(sendUntilReceived(endpointA, B, restarted, DATA_MESSAGE))
        .as("a message sent while disconnected is dropped")
        .containsOnly(new Delivery(A, 100, DATA_MESSAGE));
    assertThat(sendUntilReceived(restarted, A, endpointA, DATA_MESSAGE))
        .containsOnly(new Delivery(B, 201, DATA_MESSAGE));
  }

  @Test
  void replacesOpenConnectionsWhenThePeerHasANewBootId() {
    List<RawSocket> accepted = acceptLanesAsB(200);
    RawSocket formerBoot = connectAsB(200, Lane.DATA);

    connectAsB(201, Lane.CONTROL);

    fixture.waitUntil(() -> formerBoot.isClosed() && accepted.size() == 6);
    fixture.waitUntil(() -> accepted.subList(0, 3).stream().allMatch(RawSocket::isClosed));
    assertThat(accepted.subList(3, 6)).noneMatch(RawSocket::isClosed);
  }

  @Test
  void reportsOnlyLaterStreamsOfTheSameBootAsReopened() {
    connectAsB(200, Lane.DATA, 1);
    connectAsB(200, Lane.DATA, 1);
    connectAsB(201, Lane.DATA, 2);
    connectAsB(201, Lane.CONTROL, 3);

    connectAsB(201, Lane.DATA, 4);

    assertThat(endpointA.linkEvents)
        .extracting(TransportFixture.ObservedLinkEvent::event)
        .containsOnlyOnce(LinkEvent.DATA_STREAM_REOPENED)
        .doesNotContain(LinkEvent.CONTROL_STREAM_REOPENED);
  }

  @Test
  void replacesHalfOpenConnectionsAfterTheIdleTimeout() {
    List<RawSocket> accepted = acceptLanesAsB(200);
    RawSocket inbound = connectAsB(200, Lane.DATA);

    fixture.advanceClock(Duration.ofMillis(2500));
    assertThat(accepted).hasSize(3).noneMatch(RawSocket::isClosed);
    assertThat(inbound.isClosed()).isFalse();

    fixture.advanceClock(Duration.ofSeconds(1));
    fixture.waitUntil(() -> inbound.isClosed() && accepted.size() == 6);
    assertThat(endpointA.warnings).anyMatch(text -> text.contains("nothing received within 3 s"));
  }

  @Test
  void keepsIdleConnectionsAndSurvivesItsOwnPause() throws IOException {
    Endpoint endpointB = startConnectedEndpoint(B, 200);
    endpointA.warnings.clear();

    fixture.advanceClock(Duration.ofSeconds(5));
    fixture.stepClock(Duration.ofSeconds(20));
    fixture.advanceClock(Duration.ofSeconds(1));

    assertThat(endpointA.warnings)
        .noneMatch(text -> text.contains("to b") || text.contains("\"b\""));
    assertThat(endpointB.warnings).allMatch(text -> text.contains("to c"));
    endpointA.transport.sendMessage(ReplicaSets.of(B), BULK_MESSAGE);
    fixture.waitUntil(() -> !endpointB.deliveries.isEmpty());
  }

  @Test
  void closesConnectionsWithoutAHandshake() {
    List<RawSocket> accepted = fixture.listenWithRawSockets(B);
    RawSocket inbound = fixture.connectRawSocket(A);
    advanceClockUntilAccepted(accepted, Lane.values().length);

    fixture.advanceClock(Connection.HANDSHAKE_TIMEOUT.plusMillis(500));

    fixture.waitUntil(() -> inbound.isClosed() && accepted.getFirst().isClosed());
    assertThat(endpointA.warnings)
        .filteredOn(text -> text.contains("no valid handshake"))
        .hasSize(2);
  }

  @Test
  void closesTheOldestUnidentifiedConnectionBeyondTheCap() throws IOException {
    List<RawSocket> sockets =
        Stream.generate(() -> fixture.connectRawSocket(A))
            .limit(InboundConnections.MAX_UNIDENTIFIED_COUNT + 1)
            .toList();

    fixture.waitUntil(sockets.getFirst()::isClosed);
    assertThat(sockets).filteredOn(RawSocket::isClosed).hasSize(1);
    Endpoint endpointB = fixture.startEndpoint(fixture.createOptions(B, 200));
    assertThat(sendUntilReceived(endpointB, A, endpointA, DATA_MESSAGE)).isNotEmpty();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void floodFromOneHostClosesNoConnectionOfAnother() {
    RawSocket otherSocket = fixture.connectRawSocketFromOtherHost(A);
    List<RawSocket> flood =
        Stream.generate(() -> fixture.connectRawSocket(A))
            .limit(InboundConnections.MAX_UNIDENTIFIED_COUNT + 1)
            .toList();

    fixture.waitUntil(() -> otherSocket.isClosed() || flood.get(1).isClosed());
    assertThat(otherSocket.isClosed()).isFalse();
  }

  @Test
  void keepsOnlyTheNewestStreamOfALane() {
    RawSocket oldest = connectAsB(200, Lane.DATA);
    RawSocket lateHandshake = fixture.connectRawSocket(A);
    lastStreamNumber++;
    RawSocket newest = connectAsB(200, Lane.DATA);
    fixture.waitUntil(oldest::isClosed);

    lateHandshake.sendBytes(encodeHandshakeOfB(200, Lane.DATA, lastStreamNumber - 1));
    fixture.waitUntil(lateHandshake::isClosed);
    newest.sendBytes(encodeSegment(0, encodeFrame(DATA_MESSAGE)));

    fixture.waitUntil(() -> !endpointA.deliveries.isEmpty());
    assertThat(endpointA.deliveries).containsExactly(new Delivery(B, 200, DATA_MESSAGE));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void refusesALateConnectionAfterTheNewestStreamHasClosed(long lateStreamNumber) {
    RawSocket lateHandshake = fixture.connectRawSocket(A);
    var _ = connectAsB(200, Lane.DATA, 2).channel.close();
    fixture.waitUntil(() -> endpointA.hasWarning("closed by the peer"));

    lateHandshake.sendBytes(
        Unpooled.wrappedBuffer(
            encodeHandshakeOfB(200, Lane.DATA, lateStreamNumber),
            encodeSegment(0, encodeFrame(DATA_MESSAGE))));

    fixture.waitUntil(() -> lateHandshake.isClosed() || !endpointA.deliveries.isEmpty());
    assertThat(endpointA.deliveries).isEmpty();
  }

  @Test
  void joinsTheConnectionsOfAStreamUpToTheCap() {
    List<RawSocket> sockets =
        Stream.generate(() -> connectAsB(200, Lane.DATA, 1))
            .limit(ConnectionGroup.MAX_CONNECTION_COUNT)
            .toList();
    RawSocket excess = fixture.connectRawSocket(A);
    excess.sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1));
    fixture.waitUntil(excess::isClosed);
    ByteBuf frame = encodeFrame(DATA_MESSAGE);
    ByteBuf prefix = frame.readSlice(5);

    sockets.getFirst().sendBytes(encodeSegment(5, frame));
    sockets.getLast().sendBytes(encodeSegment(0, prefix));

    fixture.waitUntil(() -> !endpointA.deliveries.isEmpty());
    assertThat(endpointA.deliveries).containsExactly(new Delivery(B, 200, DATA_MESSAGE));
    assertThat(sockets).noneMatch(RawSocket::isClosed);
  }

  @Test
  void opensSeveralConnectionsToADistantPeerAndClosesThemTogether() throws IOException {
    restartAWithDistantPeers();
    List<RawSocket> accepted = acceptLanesAsB(200);
    for (int count = 4; count <= 6; count++) {
      advanceClockUntilAccepted(accepted, count);
      accepted.getLast().sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1));
    }

    var _ = accepted.get(3).channel.close();

    fixture.waitUntil(() -> accepted.stream().filter(RawSocket::isClosed).count() == 4);
    assertThat(accepted.subList(3, 6)).allMatch(RawSocket::isClosed);
  }

  @Test
  void keepsADistantLinkWhoseIdleConnectionTimesOut() throws IOException {
    restartAWithDistantPeers();
    List<RawSocket> accepted = acceptLanesAsB(200);
    for (int count = 4; count <= 6; count++) {
      advanceClockUntilAccepted(accepted, count);
      accepted.getLast().sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1));
    }
    RawSocket silent = accepted.remove(3);
    List<RawSocket> others = List.copyOf(accepted);

    fixture.waitUntil(
        () -> {
          others.forEach(socket -> socket.sendBytes(Frames.createKeepalive()));
          fixture.advanceClock(Duration.ofMillis(100));
          return silent.isClosed() && accepted.size() > others.size();
        });

    assertThat(others).noneMatch(RawSocket::isClosed);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DATA", "BULK"})
  void reportsAMessageThatArrivesSlowly(Lane lane) {
    RawSocket socket = connectAsB(200, lane);
    ByteBuf segment =
        encodeSegment(0, encodeFrame(lane == Lane.DATA ? DATA_MESSAGE : BULK_MESSAGE));
    LinkEvent expected =
        lane == Lane.DATA ? LinkEvent.PARTIAL_DATA_MESSAGE : LinkEvent.PARTIAL_BULK_MESSAGE;
    fixture.advanceClock(Duration.ofMillis(100));

    socket.sendBytes(segment.readRetainedSlice(10));
    fixture.waitUntil(
        () ->
            endpointA.linkEvents.contains(new TransportFixture.ObservedLinkEvent(B, expected, 0)));
    socket.sendBytes(segment);

    fixture.waitUntil(() -> endpointA.deliveries.size() == 1);
  }

  @Test
  void deliversABurstAboveTheCongestionWindowsInOrder() throws IOException {
    restartAWithDistantPeers();
    Endpoint endpointB = startConnectedEndpoint(B, 200);
    fixture.advanceClock(Duration.ofMillis(300));
    List<Long> terms = LongStream.rangeClosed(1, 200).boxed().toList();

    for (long term : terms) {
      endpointA.transport.sendMessage(
          ReplicaSets.of(B), new Message.ControllerState(term, new byte[100_000]));
    }

    fixture.waitUntil(() -> endpointB.deliveries.size() == terms.size());
    assertThat(endpointB.deliveries)
        .map(delivery -> ((Message.ControllerState) delivery.message()).term())
        .isEqualTo(terms);
  }

  @Test
  void dropsMessagesBeyondTheBufferWithoutDelayingOtherLanes() throws IOException {
    Endpoint endpointB = startConnectedEndpoint(B, 200);
    int messageBytes = 1 << 20;
    for (int term = 1; term <= 40; term++) {
      endpointA.transport.sendMessage(
          ReplicaSets.of(B), new Message.ControllerState(term, new byte[messageBytes]));
    }
    endpointA.transport.sendMessage(ReplicaSets.of(B), CONTROL_MESSAGE);
    endpointA.transport.sendMessage(ReplicaSets.of(B), DATA_MESSAGE);

    fixture.waitUntil(() -> endpointB.deliveries.contains(new Delivery(A, 100, DATA_MESSAGE)));

    List<Message> received = endpointB.deliveries.stream().map(Delivery::message).toList();
    assertThat(received).filteredOn(Message.ControllerState.class::isInstance).hasSize(31);
    assertThat(received.indexOf(CONTROL_MESSAGE)).isBetween(0, 30);
    assertThat(endpointA.warnings).filteredOn(text -> text.contains("DATA send buffer")).hasSize(1);
  }

  @Test
  void boundsTheBufferOfAPeerThatDoesNotRead() {
    List<RawSocket> accepted = acceptLanesAsB(200);
    accepted.forEach(socket -> socket.channel.config().setAutoRead(false));
    Message message = new Message.ControllerState(1, new byte[1 << 20]);

    for (int count = 0; count < 100 && !endpointA.hasWarning("send buffer"); count++) {
      endpointA.transport.sendMessage(ReplicaSets.of(B), message);
      endpointA.transport.writeQueuedMessages();
    }

    assertThat(endpointA.warnings).anyMatch(text -> text.contains("DATA send buffer"));
  }

  @Test
  void dropsAMessageAboveTheFrameLimit() throws IOException {
    Endpoint endpointB = startConnectedEndpoint(B, 200);

    endpointA.transport.sendMessage(
        ReplicaSets.of(B), new Message.ControllerState(1, new byte[MessageFrames.MAX_BODY_BYTES]));

    assertThat(sendUntilReceived(endpointA, B, endpointB, DATA_MESSAGE))
        .containsOnly(new Delivery(A, 100, DATA_MESSAGE));
    assertThat(endpointA.warnings).anyMatch(text -> text.contains("exceeds the frame limit"));
  }

  @Test
  void closesAConnectionThatSendsAMalformedFrame() {
    ByteBuf corrupted = encodeSegment(0, encodeFrame(DATA_MESSAGE));
    corrupted.setByte(corrupted.writerIndex() - 1, 0x55);

    assertSegmentRejected(corrupted, "checksum");
    assertFrameRejected(
        Unpooled.buffer().writeMedium(MessageFrames.MAX_BODY_BYTES + 1), "exceeds the limit");
    assertFrameRejected(encodeFrame(CONTROL_MESSAGE), "CONTROL message arrived on the DATA lane");
    assertFrameRejected(encodeFrame(new Message.ReadProbe(3, 1, 1, false, 0)), "gateway");
  }

  @Test
  void refusesAnotherCluster() throws IOException {
    Endpoint other = startMismatchedEndpointAtB("other\nline", MEMBERSHIP, Limits.DEFAULT, B);

    assertRefused(other, "the cluster id is \"other?line\", expected \"cluster\"");
    fixture.waitUntil(() -> other.hasWarning("is \"cluster\", expected \"other?line\""));
  }

  @Test
  void refusesAnotherLog() {
    Handshake local =
        Handshake.createLocal(
            fixture.createOptions(
                "cluster", MEMBERSHIP, Limits.DEFAULT, B, 1, new InetSocketAddress(0)));
    LogId logId = new LogId(new UUID(1, 2));
    TransportOptions options =
        new TransportOptions(
            "cluster",
            logId,
            new ReplicaOptions(MEMBERSHIP, A, 1, TuningPolicy.AUTOMATIC, Limits.DEFAULT),
            new InetSocketAddress(0),
            List.of(),
            null,
            Duration.ZERO);

    Handshake received =
        Handshake.readFrom(Handshake.createLocal(options).addressTo("b", Lane.CONTROL, 1).encode());

    assertThat(received.findMismatch(local))
        .isEqualTo("the log id is \"%s\", expected \"%s\"", logId, local.logId());
  }

  @Test
  void refusesAnotherMembership() throws IOException {
    Membership reordered = TransportFixture.createMembership("a", "c", "b");

    assertRefused(
        startMismatchedEndpointAtB("cluster", reordered, Limits.DEFAULT, C), "the digest");
  }

  @Test
  void refusesOtherSessionLimits() throws IOException {
    Limits limits = new Limits.Builder().setSessionWindow(7).build();

    assertRefused(
        startMismatchedEndpointAtB("cluster", MEMBERSHIP, limits, B),
        "sessionWindow is \"7\", expected \"" + Limits.DEFAULT.sessionWindow());
  }

  @Test
  void refusesAnotherReplicaAtAPeersAddress() throws IOException {
    Endpoint other = startMismatchedEndpointAtB("cluster", MEMBERSHIP, Limits.DEFAULT, C);

    fixture.advanceClock(Duration.ofMillis(500));

    fixture.waitUntil(() -> endpointA.hasWarning("the replica id is \"c\", expected \"b\""));
    assertThat(other.warnings)
        .anyMatch(text -> text.contains("receiver id is \"b\", expected \"c\""));
  }

  @Test
  void refusesAnotherProtocolOrVersion() {
    fixture.connectRawSocket(A).sendBytes(Unpooled.buffer().writeLong(0x474554202F204854L));
    fixture
        .connectRawSocket(A)
        .sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1).setShort(4, 99).setShort(6, 98));
    fixture.connectRawSocket(A).sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1).setShort(4, 1));
    fixture
        .connectRawSocket(A)
        .sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1).setShort(4, 3).setShort(6, 2));

    fixture.waitUntil(() -> endpointA.hasWarning("not a sunlog replica"));
    fixture.waitUntil(
        () -> endpointA.hasWarning("98 to 99, and this replica 4 to 5; upgrade this replica"));
    fixture.waitUntil(
        () -> endpointA.hasWarning("1 to 1, and this replica 4 to 5; upgrade the peer"));
    fixture.waitUntil(
        () -> endpointA.hasWarning("2 to 3, and this replica 4 to 5; upgrade the peer"));
    assertThat(endpointA.deliveries).isEmpty();
  }

  @Test
  void acceptsALaterReleaseWhoseVersionsOverlap() {
    RawSocket socket = fixture.connectRawSocket(A);
    socket.sendBytes(encodeHandshakeOfB(200, Lane.DATA, 1).setShort(4, 99));
    socket.sendBytes(encodeSegment(0, encodeFrame(DATA_MESSAGE)));

    fixture.waitUntil(() -> !endpointA.deliveries.isEmpty());
    assertThat(endpointA.deliveries).containsExactly(new Delivery(B, 200, DATA_MESSAGE));
  }

  @Test
  void namesAListenAddressThatIsInUse() {
    assertThatThrownBy(() -> fixture.startEndpoint(fixture.createOptions(A, 101)))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(":" + fixture.addresses.get(A).getPort());
  }

  private static Message createDataMessage(long round) {
    return new Message.ReadProbe(A, 1, round, false, 0);
  }

  private static ByteBuf encodeFrame(Message message) {
    ByteBuf frame = Unpooled.buffer();
    ByteBuf body = Unpooled.buffer();
    new MessageCodec(MEMBERSHIP.getReplicaCount()).encodeMessage(message, body);
    MessageFrames.writeFrame(body, frame);
    return frame;
  }

  private static ByteBuf encodeSegment(long offset, ByteBuf bytes) {
    return Segments.encodeSegments(UnpooledByteBufAllocator.DEFAULT, offset, bytes);
  }

  private ByteBuf encodeHandshakeOfB(long bootId, Lane lane, long streamNumber) {
    return Handshake.createLocal(fixture.createOptions(B, bootId))
        .addressTo("a", lane, streamNumber)
        .encode();
  }

  /** Returns a socket whose handshake A has accepted. */
  private RawSocket connectAsB(long bootId, Lane lane) {
    return connectAsB(bootId, lane, ++lastStreamNumber);
  }

  private RawSocket connectAsB(long bootId, Lane lane, long streamNumber) {
    RawSocket socket = fixture.connectRawSocket(A);
    socket.sendBytes(encodeHandshakeOfB(bootId, lane, streamNumber));
    fixture.waitUntil(socket.input::isReadable);
    return socket;
  }

  /** Completes the handshakes of A's links to B, and then stays silent. */
  private List<RawSocket> acceptLanesAsB(long bootId) {
    List<RawSocket> accepted = fixture.listenWithRawSockets(B);
    advanceClockUntilAccepted(accepted, Lane.values().length);
    accepted.forEach(socket -> socket.sendBytes(encodeHandshakeOfB(bootId, Lane.DATA, 1)));
    fixture.advanceClock(Duration.ofMillis(50));
    return accepted;
  }

  private void restartAWithDistantPeers() throws IOException {
    assumeTrue(Epoll.isAvailable(), "only Linux reports round trips and congestion windows");
    fixture.stopEndpoint(endpointA);
    fixture.distantRoundTrip = Duration.ZERO;
    startEndpointA();
  }

  private void startEndpointA() throws IOException {
    endpointA = fixture.startEndpoint(fixture.createOptions(A, 100));
    fixture.waitUntil(
        () -> endpointA.hasWarning("connection to b") && endpointA.hasWarning("connection to c"));
  }

  private void advanceClockUntilAccepted(List<RawSocket> accepted, int expectedCount) {
    fixture.waitUntil(
        () -> {
          fixture.stepClock(Duration.ofMillis(1));
          return accepted.size() == expectedCount;
        });
  }

  /** Starts {@code replica} and waits until each of A's lanes to it has delivered a message. */
  private Endpoint startConnectedEndpoint(int replica, long bootId) throws IOException {
    Endpoint endpoint = fixture.startEndpoint(fixture.createOptions(replica, bootId));
    for (Message message : List.of(CONTROL_MESSAGE, BULK_MESSAGE, DATA_MESSAGE)) {
      sendUntilReceived(endpointA, replica, endpoint, message);
    }
    // A lane keeps its order, so no earlier DATA_MESSAGE is in flight after this one.
    Delivery marker = new Delivery(A, 100, createDataMessage(-1));
    endpointA.transport.sendMessage(ReplicaSets.of(replica), marker.message());
    fixture.waitUntil(() -> endpoint.deliveries.contains(marker));
    endpoint.deliveries.clear();
    return endpoint;
  }

  private List<Delivery> sendUntilReceived(
      Endpoint sender, int recipient, Endpoint receiver, Message message) {
    fixture.waitUntil(
        () -> {
          if (receiver.deliveries.stream().anyMatch(next -> next.message().equals(message))) {
            return true;
          }
          sender.transport.sendMessage(ReplicaSets.of(recipient), message);
          return false;
        });
    return receiver.deliveries;
  }

  private Endpoint startMismatchedEndpointAtB(
      String clusterId, Membership membership, Limits limits, int self) throws IOException {
    return fixture.startEndpoint(
        fixture.createOptions(clusterId, membership, limits, self, 200, fixture.addresses.get(B)));
  }

  /** Checks that both of A's directions report {@code mismatch} once, and that nothing passes. */
  private void assertRefused(Endpoint other, String mismatch) {
    for (int attempt = 0; attempt < 100; attempt++) {
      endpointA.transport.sendMessage(ReplicaSets.of(B), DATA_MESSAGE);
      other.transport.sendMessage(ReplicaSets.of(A), DATA_MESSAGE);
      fixture.advanceClock(Duration.ofMillis(10));
    }
    fixture.waitUntil(
        () -> endpointA.warnings.stream().filter(text -> text.contains(mismatch)).count() == 2);
    assertThat(endpointA.deliveries).isEmpty();
    assertThat(other.deliveries).isEmpty();
  }

  private void assertFrameRejected(ByteBuf frame, String expectedWarning) {
    assertSegmentRejected(
        encodeSegment(0, Unpooled.wrappedBuffer(frame, encodeFrame(DATA_MESSAGE))),
        expectedWarning);
  }

  private void assertSegmentRejected(ByteBuf segment, String expectedWarning) {
    RawSocket socket = connectAsB(200, Lane.DATA);
    socket.sendBytes(segment);

    fixture.waitUntil(socket::isClosed);
    assertThat(endpointA.warnings).anyMatch(text -> text.contains(expectedWarning));
    assertThat(endpointA.deliveries).isEmpty();
  }
}
