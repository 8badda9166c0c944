package io.sunlog.core.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Request;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

final class RequestTableTest {
  @Test
  void matchesASortedMapThroughGrowthAndCompaction() {
    RequestTable table = new RequestTable();
    NavigableMap<Long, PendingRequest> expected = new TreeMap<>();
    SplittableRandom random = new SplittableRandom(1);

    for (long id = 1; id <= 5000; id++) {
      PendingRequest added =
          new PendingRequest(id, new Request.ReadBarrier(), _ -> {}, 0, null, (_, _) -> {});
      table.addRequest(added);
      expected.put(id, added);

      long removedId = id - random.nextInt(400);
      PendingRequest removed = expected.remove(removedId);
      assertThat(table.findRequest(removedId)).isSameAs(removed);
      if (removed != null) {
        table.removeRequest(removed);
      }
      assertThat(table.findOldestRequest())
          .isSameAs(expected.isEmpty() ? null : expected.firstEntry().getValue());
    }

    assertThat(table.getRequestCount()).isEqualTo(expected.size());
    assertThat(table.selectRequests(_ -> true)).containsExactlyElementsOf(expected.values());
  }
}
