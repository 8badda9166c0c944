package io.sunlog.node.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class FeedSizeLimitTest {
  private static final long GIB = 1L << 30;
  private static final VolumeBudget.Usage EMPTY = new VolumeBudget.Usage(0, 0, 0, 0, 0);

  private long volumeBytes = 1000 * GIB;
  private long availableBytes = 800 * GIB;
  private final FeedSizeLimit limit = createLimit(FeedRetention.DEFAULT);

  @Test
  void defaultIsHalfOfTheVolumeAndFollowsItsGrowth() {
    assertThat(limit.computeLimit(0, EMPTY)).isEqualTo(500 * GIB);
    volumeBytes *= 2;
    assertThat(limit.computeLimit(0, EMPTY)).isEqualTo(1000 * GIB);
  }

  @Test
  void fixedSizeMayExceedTheDefaultShare() {
    FeedRetention retention = new FeedRetention(700 * GIB, 1, Duration.ofDays(1));
    assertThat(createLimit(retention).computeLimit(0, EMPTY)).isEqualTo(700 * GIB);
  }

  @Test
  void feedNeitherGrowsNorShrinksOnANearlyFullVolume() {
    assertThat(limit.computeLimit(100 * GIB, EMPTY)).isEqualTo(500 * GIB);
    availableBytes = GIB;
    assertThat(limit.computeLimit(101 * GIB, EMPTY)).isEqualTo(100 * GIB);
    assertThat(limit.computeLimit(99 * GIB, EMPTY)).isEqualTo(100 * GIB);
    availableBytes = 60 * GIB;
    assertThat(limit.computeLimit(100 * GIB, EMPTY)).isEqualTo(500 * GIB);
  }

  @Test
  void slowlyGrowingFileDoesNotDisplaceTheFeed() {
    long feedBytes = 100 * GIB;
    availableBytes = 50 * GIB;
    limit.computeLimit(feedBytes, EMPTY);
    for (int step = 0; step < 1000; step++) {
      feedBytes += 1 << 20;
      availableBytes -= 4 << 20;
      long limitBytes = limit.computeLimit(feedBytes, EMPTY);
      assertThat(limitBytes).isEqualTo(100 * GIB);
      if (feedBytes > limitBytes) {
        feedBytes -= 16 << 20;
        availableBytes += 16 << 20;
      }
    }
  }

  @Test
  void startOnANearlyFullVolumeKeepsTheFeedAndAllowsTwoGibibytes() {
    availableBytes = 10 * GIB;
    assertThat(limit.computeLimit(100 * GIB, EMPTY)).isEqualTo(100 * GIB);
    assertThat(createLimit(FeedRetention.DEFAULT).computeLimit(0, EMPTY)).isEqualTo(2 * GIB);
  }

  @Test
  void unknownVolumeSizeDeletesNothing() {
    volumeBytes = 0;
    assertThat(limit.computeLimit(100 * GIB, EMPTY)).isEqualTo(Long.MAX_VALUE);
  }

  private FeedSizeLimit createLimit(FeedRetention retention) {
    return new FeedSizeLimit(retention, () -> volumeBytes, () -> availableBytes);
  }
}
