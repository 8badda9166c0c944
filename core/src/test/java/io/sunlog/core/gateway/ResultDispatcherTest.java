package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.tuning.ReadStrategy;
import java.lang.ref.WeakReference;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResultDispatcherTest {
  private static final Outcome SMALL_ANSWER = createAnswer(1);
  private static final Outcome ANSWER_ABOVE_BOUND =
      createAnswer((int) ResultDispatcher.MAX_QUEUED_BYTES + 1);

  private final ChannelFixture fixture = new ChannelFixture();

  @Test
  void errorOfOneListenerLosesNoOtherResultAndNoCapacity() {
    fixture.channel.addRequest(
        new Request.Read(new byte[1]),
        (_, _, _) -> {
          throw new StackOverflowError();
        },
        0);
    fixture.channel.flushBatches();
    fixture.batches.getLast().getResults().completeRemaining(SMALL_ANSWER);
    completeBatch(ANSWER_ABOVE_BOUND);

    assertThatThrownBy(fixture.channel::deliverResults).isInstanceOf(StackOverflowError.class);
    assertThat(fixture.scheduledDeliveryCount).isEqualTo(2);
    fixture.channel.deliverResults();
    completeBatch(ANSWER_ABOVE_BOUND);
    fixture.channel.deliverResults();

    assertOutcomes(ANSWER_ABOVE_BOUND, ANSWER_ABOVE_BOUND);
  }

  @Test
  void pendingBatchDoesNotRetainTheResultOfANotifiedListener() {
    Waiters waiters = new Waiters(new ResultDispatcher(fixture.intake, fixture));
    waiters.addWaiter(createRetainingListener(), 1, 0);
    waiters.addWaiter(createRetainingListener(), 2, 0);

    WeakReference<Outcome> delivered = deliverAnswer(waiters, 0);
    System.gc();

    assertThat(delivered.get()).isNull();
    deliverAnswer(waiters, 1);
  }

  private static OutcomeListener createRetainingListener() {
    Outcome[] outcomes = new Outcome[1];
    return (_, _, outcome) -> outcomes[0] = outcome;
  }

  private static WeakReference<Outcome> deliverAnswer(Waiters waiters, int position) {
    Outcome answer = createAnswer(1);
    waiters.notifyWaiter(position, answer);
    return new WeakReference<>(answer);
  }

  @Test
  void largeAnswersNeitherDelayNorDisplaceSmallOnes() {
    completeBatch(ANSWER_ABOVE_BOUND);
    completeBatch(ANSWER_ABOVE_BOUND, SMALL_ANSWER);

    fixture.channel.deliverResults();

    assertOutcomes(SMALL_ANSWER, ANSWER_ABOVE_BOUND, Outcome.Unknown.LIMITED);
  }

  @Test
  void deliveryThatYieldsStillDeliversOneLargeAnswer() {
    Outcome largeAnswer = createAnswer(1 << 20);
    completeBatch(largeAnswer, largeAnswer, SMALL_ANSWER, SMALL_ANSWER);
    fixture.yieldingOutcomeCount = 1;

    fixture.channel.deliverResults();

    assertOutcomes(SMALL_ANSWER, largeAnswer);
  }

  @Test
  void resultsOfWritesAreBoundedAndNeverReportedAsRefused() {
    Outcome written = new Outcome.Written(1, ((Outcome.Answered) ANSWER_ABOVE_BOUND).result());
    for (int count = 0; count < 3; count++) {
      completeBatch(written);
    }

    fixture.channel.deliverResults();

    assertOutcomes(written, written, new Outcome.Unknown(Outcome.Reason.TIMEOUT));
  }

  @Test
  void channelThatStopsDeliveringReleasesItsPartOfTheBound() {
    completeBatch(ANSWER_ABOVE_BOUND, SMALL_ANSWER);

    fixture.intake.checkDispatchers();
    fixture.intake.checkDispatchers();

    assertThat(fixture.intake.queuedResultBytes.getBytes()).isZero();
    assertThat(fixture.intake.activeDispatchers).isEmpty();
    fixture.channel.deliverResults();
    assertOutcomes(SMALL_ANSWER, new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    assertThat(fixture.intake.queuedResultBytes.getBytes()).isZero();
  }

  @Test
  void channelThatDeliversSlowlyKeepsItsResults() {
    completeBatch(ANSWER_ABOVE_BOUND, ANSWER_ABOVE_BOUND);
    fixture.yieldingOutcomeCount = 1;

    for (int count = 0; count < 2; count++) {
      fixture.intake.checkDispatchers();
      fixture.channel.deliverResults();
    }

    assertOutcomes(ANSWER_ABOVE_BOUND, ANSWER_ABOVE_BOUND);
  }

  /** Compares without printing the results. */
  private void assertOutcomes(Outcome... expected) {
    assertThat(fixture.outcomes.size()).isEqualTo(expected.length);
    assertThat(fixture.outcomes.equals(List.of(expected))).isTrue();
  }

  private void completeBatch(Outcome... outcomes) {
    ResultBatch results = new ResultBatch(outcomes.length);
    for (Outcome outcome : outcomes) {
      fixture.addRequest(new Request.Read(new byte[1]));
      results.addOutcome(results.getCount(), outcome);
    }
    fixture.channel.flushBatches();
    fixture.batches.getLast().getResults().deliverResults(results);
  }

  private static Outcome createAnswer(int sizeBytes) {
    return new Outcome.Answered(1, ReadStrategy.LEADER, 0, new byte[sizeBytes]);
  }
}
