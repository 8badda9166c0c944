package io.sunlog.core.model.log;

import static io.sunlog.core.model.log.IndexRanges.MAX_AWAITED_DISTANCE;
import static io.sunlog.core.model.log.IndexRanges.MAX_START_INDEX;
import static io.sunlog.core.model.log.IndexRanges.MIN_GAP;
import static io.sunlog.core.model.log.IndexRanges.MIN_START_INDEX;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IndexRangesTest {
  private static final long CLOCK_INDEX = 1_800_000_000_000_000L;
  private static final IndexSet.Range CLOCK_GAP = new IndexSet.Range(11, CLOCK_INDEX);
  private static final IndexSet.Range FIRST_GAP =
      new IndexSet.Range(CLOCK_INDEX + 100, MIN_START_INDEX + 10 * MIN_GAP);
  private static final IndexSet.Range SECOND_GAP =
      new IndexSet.Range(FIRST_GAP.last() + 100, MIN_START_INDEX + 20 * MIN_GAP);
  private static final long LAST_INDEX = SECOND_GAP.last() + 100;

  private final SplittableRandom random = new SplittableRandom(1);

  /** Earlier releases left logs at the clock, or up to two years ahead of it. */
  @ParameterizedTest
  @ValueSource(longs = {10, CLOCK_INDEX, CLOCK_INDEX + 63_000_000_000_000L, MIN_START_INDEX * 2})
  void startsAfterOneLogAreFarApart(long lastIndex) {
    long[] starts =
        random.longs(100).map(_ -> IndexRanges.chooseStart(lastIndex, random)).sorted().toArray();

    assertThat(starts[0]).isGreaterThanOrEqualTo(Math.max(lastIndex, MIN_START_INDEX) + MIN_GAP);
    for (int slot = 1; slot < starts.length; slot++) {
      assertThat(starts[slot] - starts[slot - 1]).isGreaterThan(100_000_000L);
    }
  }

  @Test
  void chainOfStartsLastsAndStaysExactInJson() {
    for (int chain = 0; chain < 1000; chain++) {
      int startCount = 0;
      for (long index = 0; IndexRanges.hasRangeAfter(index); startCount++) {
        long start = IndexRanges.chooseStart(index, random);
        assertThat(start).isBetween(index + MIN_GAP, MAX_START_INDEX);
        index = start + 1_000_000_000L;
      }
      assertThat(startCount).isGreaterThan(80);
    }
  }

  @Test
  void indexOfThisLogIsNotLost() {
    for (long index :
        List.of(10L, CLOCK_INDEX + 1, FIRST_GAP.last() + 1, LAST_INDEX + MAX_AWAITED_DISTANCE)) {
      assertThat(findLostRange(index)).isNull();
    }
    assertThat(IndexRanges.findLostRange(IndexSet.EMPTY, MIN_START_INDEX, 10)).isNull();
  }

  @Test
  void lostContinuationBelongsToItsOwnGap() {
    for (IndexSet.Range gap : List.of(CLOCK_GAP, FIRST_GAP, SECOND_GAP)) {
      assertThat(findLostRange(gap.first() + 5)).isEqualTo(gap);
    }
    assertThat(findLostRange(CLOCK_INDEX - 5)).isEqualTo(CLOCK_GAP);
  }

  @Test
  void siblingBelongsToTheFirstGapWithARandomEnd() {
    for (long index : List.of(FIRST_GAP.last() - 5, SECOND_GAP.last() - 5, MAX_START_INDEX)) {
      assertThat(findLostRange(index)).isEqualTo(FIRST_GAP);
    }
  }

  private static IndexSet.Range findLostRange(long index) {
    return IndexRanges.findLostRange(
        new IndexSet(List.of(CLOCK_GAP, FIRST_GAP, SECOND_GAP)), index, LAST_INDEX);
  }
}
