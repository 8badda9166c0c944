package io.sunlog.core.state.durable;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.state.MutableState;
import org.junit.jupiter.api.Test;

final class DiskWriterTest {
  private final MutableState mutable =
      ApplierFixture.createFixture(new EchoStateMachine()).mutable();
  private final DiskWriter disk = mutable.disk();

  @Test
  void entryOfALaterTermThanTheMetadataIsNotWritten() {
    mutable.terms().observeTerm(1);
    mutable.log().appendNew(2, new Payload.NoOp(0));

    assertThatIllegalStateException()
        .isThrownBy(() -> disk.flush(0))
        .withMessage("a write has an entry of term 2, but the metadata's term is 1");
    assertThat(disk.hasPendingWrites()).isFalse();
  }

  @Test
  void completionOfAnUnsubmittedWriteMakesNothingDurable() {
    mutable.terms().observeTerm(1);
    mutable.log().appendNew(1, new Payload.NoOp(0));
    disk.flush(0);

    assertThatIllegalStateException()
        .isThrownBy(() -> disk.completeWrites(2))
        .withMessage("write 2 is complete, but the last submitted one is 1");
    assertThat(disk.getDurableIndex()).isZero();
  }
}
