package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.TicketFields;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload.OperatorAction;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request.CallerWait;
import io.sunlog.core.request.Request.ExecuteChange;
import io.sunlog.core.request.Request.MoveLeader;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorTranslationTest {
  private static final Membership MEMBERSHIP =
      new Membership(List.of(new Membership.Member("tokyo-1", "tokyo")));

  @ParameterizedTest
  @CsvSource({
    "MOVE_LEADER, tokyo-1",
    "KEEP_LEADER, tokyo-1",
    "REFUSE_REQUEST, tokyo-1",
    "ANNOUNCE_SALE, tokyo",
    "CANCEL_ANNOUNCEMENTS, tokyo"
  })
  void feedNamesTheTargetOfEachAction(OperatorAction.Kind kind, String expectedTarget) {
    LogEntry entry = LogEntry.create(1, 1, 0, new OperatorAction(kind, 0, new Ticket(1, 2, 3)));

    assertThat(
            new FeedTranslator("test", MEMBERSHIP)
                .translateStoredEntry(entry)
                .getOperatorAction()
                .getTarget())
        .isEqualTo(expectedTarget);
  }

  @ParameterizedTest
  @CsvSource({"1700, 0, 10000, 0", "1700, 1760, 9940, 60", "-1, 1000, 9250, 0"})
  void ticketDelayCountsOnlyBeyondTheGatewaysWait(
      int ageMillis, long delayMillis, long expectedMillis, long expectedErrorMillis) {
    ChangeTranslator translator = new ChangeTranslator("test", MEMBERSHIP);
    Request.Builder move = Request.newBuilder();
    move.getMoveLeaderBuilder().setReplicaId("tokyo-1");
    Outcome issued = new Outcome.TicketIssued(new Ticket(1, 10_000, 3), ageMillis);
    String ticket =
        translator
            .addResult(move.build(), issued, Response.newBuilder())
            .getTicketResult()
            .getTicket();

    assertThat(
            translator.translateRequest(
                new TicketFields(false, ticket, delayMillis).applyTo(move.build()), Instant.EPOCH))
        .isEqualTo(
            new ExecuteChange(
                new MoveLeader(0),
                new Ticket(1, expectedMillis, 3),
                expectedErrorMillis == 0
                    ? null
                    : new CallerWait(delayMillis, expectedErrorMillis)));
  }
}
