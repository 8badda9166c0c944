package io.sunlog.server.translation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.LogPage;
import io.sunlog.core.model.log.IndexSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** WRONG-329. A restore has lost the indexes 7 to 99. */
class GapPageTest {
  @ParameterizedTest
  @CsvSource({
    "6, 100, next_lost_index: 7",
    "1, 150, next_lost_index: 7",
    "7, 100, lost_after: 6 lost_through: 99",
    "1, 7, ''",
    "100, 150, ''",
  })
  void namesTheLostIndexesInItsGap(long fromIndex, long nextIndex, String expected)
      throws TextFormat.ParseException {
    assertThat(FeedTranslator.createGapPage(fromIndex, nextIndex, IndexSet.ofRange(7, 99)).build())
        .isEqualTo(TextFormat.parse("next_index: " + nextIndex + " " + expected, LogPage.class));
  }
}
