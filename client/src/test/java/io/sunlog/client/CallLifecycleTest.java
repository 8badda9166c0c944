package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Calls with a timeout of 5 s, on two connections to one scripted replica, in simulated time. */
class CallLifecycleTest {
  private static final long TIMEOUT_MILLIS = 5000;

  private static final long REVISION = 7;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Request> receivedRequests = new ArrayList<>();
  private Predicate<Request> unansweredRequests = request -> false;
  private long policyDelayMillis = TIMEOUT_MILLIS / 2;
  private int connectionCount;
  private int silentConnectionNumber = -1;
  private boolean refusesClientIds;
  private final Dispatcher dispatcher = createDispatcher();
  private final Session session = createSession(dispatcher, 0);

  @Test
  void allResendsOfAnUnsentWriteHaveOneIdentity() {
    Result.Unknown<Response> unsent = executeUnsentRequest(createOrder("ada"));
    assertThat(unsent.getWriteIdentity()).isEmpty();

    awaitResult(session.resendWrite(unsent));
    awaitResult(session.resendWrite(unsent));
    awaitResult(createSession(dispatcher, 1).executeRequest(unsent.request()));

    assertThat(listOrderIdentities()).hasSize(3).containsOnly(listOrderIdentities().get(0));
    assertThat(listOrderIdentities().get(0).clientId()).startsWith("issued");
  }

  @Test
  void anotherClientGivesAnUnsentWriteNoNewIdentity() {
    Result.Unknown<Response> unsent = executeUnsentRequest(createOrder("ada"));

    Result<Response> result =
        awaitResult(createSession(createDispatcher(), 0).executeRequest(unsent.request()));

    assertThat(result).isInstanceOf(Result.Unknown.class);
    assertThat(result.getReason()).isEqualTo("session_expired");
    assertThat(listOrderIdentities()).isEmpty();
  }

  @Test
  void allResendsOfAnUnsentChangeHaveOneIdentity() {
    Result.Unknown<Response> unsent = executeUnsentRequest(createMove());
    policyDelayMillis = 1;

    awaitResult(session.resendWrite(unsent));
    awaitResult(session.resendWrite(unsent));

    List<WriteIdentity> identities = listMoves().stream().map(WriteIdentity::readFrom).toList();
    assertThat(identities).hasSize(2).containsOnly(identities.get(0));
    assertThat(identities.get(0).clientId()).startsWith("issued");
  }

  @Test
  void resendOfASentChangeKeepsItsIdentityAndRevision() {
    runFor(1000);
    unansweredRequests = Request::hasMoveLeader;
    var unknown = (Result.Unknown<Response>) awaitResult(session.executeRequest(createMove()));
    unansweredRequests = request -> false;

    assertThat(awaitResult(session.resendWrite(unknown))).isInstanceOf(Result.Ok.class);

    assertThat(receivedRequests).filteredOn(Request::hasGetPolicy).hasSize(1);
    assertThat(listMoves())
        .hasSizeGreaterThan(1)
        .map(Request::getMoveLeader)
        .containsOnly(unknown.request().getMoveLeader());
    assertThat(unknown.request().getMoveLeader().getExpectedRevision()).isEqualTo(REVISION);
  }

  @Test
  void changeWithARevisionIsSentWithoutARead() {
    runFor(1000);

    awaitResult(session.executeRequest(ChangeFields.setExpectedRevision(createMove(), 3)));

    assertThat(receivedRequests).noneMatch(Request::hasGetPolicy);
    assertThat(listMoves())
        .map(move -> move.getMoveLeader().getExpectedRevision())
        .containsExactly(3L);
  }

  @Test
  void unpairedSurrogateIsInvalidAndNotSent() {
    Result<Response> result =
        awaitResult(session.executeRequest(createOrder("ada" + (char) 0xd83c)));

    assertThat(result).isInstanceOf(Result.Invalid.class);
    assertThat(result.response().getMessage()).contains("buyer");
    assertThat(listOrderIdentities()).isEmpty();
    assertThat(awaitResult(session.executeRequest(createOrder("ada🎫"))))
        .isInstanceOf(Result.Ok.class);
  }

  @Test
  void lookupWithAnUnpairedSurrogateIsInvalid() {
    String text = "ada" + (char) 0xd83c;
    Request.Builder orders = Request.newBuilder();
    orders.getListBuyerOrdersBuilder().setBuyer(text);
    Request.Builder codes = Request.newBuilder();
    codes.getListAccessCodesBuilder().setEventId("e").setCode(text);

    for (Request lookup : List.of(orders.build(), codes.build())) {
      assertThat(awaitResult(session.executeRequest(lookup)).response().getMessage())
          .contains("unpaired surrogate");
    }
  }

  @Test
  void requestsForClientIdsStayWithinTheRetryBudget() {
    refusesClientIds = true;

    for (int count = 0; count < 2000; count++) {
      var unused = createSession(dispatcher, 0).acquireClientId();
      runFor(5);
    }
    runFor(TIMEOUT_MILLIS);

    assertThat(receivedRequests.stream().filter(Request::hasCreateClient).count())
        .isBetween(2000L, 4000L);
  }

  @Test
  void changeEndsWithinOneTimeoutOfItsSubmission() {
    runFor(1000);
    var result = session.executeRequest(createMove());
    unansweredRequests = Request::hasMoveLeader;

    runFor(TIMEOUT_MILLIS + 20);

    assertThat(result).isCompletedWithValueMatching(value -> value.getReason().equals("timeout"));
  }

