package io.sunlog.simulator.campaign;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Draws appends to two streams. Most expect the last index that any client has seen, and race. */
final class RandomAppends {
  private static final List<String> STREAMS = List.of("first", "ledger");

  private final RandomChoices choices;
  private final Map<String, Long> lastIndexes = new HashMap<>();

  RandomAppends(RandomChoices choices) {
    this.choices = choices;
  }

  Request drawAppend() {
    String stream = choices.drawElement(STREAMS);
    Request.Builder request = InventoryRequests.appendRecord(choices.drawIndex(100)).toBuilder();
    request.getAppendRecordBuilder().setStream(stream).setDeleteStream(choices.drawBoolean(0.1));
    if (choices.drawBoolean(0.8)) {
      request.getAppendRecordBuilder().setExpectedIndex(lastIndexes.getOrDefault(stream, 0L));
    }
    return request.build();
  }

  void observeAppend(Request write, Response response) {
    if (response.hasStreamResult()) {
      lastIndexes.put(
          write.getAppendRecord().getStream(), response.getStreamResult().getLastIndex());
    }
  }
}
