package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.state.MutableState;
import io.sunlog.core.state.durable.Metadata;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class DiskLifeCycleTest {
  private final MutableState mutable =
      ApplierFixture.createFixture(new EchoStateMachine()).mutable();
  private final Metadata metadata = mutable.metadata();
  private final DiskLifeCycle lifeCycle = new DiskLifeCycle(metadata, mutable.disk(), false, null);
  private final List<Long> completedRejoinIndexes = new ArrayList<>();

  @Test
  void emptyDiskBecomesAVoterOnceItsRejoinIsDurable() {
    assertThat(lifeCycle.getState()).isInstanceOf(DiskState.Flagged.class);

    submitRejoin(5);
    assertThat(lifeCycle.getState()).isInstanceOf(DiskState.Promoting.class);
    assertThat(lifeCycle.getMark().rejoin()).isEqualTo(LogPosition.ORIGIN);

    mutable.disk().completeWrites(1);
    assertThat(lifeCycle.getState()).isInstanceOf(DiskState.Voter.class);
    assertThat(lifeCycle.getMark().rejoin().index()).isEqualTo(5);
    assertThat(metadata.getStartMark()).isNull();
  }

  @Test
  void writeOfACancelledPromotionDoesNotCompleteTheNext() {
    submitRejoin(5);
    lifeCycle.flagDisk();
    submitRejoin(9);

    mutable.disk().completeWrites(1);
    assertThat(lifeCycle.getState()).isInstanceOf(DiskState.Promoting.class);

    mutable.disk().completeWrites(2);
    assertThat(completedRejoinIndexes).containsExactly(9L);
  }

  @Test
  void stoppingReplicaStoresItsFlagAndIsNeverPromoted() {
    submitRejoin(5);
    lifeCycle.startStop();
    lifeCycle.flagDisk();
    mutable.disk().completeWrites(1);

    assertThat(lifeCycle.getState()).isInstanceOf(DiskState.Stopping.class);
    assertThat(metadata.isRejoinRequired()).isTrue();
    assertThat(metadata.getStartMark()).isEqualTo(lifeCycle.getMark());
  }

  @Test
  void promotionOfAFlaggedDiskWithoutARejoinViolatesAnInvariant() {
    assertThatIllegalStateException()
        .isThrownBy(() -> lifeCycle.startPromotion(null, () -> {}))
        .withMessageContainingAll("from Flagged", "to Promoting");
  }

  private void submitRejoin(long index) {
    lifeCycle.startPromotion(new LogPosition(1, index), () -> completedRejoinIndexes.add(index));
    mutable.disk().flush(0);
  }
}
