package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapManagerTest {
  @ParameterizedTest
  @CsvSource({
    "100, 8, 8000, 1024",
    "100, 2000, 8000, 2000",
    "1000, 1000, 8000, 3000",
    "200, 1600, 1600, 1250",
    "4000, 1000, 8000, 7000"
  })
  void softLimitFollowsTheLiveSize(long live, long initial, long max, long expected) {
    assertThat(HeapManager.computeSoftLimit(live << 20, initial << 20, max << 20))
        .isEqualTo(expected << 20);
  }

  @Test
  void findsOnlyTheCommittedHeap() {
    List<String> mappings =
        List.of(
            "40000000000-40060000000 rw-s 00000000 00:01 7 /memfd:java_heap (deleted)",
            "40060000000-40600000000 ---p 00000000 00:00 0",
            "7f0000000000-7f0000200000 rw-s 00000000 00:01 8 /dev/shm/other");

    assertThat(HeapPages.findHeapRanges(mappings))
        .containsExactly(new HeapPages.Range(0x40000000000L, 0x40060000000L));
  }
}
