package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.sunlog.api.v1.OperatorActionEntry;
import io.sunlog.api.v1.PolicyEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SetPolicyRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Request.AnonymousChange;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OperatorTranslationTest {
  private static final Membership MEMBERSHIP =
      new Membership(List.of(new Membership.Member("tokyo-1", "tokyo")));

  private static final FeedTranslator FEED = new FeedTranslator("test", MEMBERSHIP);
  private static final ChangeTranslator CHANGES = new ChangeTranslator("test", MEMBERSHIP);

  @ParameterizedTest
  @CsvSource({
    "0, move_leader, tokyo-1",
    "1, announce_sale, tokyo",
    "2, cancel_announcements, tokyo",
    "3, keep_leader, tokyo-1",
    "4, refuse_request, tokyo-1"
  })
  void feedPrintsEachActionWithATicket(byte kind, String expectedAction, String expectedTarget) {
    byte[] noOp = LogEntry.create(1, 1, 0, new Payload.NoOp(0)).getEncoded();
    byte[] payload = Arrays.copyOf(new byte[] {12, kind, 0}, 3 + 3 * Long.BYTES);
    LogEntry entry =
        LogEntry.wrap(
            ByteBuffer.allocate(noOp.length - 2 + payload.length)
                .put(noOp, 0, noOp.length - 2)
                .put(payload)
                .array());

    OperatorActionEntry action = FEED.translateStoredEntry(entry).getOperatorAction();

    assertThat(action.getAction()).isEqualTo(expectedAction);
    assertThat(action.getTarget()).isEqualTo(expectedTarget);
  }

  @ParameterizedTest
  @CsvSource({
    "APPLIED, 9, move_leader, tokyo-1",
    "APPLIED, 5, refuse_request, duplicate",
    "REVISION_MISMATCH, 9, refuse_request, revision_mismatch"
  })
  void feedShowsWhetherAChangeTookEffect(
      ChangeResult.Code code, long resultIndex, String expectedAction, String expectedTarget) {
    var change =
        new Payload.OperatorChange(
            new WriteId(new ClientId(1, 2), 1, 0), 1, new OperatorCommand.MoveLeader(0));
    var applied =
        new AppliedEntry(
            LogEntry.create(9, 1, 0, change),
            AppliedEntry.Disposition.PROTOCOL,
            new ChangeResult(code, resultIndex, 0).encodeResult());

    OperatorActionEntry action = FEED.translateEntry(applied).getOperatorAction();

    assertThat(action.getAction()).isEqualTo(expectedAction);
    assertThat(action.getTarget()).isEqualTo(expectedTarget);
  }

  @Test
  void feedJoinsTheSettingsOfOneEntry() {
    var values = new EnumMap<>(Map.of(Setting.CONTROLLER_ENABLED, 0, Setting.PINNED_LEADERS, 0));

    PolicyEntry policy =
        FEED.translateStoredEntry(LogEntry.create(1, 1, 0, new Payload.InitialSettings(values)))
            .getPolicy();

    assertThat(policy.getSetting()).isEqualTo("controller;leader");
    assertThat(policy.getValue()).isEqualTo("false;auto");
  }

  @Test
  void delayOfAnAnnouncementCountsFromTheGatewaysClock() {
    Request.Builder request = Request.newBuilder();
    request.getAnnounceSaleBuilder().setRegion("tokyo").setDelayMs(500).setExpectedRevision(0);

    assertThat(CHANGES.translateRequest(request.build(), Instant.ofEpochMilli(7000)))
        .isEqualTo(new AnonymousChange(new OperatorCommand.AnnounceSale(0, 7500), 0));
  }

  /** An earlier client sends {@code prepare: true}, as field 13, and expects no effect. */
  @Test
  void firstStepOfAnEarlierClientIsInvalid() throws IOException {
    byte[] pauseWithPrepare = {1 << 3, 1, 13 << 3, 1};
    Request request =
        Request.newBuilder().setSetPolicy(SetPolicyRequest.parseFrom(pauseWithPrepare)).build();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> CHANGES.translateRequest(request, Instant.EPOCH))
        .withMessageContaining("client_id");
  }
}
