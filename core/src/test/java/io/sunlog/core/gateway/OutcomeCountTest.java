package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ReadStrategy;
import org.junit.jupiter.api.Test;

/** The request counters follow the outcomes that the clients get. */
class OutcomeCountTest {
  private static final Request READ = new Request.Read(new byte[1]);

  private final ChannelFixture fixture = new ChannelFixture();

  @Test
  void answerThatTheQueueReplacesCountsAsFailed() {
    Outcome answerAboveBound = createAnswer((int) ResultDispatcher.MAX_QUEUED_BYTES + 1);

    completeRequest(READ, answerAboveBound);
    completeRequest(READ, answerAboveBound);

    assertCountsAfterDelivery(1, 1);
  }

  @Test
  void answerThatItsListenerDiscardsCountsAsFailed() {
    fixture.channel.addRequest(READ, (_, _, _) -> fixture.channel.recordDiscardedAnswer(), 0);

    completeRequest(READ, createAnswer(1));

    assertCountsAfterDelivery(1, 1);
  }

  @Test
  void barriersAreNotCounted() {
    completeRequest(new Request.ReadBarrier(), createAnswer(0));
    completeRequest(new Request.ReadBarrier(), RequestChannel.OVERLOADED);

    assertCountsAfterDelivery(0, 0);
  }

  private void completeRequest(Request request, Outcome outcome) {
    fixture.addRequest(request);
    fixture.channel.flushBatches();
    fixture.batches.getLast().getResults().completeRemaining(outcome);
  }

  private void assertCountsAfterDelivery(int expectedCompletedCount, int expectedFailedCount) {
    fixture.channel.deliverResults();
    assertThat(fixture.intake.loadMeter.sampleLoad().answeredReadCount())
        .isEqualTo(expectedCompletedCount);
    assertThat(fixture.intake.loadMeter.getFailedCount()).isEqualTo(expectedFailedCount);
  }

  private static Outcome createAnswer(int sizeBytes) {
    return new Outcome.Answered(1, ReadStrategy.LEADER, 0, new byte[sizeBytes]);
  }
}
