package io.sunlog.client;

import static io.sunlog.api.WriteIdentity.SESSION_WINDOW;
import static io.sunlog.client.FakeReplica.OK;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.client.FakeReplica.Exchange;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SessionTest extends ClientFixture {
  private static final Response INVALID = Responses.createInvalid("invalid_argument", "buyer");
  private static final Response TIMEOUT = Responses.createUnknown("timeout", "");

  private FakeReplica replica;

  @BeforeEach
  void startOneReplica() throws Exception {
    replica = startReplica("r", 0);
  }

  private static WriteIdentity readIdentity(Exchange exchange) {
    return WriteIdentity.readFrom(exchange.request());
  }

  @Test
  void takesOneIdForEachSessionAtItsFirstWrite() throws Exception {
    replica.handler = request -> OK;
    SunlogClient client = connectClient();
    Inventory inventory = client.getInventory();

    assertThat(inventory.getSeat("e", 1).getWriteIdentity()).isEmpty();
    assertThat(replica.issuedClientIdCount).hasValue(0);
    assertThat(inventory.openEvent("e").getWriteIdentity())
        .contains(new WriteIdentity("r-1", 1, 1));
    assertThat(inventory.openEvent("e").getWriteIdentity())
        .contains(new WriteIdentity("r-1", 2, 2));

    Session other = client.createSession();
    assertThat(other.acquireClientId().get().getValueOrThrow()).isEqualTo("r-2");
    assertThat(other.acquireClientId().get().getValueOrThrow()).isEqualTo("r-2");
    assertThat(other.getState()).contains(new SessionState("r-2", 1));
  }

  @Test
  void sendsAFixedIdentityThatReleasesNoResults() throws Exception {
    replica.handler = request -> OK;
    SunlogClient client = connectClient();
    String clientId = client.createClientId().getValueOrThrow();
    Inventory secondWrite = client.getInventory().withIdentity(clientId, 2);

    assertThat(secondWrite.openEvent("e").getWriteIdentity())
        .contains(new WriteIdentity("r-1", 2, 0));
    assertThat(secondWrite.getSeat("e", 1).getWriteIdentity()).isEmpty();
    assertThat(client.getInventory().openEvent("e").getWriteIdentity())
        .contains(new WriteIdentity("r-2", 1, 1));
  }

  @Test
  void resumesASavedSessionAndKeepsItsEarlierResults() throws Exception {
    replica.handler = request -> OK;
    Session session = connectClient().resumeSession(new SessionState("saved", 5_000));

    assertThat(session.getInventory().openEvent("e").getWriteIdentity())
        .contains(new WriteIdentity("saved", 5_000, 5_001 - SESSION_WINDOW));
    assertThat(replica.issuedClientIdCount).hasValue(0);
  }

  @Test
  void retriesEveryUnknownReasonUnderTheSameIdentity() throws Exception {
    var result = connectClient().getAsyncInventory().openEvent("e");
    for (String reason : List.of("overloaded", "no_leader", "timeout")) {
      Exchange attempt = replica.takeExchange();
      assertThat(readIdentity(attempt)).isEqualTo(new WriteIdentity("r-1", 1, 1));
      attempt.respondWith(Responses.createUnknown(reason, ""));
    }
    replica.takeExchange().respondWith(OK);

    assertThat(result.get().getIndex()).isEqualTo(OK.getIndex());
  }

  @Test
  void reportsAFailureAfterAnUnknownAttemptOnlyIfItCameFromTheLog() throws Exception {
    AsyncInventory inventory = connectClient().getAsyncInventory();
    Response rejected = OK.toBuilder().setOutcome(Outcome.OUTCOME_REJECTED).build();
    Response reused = Responses.createInvalid("sequence_reused", "");

    assertThat(runWrite(inventory, INVALID)).isInstanceOf(Result.Invalid.class);
    assertThat(runWrite(inventory, TIMEOUT, INVALID)).isInstanceOf(Result.Unknown.class);
    assertThat(runWrite(inventory, TIMEOUT, rejected)).isInstanceOf(Result.Rejected.class);
    assertThat(runWrite(inventory, TIMEOUT, reused)).isInstanceOf(Result.Invalid.class);
  }

  private Result<Empty> runWrite(AsyncInventory inventory, Response... responses) throws Exception {
    var result = inventory.openEvent("e");
    for (Response response : responses) {
      replica.takeExchange().respondWith(response);
    }
    return result.get();
  }

  @Test
  void resendsAnUnknownWriteUnchangedAndKeepsItsResultUntilThen() throws Exception {
    Session session = connectClient().getDefaultSession();
    AsyncInventory inventory = session.getAsyncInventory();
    var unknown = (Result.Unknown<Empty>) runWrite(inventory, TIMEOUT, INVALID);
    assertThat(runWrite(inventory, OK).getWriteIdentity()).contains(new WriteIdentity("r-1", 2, 1));

    var refused = session.resendWrite(unknown);
    replica.takeExchange().respondWith(INVALID);
    assertThat(refused.get()).isInstanceOf(Result.Unknown.class);

    var accepted = session.resendWrite(unknown);
    Exchange resend = replica.takeExchange();
    resend.respondWith(OK);
    assertThat(resend.request()).isEqualTo(unknown.request());
    assertThat(accepted.get()).isInstanceOf(Result.Ok.class);
    assertThat(runWrite(inventory, OK).getWriteIdentity()).contains(new WriteIdentity("r-1", 3, 3));
  }

  @Test
  void endsAnUnansweredWriteAsUnknownWithItsIdentity() throws Exception {
    SunlogClient client = connectClient(createOptions().setTimeout(Duration.ofMillis(200)));
    var result = client.resumeSession(new SessionState("c", 1)).getInventory().openEvent("e");

    assertThat(result).isInstanceOf(Result.Unknown.class);
    assertThat(result.getReason()).isEqualTo("timeout");
    assertThat(result.getWriteIdentity()).contains(new WriteIdentity("c", 1, 1));
    assertThat(client.getInFlightCount()).isZero();
  }

  @Test
  void takesANewIdAfterSessionExpiryButNotForARetry() throws Exception {
    AsyncInventory inventory = connectClient().getAsyncInventory();
    Response sessionExpired = Responses.createUnknown("session_expired", "");
    var older = inventory.closeEvent("e");
    Exchange olderAttempt = replica.takeExchange();

    assertThat(runWrite(inventory, sessionExpired).getReason()).isEqualTo("session_expired");
    assertThat(runWrite(inventory, OK).getWriteIdentity()).contains(new WriteIdentity("r-2", 1, 1));

    olderAttempt.respondWith(TIMEOUT);
    Exchange retry = replica.takeExchange();
    assertThat(retry.request()).isEqualTo(olderAttempt.request());
    retry.respondWith(sessionExpired);
    assertThat(older.get()).isInstanceOf(Result.Unknown.class);
    assertThat(runWrite(inventory, OK).getWriteIdentity()).contains(new WriteIdentity("r-2", 2, 2));
  }

  @Test
  void takesANewIdAfterARestoreInvalidatedItsId() throws Exception {
    AsyncInventory inventory = connectClient().getAsyncInventory();
    Response invalidId = Responses.createInvalid("invalid_client_id", "");

    assertThat(runWrite(inventory, invalidId).getReason()).isEqualTo("invalid_client_id");
    assertThat(runWrite(inventory, OK).getWriteIdentity()).contains(new WriteIdentity("r-2", 1, 1));
  }

  @Test
  void aResendAfterARestoreStaysUnknownAndNamesTheInvalidId() throws Exception {
    AsyncInventory resend = connectClient().getAsyncInventory().withIdentity("old", 1);

    var result = runWrite(resend, Responses.createInvalid("invalid_client_id", ""));

    assertThat(result).isInstanceOf(Result.Unknown.class);
    assertThat(result.getReason()).isEqualTo("invalid_client_id");
  }

  @Test
  void holdsWritesBeyondTheWindowUntilTheOldestIsAnswered() throws Exception {
    AsyncInventory inventory = connectClient().getAsyncInventory();
    var results =
        IntStream.rangeClosed(0, SESSION_WINDOW).mapToObj(n -> inventory.openEvent("e")).toList();
    Exchange oldest = replica.takeExchange();
    for (int count = 1; count < SESSION_WINDOW; count++) {
      replica.takeExchange().respondWith(OK);
    }
    results.get(SESSION_WINDOW - 1).get();

    var unused = inventory.getSeat("e", 0);
    assertThat(replica.takeExchange().request().hasGetSeat()).isTrue();
    oldest.respondWith(OK);
    assertThat(readIdentity(replica.takeExchange()))
        .isEqualTo(new WriteIdentity("r-1", SESSION_WINDOW + 1, SESSION_WINDOW + 1));
  }

  @Test
  void refusesWritesPastTheWaitingLimit() throws Exception {
    Session session = connectClient().resumeSession(new SessionState("c", 1));
    for (int count = 0; count < SESSION_WINDOW + Sequencer.MAX_WAITING_CALLS; count++) {
      var unused = session.getAsyncInventory().openEvent("e");
    }
    var refused = session.getInventory().openEvent("e");

    assertThat(refused.getReason()).isEqualTo("overloaded");
    assertThat(refused.getWriteIdentity()).isEmpty();
  }

  @Test
  void refusesRequestsPastTheInFlightLimitAtOnce() throws Exception {
    AsyncInventory inventory =
        connectClient(createOptions().setMaxInFlightRequests(1)).getAsyncInventory();
    var admitted = inventory.getSeat("e", 0);

    assertThat(inventory.getSeat("e", 1).getNow(null).getReason()).isEqualTo("overloaded");
    replica.takeExchange().respondWith(OK);
    assertThat(admitted.get()).isInstanceOf(Result.Ok.class);
    assertThat(runWrite(inventory, OK)).isInstanceOf(Result.Ok.class);
  }

  @Test
  void refusesARequestThatWouldBreakTheStream() throws Exception {
    var result =
        connectClient().getInventory().appendRecord(ByteString.copyFrom(new byte[4 << 20]));

    assertThat(result).isInstanceOf(Result.Invalid.class);
    assertThat(result.getReason()).isEqualTo("too_large");
  }

  @Test
  void endsPendingAndLaterRequestsAsUnknownWhenClosed() throws Exception {
    SunlogClient client = connectClient();
    var pending = client.getAsyncInventory().openEvent("e");
    replica.takeExchange();
    client.close();

    assertThat(pending.getNow(null).getReason()).isEqualTo("client_closed");
    assertThat(client.getInventory().getSeat("e", 0).getReason()).isEqualTo("client_closed");
  }

  @Test
  void givesConcurrentWritesOfManySessionsDistinctIdentities() throws Exception {
    replica.handler = request -> OK;
    SunlogClient client = connectClient();
    List<Session> sessions = new ArrayList<>();
    IntStream.range(0, 100).forEach(n -> sessions.add(client.createSession()));

    var identities =
        IntStream.range(0, 3_000)
            .parallel()
            .mapToObj(n -> sessions.get(n % 100).getAsyncInventory().openEvent("e"))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .filter(Result.Ok.class::isInstance)
            .map(result -> result.getWriteIdentity().orElseThrow())
            .map(identity -> identity.clientId() + "/" + identity.sequence());

    assertThat(identities).hasSize(3_000).doesNotHaveDuplicates();
    assertThat(replica.issuedClientIdCount).hasValue(100);
  }
}
