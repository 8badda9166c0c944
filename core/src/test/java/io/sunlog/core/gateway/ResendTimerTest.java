package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.ResultSink;
import org.junit.jupiter.api.Test;

/** Two batches were resent together at time 100. */
class ResendTimerTest {
  private final ResendTimer timer = new ResendTimer(0);
  private final PendingBatch earlier = createResentBatch(1);
  private final PendingBatch later = createResentBatch(2);

  @Test
  void answerToALaterResentBatchDoesNotRestartTheTimer() {
    timer.recordAnswer(later, 400);

    assertThat(timer.getElapsedNanos(earlier, 500)).isEqualTo(400);
  }

  @Test
  void answerToAnEarlierResentBatchRestartsTheTimer() {
    timer.recordAnswer(earlier, 400);

    assertThat(timer.getElapsedNanos(later, 500)).isEqualTo(100);
  }

  @Test
  void nextAttemptOfAnOvertakenBatchCountsAsQueued() {
    earlier.attemptCount++;
    earlier.attemptNanos = 200;

    timer.recordAnswer(later, 400);

    assertThat(timer.getElapsedNanos(earlier, 500)).isEqualTo(100);
  }

  private static PendingBatch createResentBatch(long id) {
    CommandBatchBuilder commands = new CommandBatchBuilder();
    commands.addCommand(new Payload.ScheduledCommand(new byte[1]), 1);
    PendingBatch batch =
        new PendingCommandBatch(commands.build(BatchOrigin.NONE), 0, ResultSink.NONE);
    batch.id = id;
    batch.attemptCount = 2;
    batch.attemptNanos = 100;
    return batch;
  }
}
