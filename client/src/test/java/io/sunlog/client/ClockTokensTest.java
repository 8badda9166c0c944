package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ClockTokens.Timestamp;
import io.sunlog.client.FakeReplica.Exchange;
import io.sunlog.client.transport.Responses;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClockTokensTest extends ClientFixture {
  private static final int MIN_AGE_MILLIS = 600;

  private final ClockTokens tokens = new ClockTokens();

  @Test
  void selectsTheNewestTokenThatArrivedAtLeastTheMinimumAgeAgo() {
    recordToken("first", 0, 2);
    recordToken("second", 100, 102);

    assertThat(selectFields(601)).isNull();
    assertThat(selectFields(701)).isEqualTo(new ClockFields("first", 702));
    assertThat(selectFields(702)).isEqualTo(new ClockFields("second", 603));
    assertThat(selectFields(5099)).isEqualTo(new ClockFields("second", 5000));
    assertThat(selectFields(5100)).isNull();
  }

  @Test
  void skipsTheTokenOfASlowProbeUntilTheSelectedOneIsAboutToExpire() {
    recordToken("fast", 0, 2);
    recordToken("slow", 100, 600);
    assertThat(selectFields(1200).token()).isEqualTo("fast");

    recordToken("also slow", 3000, 3500);
    assertThat(selectFields(4100).token()).isEqualTo("also slow");
  }

  @Test
  void countsASuspensionButNoBackwardStepOfTheWallClock() {
    recordToken("token", 0, 2);

    assertThat(tokens.selectFields(new Timestamp(700_000_000, 3700)).elapsedMillis())
        .isEqualTo(3701);
    assertThat(tokens.selectFields(new Timestamp(700_000_000, -60_000)).elapsedMillis())
        .isEqualTo(701);
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void measuresEachAttemptWithATokenOfItsGateway(Transport transport) throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    near.issuesClockTokens = true;
    far.issuesClockTokens = true;
    SunlogClient client = connectClient(createOptions().setTransport(transport));
    waitUntil(() -> client.getReachableReplicas().size() == 2);
    waitUntilNearest(client, "near");
    Thread.sleep(FakeReplica.CLOCK_MIN_AGE_MILLIS);

    long invocationNanos = System.nanoTime();
    var result = client.getAsyncInventory().getSeat("e", 0);
    Exchange first = near.takeExchange();
    assertClockFields(first, "near", invocationNanos);
    long refusalNanos = System.nanoTime();
    first.respondWith(Responses.createUnknown("no_leader", ""));
    Exchange retry = far.takeExchange();
    assertClockFields(retry, "far", refusalNanos);
    retry.respondWith(FakeReplica.OK.toBuilder().setClockToken("t").setClockMinAgeMs(1).build());

    assertThat(result.get().response().getClockToken()).isEmpty();
    assertThat(ClockFields.readFrom(result.get().request())).isNull();
  }

  @Test
  void sendsNoTokenIfDisabled() throws Exception {
    FakeReplica replica = startReplica("r", 0);
    replica.issuesClockTokens = true;
    SunlogClient client = connectClient(createOptions().setClockTokensEnabled(false));
    Thread.sleep(FakeReplica.CLOCK_MIN_AGE_MILLIS);

    var unused = client.getAsyncInventory().getSeat("e", 0);

    assertThat(ClockFields.readFrom(replica.takeExchange().request())).isNull();
  }

  private static void assertClockFields(Exchange exchange, String issuer, long earliestSendNanos) {
    ClockFields fields = ClockFields.readFrom(exchange.request());
    assertThat(fields.token()).startsWith(issuer + "/");
    long issueNanos = Long.parseLong(fields.token().substring(issuer.length() + 1));
    assertThat(fields.elapsedMillis()).isGreaterThan(FakeReplica.CLOCK_MIN_AGE_MILLIS);
    assertThat(issueNanos + fields.elapsedMillis() * 1_000_000).isGreaterThan(earliestSendNanos);
  }

  private void recordToken(String text, long requestMillis, long responseMillis) {
    tokens.recordResponse(
        Response.newBuilder().setClockToken(text).setClockMinAgeMs(MIN_AGE_MILLIS).build(),
        createTimestamp(requestMillis),
        createTimestamp(responseMillis));
  }

  private ClockFields selectFields(long nowMillis) {
    return tokens.selectFields(createTimestamp(nowMillis));
  }

  private static Timestamp createTimestamp(long millis) {
    return new Timestamp(millis * 1_000_000, millis);
  }
}
