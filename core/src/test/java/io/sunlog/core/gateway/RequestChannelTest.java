package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.execution.machine.CallbackQueue;
import io.sunlog.core.execution.machine.ExecutionState;
import io.sunlog.core.execution.machine.ExecutionTimer;
import io.sunlog.core.execution.machine.QueryTask;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.statemachine.StateMachine;
import java.util.concurrent.atomic.AtomicInteger;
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
        .containsExactly(answer, answer, answer, Outcome.Unknown.LIMITED, answer);
  }

  @Test
  void deliveryThatYieldsSchedulesAnotherForItsRemainingResults() {
    Outcome first = new Outcome.Answered(1, ReadStrategy.LEADER, 0, new byte[1]);
    Outcome second = new Outcome.Answered(2, ReadStrategy.LEADER, 0, new byte[1]);
    submitReads(2).getResults().completeRemaining(first);
    submitReads(2).getResults().completeRemaining(second);

    fixture.yieldingOutcomeCount = 1;
    fixture.channel.deliverResults();
    assertThat(fixture.outcomes).containsExactly(first);
    assertThat(fixture.scheduledDeliveryCount).isEqualTo(2);

    fixture.yieldingOutcomeCount = Integer.MAX_VALUE;
    fixture.channel.deliverResults();
    assertThat(fixture.outcomes).containsExactly(first, first, second, second);
  }

  @Test
  void queriesAreNotExecutedWhileUncollectedResultsExceedTheirBound() {
    byte[] result = new byte[(int) ResultDispatcher.MAX_QUEUED_BYTES / 32];
    AtomicInteger executionCount = new AtomicInteger();
    StateMachine stateMachine =
        new EchoStateMachine() {
          @Override
          public byte[] executeQuery(byte[] query) {
            executionCount.incrementAndGet();
            return result;
          }
        };
    Mailbox<PendingBatch.Delivery> deliveries = new Mailbox<>(ResultDispatcher.MAX_QUEUED_BYTES);

    executeReads(100, stateMachine, deliveries);
    executeReads(100, stateMachine, deliveries);
    assertThat(executionCount).hasValue(33);
    assertThat(fixture.outcomes)
        .hasSize(200)
        .filteredOn(RequestChannel.OVERLOADED::equals)
        .hasSize(167);

    assertThat(deliveries.takeItems()).isNotEmpty();
    executeReads(1, stateMachine, deliveries);
    assertThat(fixture.outcomes.getLast()).isInstanceOf(Outcome.Answered.class);
  }

  private void executeReads(
      int readCount, StateMachine stateMachine, Mailbox<PendingBatch.Delivery> deliveries) {
    PendingQueryBatch batch = submitReads(readCount);
    batch.deliveries = deliveries;
    var permit =
        new QueryTask.Permit(
            new SelectedQueries(batch.queries, null), ReadStrategy.LEADER, 0, null, () -> {});
    var state = new ExecutionState(new SessionTable(Limits.DEFAULT), stateMachine);
    var _ =
        new QueryTask(permit, state, 0, new CallbackQueue(), _ -> {})
            .runTask(false, new ExecutionTimer(null), Long.MAX_VALUE);
    fixture.channel.deliverResults();
  }

  private PendingQueryBatch submitReads(int readCount) {
    for (int count = 0; count < readCount; count++) {
      addRead(0, 0);
    }
    fixture.channel.flushBatches();
    return (PendingQueryBatch) fixture.batches.getLast();
  }

  private void addRead(long issueMillis, long elapsedMillis) {
    var token = new ClockToken(fixture.context.getBootId(), issueMillis * Timeouts.MILLISECOND);
    fixture.addRequest(
        new Request.Read(new byte[1], new CallerTime(token, elapsedMillis * Timeouts.MILLISECOND)));
  }
}
