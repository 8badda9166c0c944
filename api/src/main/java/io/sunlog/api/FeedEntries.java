package io.sunlog.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.WriteEntry;
import java.util.ArrayList;
import java.util.List;

/** Reads change feed entries alike, whether they have one write or a transaction. */
public final class FeedEntries {
  /** The {@code feed_version} of a reader that understands every entry of this release. */
  public static final int LATEST_VERSION = 2;

  private FeedEntries() {}

  /**
   * Returns the writes that took effect at {@code entry}, in order, each with its own request and
   * result. With an event filter, a transaction's writes include those on its other events.
   */
  public static List<WriteEntry> listAppliedWrites(LogEntry entry) {
    WriteEntry write = entry.getWrite();
    if (write.getResult().getOutcome() != Outcome.OUTCOME_OK) {
      return List.of();
    }
    if (!write.getRequest().hasExecuteTransaction()) {
      return List.of(write);
    }
    List<WriteEntry> writes = new ArrayList<>();
    for (Request request : write.getRequest().getExecuteTransaction().getWritesList()) {
      Response result = write.getResult().getTransactionResult().getResults(writes.size());
      writes.add(write.toBuilder().setRequest(request).setResult(result).build());
    }
    return writes;
  }

  /** Returns the distinct events whose filter selects {@code entry}. */
  public static List<String> listEventIds(LogEntry entry) {
    Request request = entry.getWrite().getRequest();
    if (request.hasExecuteTransaction()) {
      return request.getExecuteTransaction().getWritesList().stream()
          .map(FeedEntries::getEventId)
          .distinct()
          .toList();
    }
    String eventId = entry.hasWrite() ? getEventId(request) : entry.getExpiry().getEventId();
    return eventId.isEmpty() ? List.of() : List.of(eventId);
  }

  /** Returns the {@code event_id} of {@code request}, which is empty without that field. */
  public static String getEventId(Request request) {
    FieldDescriptor operation =
        Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
    FieldDescriptor field =
        operation == null ? null : operation.getMessageType().findFieldByName("event_id");
    return field == null ? "" : (String) ((Message) request.getField(operation)).getField(field);
  }
}
