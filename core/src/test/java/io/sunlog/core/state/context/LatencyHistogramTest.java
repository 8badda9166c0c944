package io.sunlog.core.state.context;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LatencyHistogramTest {
  @ParameterizedTest
  @CsvSource({"0, 0.0005", "500, 0.0005", "501, 0.001", "33000, 0.04", "5000001, Infinity"})
  void latencyFallsIntoTheFirstBucketThatCoversIt(long micros, double expectedBoundSeconds) {
    LatencyHistogram histogram = new LatencyHistogram();
    histogram.recordLatency(micros * 1000);
    LatencyHistogram.Sample sample = histogram.takeSample();
    histogram.recordLatency(micros * 1000);

    double[] bounds = LatencyHistogram.getUpperBoundsSeconds();
    assertThat(
            IntStream.range(0, bounds.length)
                .filter(bucket -> sample.bucketCounts()[bucket] == 1)
                .mapToObj(bucket -> bounds[bucket]))
        .containsExactly(expectedBoundSeconds);
    assertThat(sample.sumMicros()).isEqualTo(micros);
  }
}