  @Test
  void silentConnectionWithoutProbesIsReplaced() {
    runFor(1000);
    silentConnectionNumber = 1;
    Session second = createSession(dispatcher, 1);
    List<String> reasons = new ArrayList<>();

    for (int count = 0; count < 4; count++) {
      reasons.add(awaitResult(second.executeRequest(createOrder("ada"))).getReason());
    }

    assertThat(reasons).containsOnly("");
    assertThat(connectionCount).isEqualTo(3);
  }

  @Test
  void idleSilentConnectionIsReplacedWhileACallIsPendingOnAnother() {
    runFor(1000);
    Session second = createSession(dispatcher, 1);
    awaitResult(second.executeRequest(createOrder("ada")));
    silentConnectionNumber = 1;
    unansweredRequests = Request::hasCreateOrder;
    awaitResult(session.executeRequest(createOrder("ada")));
    unansweredRequests = request -> false;

    var result = second.executeRequest(createOrder("ada"));
    runFor(10);

    assertThat(result).isCompletedWithValueMatching(Result.Ok.class::isInstance);
  }

  @Test
  void silentFirstConnectionIsReplacedWhileTheSecondResponds() {
    runFor(1000);
    awaitResult(session.acquireClientId());
    silentConnectionNumber = 0;
    var unused = session.executeRequest(createOrder("ada"));

    runOrders(createSession(dispatcher, 1), 10_000);

    var result = session.executeRequest(createOrder("ada"));
    runFor(10);
    assertThat(result).isCompletedWithValueMatching(Result.Ok.class::isInstance);
  }

  @Test
  void lostProbeIsRepeatedWhileOtherRequestsAreAnswered() {
    runFor(1000);
    unansweredRequests = Request::hasGetStatus;
    runOrders(session, 1000);
    unansweredRequests = request -> false;
    receivedRequests.clear();

    runOrders(session, 7000);

    assertThat(receivedRequests).anyMatch(Request::hasGetStatus);
  }

  @Test
  void secondConnectionThatAnswersProbesIsKept() {
    runFor(1000);
    unansweredRequests = Request::hasCreateOrder;

    awaitResult(createSession(dispatcher, 1).executeRequest(createOrder("ada")));

    assertThat(connectionCount).isEqualTo(2);
    assertThat(listOrderIdentities()).hasSize(1);
  }

  private void runOrders(Session orderSession, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      var unused = orderSession.executeRequest(createOrder("ada"));
      runFor(100);
    }
  }

  private Result.Unknown<Response> executeUnsentRequest(Request request) {
    unansweredRequests = received -> !received.hasGetStatus();
    Result<Response> result = awaitResult(session.executeRequest(request));
    unansweredRequests = received -> false;
    runFor(TIMEOUT_MILLIS);
    return (Result.Unknown<Response>) result;
  }

  private List<WriteIdentity> listOrderIdentities() {
    return receivedRequests.stream()
        .filter(Request::hasCreateOrder)
        .map(WriteIdentity::readFrom)
        .toList();
  }

  private static Request createOrder(String buyer) {
    Request.Builder request = Request.newBuilder();
    request.getCreateOrderBuilder().setEventId("e").setBuyer(buyer).setCount(2);
    return request.build();
  }

  private static Request createMove() {
    Request.Builder request = Request.newBuilder();
    request.getMoveLeaderBuilder().setReplicaId("a");
    return request.build();
  }

  private <T> Result<T> awaitResult(CompletableFuture<Result<T>> result) {
    while (!result.isDone()) {
      runFor(1);
    }
    return result.join();
  }

  private void runFor(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  private static Session createSession(Dispatcher dispatcher, int routingKey) {
    return new Session(null, dispatcher, new Sequencer(dispatcher, routingKey, null));
  }

  private List<Request> listMoves() {
    return receivedRequests.stream().filter(Request::hasMoveLeader).toList();
  }

  private Dispatcher createDispatcher() {
    channel.freezeTime();
    EventLoop loop = channel.eventLoop();
    Dispatcher created =
        new Dispatcher(
            new ClientOptions(List.of("replica:1")).setTimeout(Duration.ofMillis(TIMEOUT_MILLIS)),
            new ConnectionFactory(Transport.STREAM, endpoint -> 2, loop, loop, null, false, false),
            (endpoint, listener) -> new ScriptedConnection(listener));
    created.startTicks();
    return created;
  }

  private Response createResponse(Request request) {
    Response.Builder response = FakeReplica.OK.toBuilder();
    if (request.hasGetStatus()) {
      response.getStatusBuilder().setReady(true);
    } else if (request.hasCreateClient() && refusesClientIds) {
      return Responses.createUnknown(Responses.OVERLOADED, "");
    } else if (request.hasCreateClient()) {
      response.getClientBuilder().setClientId("issued-" + receivedRequests.size());
    } else if (request.hasGetPolicy()) {
      response.getPolicyResultBuilder().setRevision(REVISION);
    }
    return response.build();
  }

  private final class ScriptedConnection implements Connection {
    private final int number = connectionCount++;
    private final Listener listener;

    ScriptedConnection(Listener listener) {
      this.listener = listener;
    }

    @Override
    public void sendRequest(long requestId, Request request) {
      receivedRequests.add(request);
      Response response = createResponse(request);
      if (number != silentConnectionNumber && !unansweredRequests.test(request)) {
        long delayMillis = response.hasPolicyResult() ? policyDelayMillis : 1;
        var unused =
            channel
                .eventLoop()
                .schedule(
                    () -> listener.onResponse(requestId, response), delayMillis, MILLISECONDS);
      }
    }

    @Override
    public void flushRequests() {}

    @Override
    public long getSendDelayNanos(long nowNanos) {
      return 0;
    }

    @Override
    public void close() {}
  }
}
