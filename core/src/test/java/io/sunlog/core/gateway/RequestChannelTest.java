package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.clock.CallerTime;
import io.sunlog.core.clock.ClockToken;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.ReadStrategy;
import org.junit.jupiter.api.Test;

class RequestChannelTest {
  private final ChannelFixture fixture = new ChannelFixture();

  @Test
  void onlyReadsWithSimilarCallerTimesShareBatch() {
    fixture.intake.minTokenAgeNanos = 500 * Timeouts.MILLISECOND;
    addRead(9000, 1000);
    addRead(9200, 800);
    addRead(9900, 200); // The end is the same, but the token is too new.
    addRead(9000, 4000);
    fixture.addRequest(new Request.Read(new byte[1]));

    fixture.channel.flushBatches();

    assertThat(fixture.batches).map(PendingBatch::getRequestCount).containsExactly(2, 1, 1, 1);
  }

  @Test
  void readsAreRefusedWhileUndeliveredResultsExceedTheirBound() {
    byte[] result = new byte[(int) ResultDispatcher.MAX_QUEUED_BYTES / 2];
    Outcome answer = new Outcome.Answered(1, ReadStrategy.LEADER, 0, result);
    for (int count = 1; count <= 5; count++) {
      addRead(0, 0);
      fixture.channel.flushBatches();
      fixture.batches.getLast().getResults().completeRemaining(answer);
      if (count >= 4) {
        fixture.channel.deliverResults();
      }
    }

    assertThat(fixture.outcomes)
        .containsExactly(answer, answer, answer, RequestChannel.OVERLOADED, answer);
  }

  private void addRead(long issueMillis, long elapsedMillis) {
    var token = new ClockToken(fixture.context.getBootId(), issueMillis * Timeouts.MILLISECOND);
    fixture.addRequest(
        new Request.Read(new byte[1], new CallerTime(token, elapsedMillis * Timeouts.MILLISECOND)));
  }
}
