package io.sunlog.checker;

import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamResult;
import java.util.HashMap;
import java.util.Map;

/** The named streams of an {@link InventoryModel}. */
final class StreamModel {
  static final String CAPACITY_REASON = "capacity_exceeded";

  private static final int MAX_STREAM_COUNT = 1_000_000;

  private final Map<String, Long> lastIndexes = new HashMap<>();

  ModelledSize measureStream(String stream) {
    long sizeBytes = lastIndexes.containsKey(stream) ? 200 + stream.length() : 0;
    return new ModelledSize(sizeBytes, sizeBytes, sizeBytes);
  }

  Response appendRecord(long index, AppendRecordRequest append, boolean isBudgetReached) {
    long lastIndex = lastIndexes.getOrDefault(append.getStream(), 0L);
    if (append.hasExpectedIndex() && append.getExpectedIndex() != lastIndex) {
      return addLastIndex(createRejection("index_mismatch").toBuilder(), lastIndex);
    }
    boolean createsStream = lastIndex == 0 && !append.getDeleteStream();
    if (createsStream && lastIndexes.size() == MAX_STREAM_COUNT) {
      return createRejection(CAPACITY_REASON);
    }
    if (createsStream && isBudgetReached) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    long nextIndex = append.getDeleteStream() ? 0 : index;
    setLastIndex(append.getStream(), nextIndex);
    return addLastIndex(createOk(), nextIndex);
  }

  /** Gives a stream whose earlier records are unknown the state that {@code response} implies. */
  void inferState(AppendRecordRequest append, Response response) {
    setLastIndex(
        append.getStream(),
        Responses.isOk(response)
            ? append.getExpectedIndex()
            : response.getStreamResult().getLastIndex());
  }

  private void setLastIndex(String stream, long lastIndex) {
    lastIndexes.compute(stream, (_, _) -> lastIndex == 0 ? null : lastIndex);
  }

  private static Response addLastIndex(Response.Builder response, long lastIndex) {
    return response.setStreamResult(StreamResult.newBuilder().setLastIndex(lastIndex)).build();
  }
}
