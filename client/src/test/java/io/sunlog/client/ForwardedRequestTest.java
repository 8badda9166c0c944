package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a gateway's upstream client does for its independent callers, and at a backlog. */
class ForwardedRequestTest {
  private static final Request READ =
      Request.newBuilder().setGetSeat(GetSeatRequest.newBuilder().setEventId("e")).build();

  private final SimulatedClient client = new SimulatedClient();

  private static final class Caller implements ForwardingCallback {
    final List<Response> responses = new ArrayList<>();
    long remainingNanos = 1_000_000_000;
    boolean cancelled;

    @Override
    public void onResponse(Request request, Response response) {
      responses.add(response);
    }

    @Override
    public long getRemainingNanos() {
      return remainingNanos;
    }

    @Override
    public boolean isCancelled() {
      return cancelled;
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestIsNotRetriedAfterItsCallerHasLeft(boolean cancels) {
    client.leader.creditLimit = 0;
    client.neighbor.creditLimit = 0;
    Caller caller = new Caller();

    client.forwardRequest(READ, caller);
    client.runLoad(10, 0);
    caller.cancelled = cancels;
    caller.remainingNanos *= cancels ? 1 : 0;
    client.runLoad(1000, 0);

    assertThat(client.countAttempts()).isOne();
    assertThat(caller.responses).extracting(Response::getReason).containsExactly("timeout");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set_policy { objective: 'mean' }",
        "move_leader { replica_id: 'a' expected_revision: 4 }",
        "announce_sale { region: 'a' delay_ms: 1000 }",
        "recover { confirm: true }"
      })
  void allCopiesOfAnOperatorsRequestHaveOneIdentity(String text) throws Exception {
    Response.Builder answer = FakeReplica.OK.toBuilder();
    Request request = TextFormat.parse(text, Request.class);
    if (request.hasRecover()) {
      answer.getRecoveryBuilder().setToken("issued");
    } else {
      answer.getClientBuilder().setClientId("issued");
    }
    List<SimulatedReplica> replicas = List.of(client.leader, client.neighbor, client.far);
    for (SimulatedReplica replica : replicas) {
      replica.answer = answer.build();
      replica.executionMillis = 20;
    }
    Caller caller = new Caller();

    client.forwardRequest(request, caller);
    // The replica that gets the first attempt with an effect loses its reply.
    SimulatedReplica first = null;
    while (first == null) {
      client.runLoad(1, 0);
      first = replicas.stream().filter(each -> !listEffects(each).isEmpty()).findAny().orElse(null);
    }
    first.killProcess();
    client.runLoad(1000, 0);

    List<Request> copies = replicas.stream().flatMap(each -> listEffects(each).stream()).toList();
    assertThat(copies).hasSize(2).containsOnly(copies.get(0));
    Request copy = copies.get(0);
    assertThat(
            copy.hasRecover()
                ? copy.getRecover().getToken()
                : WriteIdentity.readFrom(copy).clientId())
        .isEqualTo("issued");
    assertThat(copy.getAnnounceSale().hasDelayMs()).isFalse();
    assertThat(caller.responses)
        .extracting(Response::getOutcome)
        .containsExactly(Outcome.OUTCOME_OK);
  }

  private static List<Request> listEffects(SimulatedReplica replica) {
    return replica.controlRequests.stream()
        .filter(each -> !each.hasCreateClient() && !each.getRecover().getPrepare())
        .toList();
  }

  @Test
  void requestAboveTheLimitOfTheSharedStreamIsNotSent() {
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(new byte[(4 << 20) - 20]));
    Caller caller = new Caller();

    client.forwardRequest(request.build(), caller);
    client.runLoad(100, 0);

    assertThat(client.countAttempts()).isZero();
    assertThat(caller.responses).extracting(Response::getReason).containsExactly("too_large");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sharedReadOutlastsItsNewestCaller(boolean cancels) {
    Request.Builder read = Request.newBuilder();
    read.getGetEventBuilder().setEventId("e");
    List<Caller> callers = Stream.generate(Caller::new).limit(10).toList();
    callers.get(9).cancelled = cancels;
    callers.get(9).remainingNanos *= cancels ? 1 : 0;

    callers.forEach(caller -> client.forwardRequest(read.build(), caller));
    client.runLoad(100, 0);

    assertThat(client.countAttempts()).isEqualTo(2);
    assertThat(callers.subList(0, 9))
        .allSatisfy(caller -> assertThat(caller.responses).containsExactly(FakeReplica.OK));
  }

  @Test
  void sharedReadHasTheLatestDeadlineOfItsCallers() {
    Caller newest = new Caller();
    newest.remainingNanos = 1;
    Call call = new Call(READ, newest);
    call.sharingCalls = List.of(new Call(READ, new Caller()));

    assertThat(call.getCallerTimeoutNanos()).isEqualTo(1_000_000_000);
  }

  @Test
  void requestsMoveToAnEquallyNearReplicaAtABacklog() {
    client.neighbor.sendDelayMillis = 1000;

    client.runLoad(2000, 5);
    client.runLoad(100, 0);

    assertThat(client.completions)
        .hasSize(10_000)
        .allMatch(each -> each.response().getOutcome() == Outcome.OUTCOME_OK);
    assertThat(client.far.attemptCount).isZero();
  }
}
