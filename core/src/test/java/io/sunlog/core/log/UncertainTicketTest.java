package io.sunlog.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** A ticket's uncertainty is a field of protocol 3 in entry kinds of protocol 2. */
class UncertainTicketTest {
  @Test
  void policyChangeRequiresProtocol3UntilItIsConverted() {
    assertConversion(
        ticket -> new Payload.PolicyChange(Setting.PINNED_REPLICATION_QUORUM, 4, 3, ticket));
  }

  @Test
  void operatorActionRequiresProtocol3UntilItIsConverted() {
    assertConversion(
        ticket -> new Payload.OperatorAction(Payload.OperatorAction.Kind.MOVE_LEADER, 1, ticket));
  }

  private static void assertConversion(Function<Ticket, Payload> payloadFactory) {
    Ticket ticket = new Ticket(1, 2, 3);
    LogEntry expected = LogEntry.create(5, 1, 0, payloadFactory.apply(ticket));
    LogEntry entry = LogEntry.create(5, 1, 0, payloadFactory.apply(ticket.withUncertainty(300)));

    assertThat(expected.requiresProtocol3()).isFalse();
    assertThat(entry.requiresProtocol3()).isTrue();
    assertThat(entry.convertToProtocol2()).isEqualTo(expected);
  }
}
