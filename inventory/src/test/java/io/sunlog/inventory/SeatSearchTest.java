package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.SeatSelection.BestAvailable;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The search for adjacent seats in uniform sections. */
final class SeatSearchTest {
  private static final class CountingSearch extends SeatSearch {
    private final long[] takenWords;
    private int wordReadCount;

    CountingSearch(List<Section> sections, BitSet taken) {
      super(new SeatLayout(new SeatPlan(sections, List.of())));
      takenWords = new long[Math.ceilDiv(layout.getSeatCount(), Long.SIZE)];
      long[] words = taken.toLongArray();
      System.arraycopy(words, 0, takenWords, 0, words.length);
    }

    @Override
    long getUnavailableBits(int word) {
      wordReadCount++;
      return takenWords[word];
    }
  }

  @Test
  void findsTheLowestRunWithinARow() {
    SplittableRandom random = new SplittableRandom(1);
    int foundCount = 0;
    for (int round = 0; round < 5000; round++) {
      int firstSeat = random.nextInt(1, 130);
      int seatCount = firstSeat + random.nextInt(1, 2500);
      int count = random.nextInt(1, random.nextBoolean() ? 8 : 140);
      int rowLength = count + random.nextInt(random.nextBoolean() ? 3 : 200);
      BitSet taken = new BitSet();
      int rarity = random.nextInt(2, count + 3);
      for (int seat = 0; seat < seatCount; seat += random.nextInt(1, rarity + 1)) {
        taken.set(seat, random.nextInt(30) > 0);
      }
      int[] expected =
          IntStream.rangeClosed(firstSeat, seatCount - count)
              .filter(start -> (start - firstSeat) % rowLength + count <= rowLength)
              .filter(start -> taken.get(start, start + count).isEmpty())
              .limit(1)
              .flatMap(start -> IntStream.range(start, start + count))
              .toArray();
      List<Section> sections =
          List.of(
              new Section("a", firstSeat, 0), new Section("b", seatCount - firstSeat, rowLength));

      int[] found =
          new CountingSearch(sections, taken)
              .findBestAvailable(new BestAvailable(count, "b", true));

      assertThat(found).as("round %d", round).isEqualTo(expected.length == 0 ? null : expected);
      foundCount += found == null ? 0 : 1;
    }
    assertThat(foundCount).isBetween(1000, 4000);
  }

  /** {@code pattern} repeats, with {@code f} for a free seat. */
  @ParameterizedTest
  @CsvSource({"sf, 0, 2", "sff, 0, 3", "sffs, 2, 2", "sffffs, 3, 3"})
  void readsEachWordOfAFragmentedSectionAFewTimes(String pattern, int rowLength, int count) {
    int wordCount = 1200;
    int seatCount = wordCount * Long.SIZE;
    BitSet taken = new BitSet();
    for (int seat = 0; seat < seatCount; seat++) {
      taken.set(seat, pattern.charAt(seat % pattern.length()) != 'f');
    }
    var search = new CountingSearch(List.of(new Section("a", seatCount, rowLength)), taken);

    assertThat(search.findBestAvailable(new BestAvailable(count, "", true))).isNull();
    assertThat(search.wordReadCount).isLessThan(8 * wordCount);
  }
}
