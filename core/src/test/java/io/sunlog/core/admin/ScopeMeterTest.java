package io.sunlog.core.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.gateway.ChannelFixture;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ScopeDemand;
import org.junit.jupiter.api.Test;

class ScopeMeterTest {
  private static final byte[] QUERY = {1};

  @Test
  void countsReadsWithAndWithoutTokens() {
    ChannelFixture fixture = new ChannelFixture();
    var ownToken = new ClockToken(fixture.context.getBootId(), 0);
    var foreignToken = new ClockToken(ownToken.bootId() + 1, 0);

    fixture.addRequest(new Request.Read(QUERY, new CallerTime(ownToken, 1)));
    fixture.addRequest(new Request.Read(QUERY));
    fixture.addRequest(new Request.Read(QUERY, new CallerTime(foreignToken, 1)));
    fixture.addRequest(new Request.Read(QUERY, new CallerTime(ownToken, Long.MAX_VALUE)));
    fixture.channel.flushBatches();
    fixture.context.advanceClocks(
        new ClockReading(ScopeDemand.INTERVAL_NANOS, ScopeDemand.INTERVAL_NANOS));

    assertThat(fixture.scopeMeter.takeDemandIfDue().readCounts()).containsExactly(4);
  }
}
