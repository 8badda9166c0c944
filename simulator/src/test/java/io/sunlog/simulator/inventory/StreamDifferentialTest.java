package io.sunlog.simulator.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares named streams with the checker's model, among other writes, snapshots and budgets. */
final class StreamDifferentialTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 1000})
  void matchesModelOnRandomAppends(int streamCount) throws IOException {
    Random random = new Random(streamCount);
    InventoryComparison comparison = new InventoryComparison();
    RequestGenerator generator = new RequestGenerator(random);
    Map<String, Long> lastIndexes = new HashMap<>();
    Set<String> reasons = new TreeSet<>();
    comparison.enableLatestVersion();
    for (int step = 0; step < 10_000; step++) {
      String stream = "s" + random.nextInt(streamCount);
      Request.Builder request = Request.newBuilder();
      // Every other phase empties most pages.
      boolean deletes = random.nextInt(10) < (step / 2500 % 2 == 0 ? 1 : 9);
      request.getAppendRecordBuilder().setStream(stream).setDeleteStream(deletes);
      if (random.nextBoolean()) {
        request
            .getAppendRecordBuilder()
            .setExpectedIndex(lastIndexes.getOrDefault(stream, 0L) + random.nextInt(4) / 3);
      }
      Response response = comparison.executeRequest(request);
      reasons.add(response.getReason());
      lastIndexes.put(stream, response.getStreamResult().getLastIndex());
      switch (random.nextInt(200)) {
        case 0 -> comparison.restoreSnapshot();
        case 1 -> comparison.setSpareBytes(random.nextInt(3) * 200L);
        case 2, 3, 4 -> comparison.setSpareBytes(1L << 40);
        case 5, 6, 7, 8, 9 -> comparison.executeRequest(generator.generateRequest());
        default -> {}
      }
    }
    assertThat(reasons).containsExactly("", "index_mismatch", "memory_budget_exceeded");
  }
}
