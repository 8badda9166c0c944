package io.sunlog.core.consensus.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.BatchOrigin;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class AppendedBatchesTest {
  private final AppendedBatches batches = new AppendedBatches(3);

  @Test
  void lostBatchIsNotHiddenByLaterOnes() {
    LongStream.of(70, 5, 3).forEach(number -> batches.addOrigin(new BatchOrigin(1, 9, number)));

    assertThat(findNumbers(1, 9)).containsExactly(3, 5, 70);
    assertThat(findNumbers(2, 9)).isEmpty();
  }

  @Test
  void numbersOfAnotherStartOrWindowAreNotDuplicates() {
    batches.addOrigin(new BatchOrigin(1, 9, 3));
    assertThat(findNumbers(1, 10)).isEmpty();

    batches.addOrigin(new BatchOrigin(1, 10, 4));
    assertThat(findNumbers(1, 10)).containsExactly(4);

    batches.addOrigin(new BatchOrigin(1, 10, 32_768 + 5));
    assertThat(findNumbers(1, 10)).containsExactly(32_768 + 5);
  }

  @Test
  void batchWithoutOriginIsNeverADuplicate() {
    batches.addOrigin(BatchOrigin.NONE);

    assertThat(batches.containsOrigin(BatchOrigin.NONE)).isFalse();
  }

  private long[] findNumbers(int gateway, long bootId) {
    return LongStream.range(0, 100_000)
        .filter(number -> batches.containsOrigin(new BatchOrigin(gateway, bootId, number)))
        .toArray();
  }
}
