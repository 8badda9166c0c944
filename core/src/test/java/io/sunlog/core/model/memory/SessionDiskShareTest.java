package io.sunlog.core.model.memory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** CRASH-641. */
class SessionDiskShareTest {
  private static final long MIB = 1 << 20;
  private static final long HEAP_SHARE_BYTES = 512 * MIB;

  @ParameterizedTest
  @CsvSource({"900, 0", "1024, 60", "2048, 345", "4096, 910", "8192, 2048"})
  void heapAloneLimitsTheSessionsWhileTheyFit(long volumeMebibytes, long storedMebibytes) {
    assertThat(
            SessionDiskShare.selectBudget(
                0, HEAP_SHARE_BYTES, volumeMebibytes * MIB, storedMebibytes * MIB))
        .isEqualTo(HEAP_SHARE_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {256, 512, 640, 1024, 2048, 4096})
  void budgetFallsInFewStepsAndFitsBesideTheInventory(long volumeMebibytes) {
    long volumeBytes = volumeMebibytes * MIB;
    long budgetBytes = 0;
    int changeCount = 0;
    for (long storedBytes = 0; storedBytes <= volumeBytes / 4; storedBytes += MIB / 16) {
      // The replicas' estimates differ a little, and each may lead.
      for (long errorBytes : new long[] {0, MIB / 4, 0}) {
        long nextBytes =
            SessionDiskShare.selectBudget(
                budgetBytes, HEAP_SHARE_BYTES, volumeBytes, storedBytes + errorBytes);
        changeCount += nextBytes == budgetBytes ? 0 : 1;
        budgetBytes = nextBytes;
      }
      long snapshotBytes = storedBytes + budgetBytes / 2 + budgetBytes / 2 / 256 * 37;
      long peakBytes = snapshotBytes * 9 / 8 + storedBytes * 9 / 8 + snapshotBytes + 96 * MIB;
      if (budgetBytes > volumeBytes / 16) {
        assertThat(peakBytes).isLessThanOrEqualTo(volumeBytes * 9 / 10);
      }
    }

    assertThat(budgetBytes).isEqualTo(volumeBytes / 16);
    assertThat(changeCount).isLessThan(40);
  }
}
