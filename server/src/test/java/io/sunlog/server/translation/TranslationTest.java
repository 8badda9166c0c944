package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.TextFormat;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.inventory.Inventory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TranslationTest {
  private final String clientId = new ClientIdCodec("test").formatClientId(new ClientId(3, -4));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "create_event {event_id: 'e' sections {name: 'a' seats: 9 row_length: 3}"
            + " max_seats_per_buyer: 2 on_sale: false}",
        "open_event {event_id: 'e'}",
        "close_event {event_id: 'e'}",
        "delete_event {event_id: 'e'}",
        "create_hold {event_id: 'e' buyer: 'b' seats: [7, 2] ttl_s: 5}",
        "create_hold {event_id: 'e' buyer: 'b' count: 2 section: 'a' adjacent: false ttl_s: 5}",
        "create_order {event_id: 'e' buyer: 'b' count: 2 adjacent: true payment_reference: 'p'}",
        "create_order {event_id: 'e' buyer: 'b' seats: [1]}",
        "purchase_hold {event_id: 'e' buyer: 'b' hold_id: 'h12' payment_reference: 'p'}",
        "release_hold {event_id: 'e' buyer: 'b' hold_id: 'h12'}",
        "extend_hold {event_id: 'e' buyer: 'b' hold_id: 'h12' ttl_s: 5}",
        "refund_order {event_id: 'e' buyer: 'b' order_id: 'o12'}",
        "append_record {data: 'abc'}"
      })
  void feedReturnsTheWriteAsSent(String text) throws TextFormat.ParseException {
    Request write = TextFormat.parse(text, Request.class);
    var translated =
        (io.sunlog.core.model.request.Request.Write)
            new RequestTranslator("test")
                .translateRequest(new WriteIdentity(clientId, 8, 6).applyTo(write));
    byte[] result = new Inventory().apply(20, 30, translated.command().command());
    AppliedEntry applied =
        new AppliedEntry(
            io.sunlog.core.model.log.LogEntry.create(20, 2, 30, translated.command()),
            AppliedEntry.Disposition.EXECUTED,
            result);
    WriteEntry entry =
        new FeedTranslator("test", new Membership(List.of(new Membership.Member("a", "r"))))
            .translateEntry(applied)
            .getWrite();
    assertThat(entry.getRequest()).isEqualTo(write);
    assertThat(entry.getClientId()).isEqualTo(clientId);
    assertThat(entry.getSequence()).isEqualTo(8);
    assertThat(entry.getResult().getIndex()).isEqualTo(20);
    assertThat(FeedTranslator.hasKey(applied, "e")).isEqualTo(!write.hasAppendRecord());
  }

  @Test
  void changingAnyCharacterInvalidatesAClientId() {
    ClientIdCodec codec = new ClientIdCodec("test");
    assertThat(codec.parseClientId(clientId)).isEqualTo(new ClientId(3, -4));
    for (int i = 0; i < clientId.length(); i++) {
      String changed =
          clientId.substring(0, i)
              + (clientId.charAt(i) == 'x' ? 'y' : 'x')
              + clientId.substring(i + 1);
      assertThatThrownBy(() -> codec.parseClientId(changed))
          .isInstanceOf(InvalidRequestException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"h", "o12", "h012", "h-1", "h1x", "12", "h99999999999999999999"})
  void otherTextNamesAnAbsentHold(String text) {
    assertThat(ReservationIds.HOLD.parseId(text)).isZero();
  }
}
