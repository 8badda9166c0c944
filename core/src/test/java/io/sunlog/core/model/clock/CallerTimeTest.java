package io.sunlog.core.model.clock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallerTimeTest {
  private static final long BOOT_ID = 1;
  private final CallerTime issued = new CallerTime(new ClockToken(BOOT_ID, 5000), 0);
  private final CallerTime altered =
      new CallerTime(new ClockToken(BOOT_ID, 5000 ^ Long.MIN_VALUE), 0);

  @Test
  void tokenWithANegativeTimeIsUnusable() {
    assertThat(issued.isUsableBy(BOOT_ID)).isTrue();
    assertThat(altered.isUsableBy(BOOT_ID)).isFalse();
  }

  @Test
  void timesWhoseDifferenceOverflowsCombineToTheLaterToken() {
    assertThat(issued.combineWith(altered).token()).isEqualTo(issued.token());
    assertThat(altered.combineWith(issued).token()).isEqualTo(issued.token());
  }
}
