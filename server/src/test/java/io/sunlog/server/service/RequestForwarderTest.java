package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.GetSeatRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ForwardingCallback;
import io.sunlog.client.transport.Sockets;
import io.sunlog.server.network.ClientMemory;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.translation.Responses;
import java.security.cert.CertificateException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RequestForwarderTest {
  private final ClientMemory memory = new ClientMemory(256 << 20, () -> 0);
  private final PendingRequestBudget budget =
      new PendingRequestBudget((int) memory.getLimitBytes());
  private final List<ForwardingCallback> pendingCalls = new ArrayList<>();

  /** CRASH-705. Each request has 200 kB on the wire, and 7 MB of objects. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pendingRequestsFitTheMemoryLimitByTheirObjects(boolean callersLeave) {
    Request.Builder request = Request.newBuilder();
    var section = request.getCreateEventBuilder().addSectionsBuilder();
    for (int row = 0; row < 99_000; row++) {
      section.addRowsBuilder();
    }
    for (int caller = 0; caller < 28; caller++) {
      MemoryAccount account = forwardRequest(request.build());
      if (callersLeave) {
        account.closeConnection();
      }
    }
    assertThat(pendingCalls).hasSizeBetween(1, 4);

    int largeCount = pendingCalls.size();
    forwardRequest(Request.newBuilder().setGetSeat(GetSeatRequest.getDefaultInstance()).build());
    assertThat(pendingCalls).hasSize(largeCount + 1);

    pendingCalls.forEach(call -> call.onResponse(request.build(), Responses.createOk().build()));
    assertThat(memory.getUsedBytes()).isZero();
    assertThat(budget.tryAcquireBytes((int) memory.getLimitBytes())).isTrue();
  }

  /** CRASH-801. */
  @Test
  void smallWritesOfDisconnectedCallersFitTheMemoryLimit() {
    Request.Builder builder = Request.newBuilder();
    builder.getCreateOrderBuilder().setEventId("e".repeat(100)).setBuyer("b".repeat(400));
    Request request = builder.build();
    long maxCount = memory.getLimitBytes() / (2L * request.getSerializedSize());

    for (long caller = 0; caller <= maxCount; caller++) {
      forwardRequest(request).closeConnection();
    }
    int admittedCount = pendingCalls.size();
    assertThat((long) admittedCount).isBetween(maxCount / 4, maxCount);

    pendingCalls.getFirst().onResponse(request, Responses.createOk().build());
    forwardRequest(request);
    assertThat(pendingCalls).hasSize(admittedCount + 1);
  }

  /** The first round shows the pages' size. */
  @Test
  @ExpectedToFail(value = "HANG-890", withExceptions = AssertionError.class)
  void pagesOfForwardedFeedReadsFitTheMemoryLimit() {
    Request.Builder read = Request.newBuilder();
    read.getReadLogBuilder().setFrom(1);
    Response.Builder builder = Responses.createOk().setMessage("x".repeat(2 << 20));
    builder.getLogPageBuilder().setNextIndex(2);
    Response page = builder.build();

    for (int round = 0; round < 2; round++) {
      pendingCalls.forEach(call -> call.onResponse(read.build(), page));
      pendingCalls.clear();
      for (int caller = 0; caller < 100; caller++) {
        forwardRequest(read.build());
      }
    }

    assertThat((long) pendingCalls.size() * page.getSerializedSize())
        .isLessThanOrEqualTo(memory.getLimitBytes());
  }

  /** OTHER-804. */
  @Test
  void probeIsAdmittedWhileThePendingRequestsAreAtTheirLimit() {
    while (budget.tryAcquireBytes(256)) {}
    Request.Builder probe = Request.newBuilder();
    probe.getGetStatusBuilder();

    forwardRequest(Request.newBuilder().setGetSeat(GetSeatRequest.getDefaultInstance()).build());
    assertThat(pendingCalls).isEmpty();
    forwardRequest(probe.build());
    assertThat(pendingCalls).hasSize(1);
  }

  private MemoryAccount forwardRequest(Request request) {
    MemoryAccount account = memory.openAccount(() -> true, () -> {});
    ResponseSink sink =
        new ResponseSink() {
          @Override
          public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {}

          @Override
          public boolean isClosed() {
            return false;
          }
        };
    new RequestForwarder(
            (_, callback) -> pendingCalls.add(callback), () -> {}, sink, account, budget)
        .executeRequest(ClientSecurity.NONE.authenticateCaller(null), request, 1);
    return account;
  }

  @Test
  void refusalOfEitherEndsCredentialsMakesTheCallerFailOver() {
    for (Status status :
        List.of(Status.UNAUTHENTICATED, Status.UNAVAILABLE.withCause(new CertificateException()))) {
      Response refusal = Objects.requireNonNull(Sockets.findRefusal(status));

      assertThat(RequestForwarder.translateFailure(refusal))
          .extracting(Response::getOutcome, Response::getReason)
          .containsExactly(Outcome.OUTCOME_UNKNOWN, "no_leader");
    }
  }
}
