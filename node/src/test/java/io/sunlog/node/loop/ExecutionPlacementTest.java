package io.sunlog.node.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class ExecutionPlacementTest {
  private static final long MILLISECOND = 1_000_000;

  private ExecutionPlacement placement = new ExecutionPlacement(30);

  @Test
  void lightLoadStaysOnTheProtocolThread() {
    assertThat(recordIntervals(100, 29, 69)).isFalse();
  }

  @Test
  void returnsOnlyAfterOneUninterruptedSecondOfLightLoad() {
    assertThat(recordIntervals(1, 30, 35)).isTrue();
    assertThat(recordIntervals(9, 5, 10)).isTrue();
    assertThat(recordIntervals(100, 23, 25)).isTrue();
    assertThat(recordIntervals(9, 5, 10)).isTrue();
    assertThat(recordIntervals(1, 5, 10)).isFalse();
  }

  @Test
  void saturationMovesExecutionBeforeTheIntervalEnds() {
    assertThat(recordIntervals(100, 5, 10)).isFalse();

    placement.recordSaturation();

    assertThat(placement.isInBackground()).isTrue();
    assertThat(recordIntervals(9, 5, 10)).isTrue();
    assertThat(recordIntervals(1, 5, 10)).isFalse();
  }

  @Test
  void neverReturnsToSaturatedProtocolThread() {
    assertThat(recordIntervals(1, 1, 95)).isTrue();
    assertThat(recordIntervals(100, 1, 95)).isTrue();
  }

  @Test
  void thresholdOfZeroKeepsExecutionInTheBackground() {
    placement = new ExecutionPlacement(0);

    assertThat(placement.isInBackground()).isTrue();
    assertThat(recordIntervals(100, 0, 0)).isTrue();
  }

  private boolean recordIntervals(int count, int executionPercent, int combinedPercent) {
    for (int interval = 0; interval < count; interval++) {
      placement.recordInterval(
          100 * MILLISECOND, executionPercent * MILLISECOND, combinedPercent * MILLISECOND);
    }
    return placement.isInBackground();
  }
}
