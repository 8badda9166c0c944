package io.sunlog.core.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.log.Payload;
import org.junit.jupiter.api.Test;

class ApplierTest {
  private static final long FAILING_INDEX = 3;

  private final ApplierFixture fixture = ApplierFixture.createFixture(new FailingStateMachine());
  private final Applier applier = fixture.applier();

  private static final class FailingStateMachine extends EchoStateMachine {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      if (index == FAILING_INDEX) {
        throw new ArithmeticException("the command at index " + index + " fails");
      }
      return command;
    }
  }

  @Test
  void refusesToCaptureTheStateAfterAFailedBatch() {
    for (long index = 1; index <= FAILING_INDEX; index++) {
      fixture.log().appendNew(1, new Payload.ScheduledCommand(new byte[1]));
    }
    fixture.log().commitThrough(1);
    applier.applyCommitted();
    assertThat(applier.captureStateMachine().index()).isEqualTo(1);

    fixture.log().commitThrough(FAILING_INDEX);
    assertThatThrownBy(applier::applyCommitted).isInstanceOf(ArithmeticException.class);

    assertThatThrownBy(applier::captureStateMachine).hasMessageContaining("failed batch");
  }
}
