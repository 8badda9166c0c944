package io.sunlog.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SeriesPathTest {
  @Test
  void mergesHorizontalRunsWithoutAccumulatingRoundingErrors() {
    SeriesPath path = new SeriesPath();
    for (int index = 0; index <= 10; index++) {
      path.addPoint(index * 1.4, 50.2);
    }
    path.addPoint(16, 40);
    path.addPoint(18, 40);
    path.endLine();
    path.addPoint(30, 40);

    assertThat(path.formatData()).isEqualTo("M0 50h0h14l2 -10h2M30 40h0");
  }
}
