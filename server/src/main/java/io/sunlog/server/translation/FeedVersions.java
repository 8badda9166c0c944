package io.sunlog.server.translation;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TransactionResult;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.inventory.Command;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Protects the readers of feed version 1, which ignore operations that they do not know, from
 * missing a change of seats or orders.
 */
public final class FeedVersions {
  private FeedVersions() {}

  public static boolean isVersion1(ReadLogRequest request) {
    return request.getFeedVersion() < FeedEntries.LATEST_VERSION;
  }

  /** Returns whether the entry of {@code command} needs {@link #convertToVersion1}. */
  public static boolean needsVersion2(@Nullable Command command) {
    return command instanceof Command.Transaction || command instanceof Command.TransferOrder;
  }

  /** As {@link #needsVersion2(Command)}, for the request of an entry. */
  public static boolean needsVersion2(Request request) {
    return request.hasExecuteTransaction() || request.hasTransferOrder();
  }

  /**
   * Returns {@code entry} as at most one plain write, for a reader of {@code eventId} or, if that
   * is empty, of all events. Returns null if it cannot be expressed so.
   */
  public static @Nullable List<LogEntry> convertToVersion1(LogEntry entry, String eventId) {
    WriteEntry write = entry.getWrite();
    if (write.getRequest().hasTransferOrder() && !write.getResult().hasTransferResult()) {
      return List.of(entry);
    }
    List<WriteEntry> selected =
        (write.getResult().getTransactionResult().hasFailedWrite()
                ? List.of(extractFailedWrite(write))
                : FeedEntries.listAppliedWrites(entry))
            .stream()
                .filter(
                    part ->
                        eventId.isEmpty()
                            || FeedEntries.getEventId(part.getRequest()).equals(eventId))
                .toList();
    return selected.size() > 1
            || selected.stream().anyMatch(part -> part.getResult().hasTransferResult())
        ? null
        : selected.stream().map(part -> entry.toBuilder().setWrite(part).build()).toList();
  }

  /** Returns the response to a reader of version 1 that cannot pass the entry at {@code index}. */
  public static Response.Builder createRefusal(long index) {
    return Responses.createInvalid(
            Responses.FEED_VERSION_REQUIRED,
            "feed_version is 1, but the entry at index "
                + index
                + " has an operation of version 2; handle its operations, and pass feed_version=2")
        .setLogPage(LogPage.newBuilder().setNextIndex(index));
  }

  private static WriteEntry extractFailedWrite(WriteEntry write) {
    TransactionResult aborted = write.getResult().getTransactionResult();
    Response.Builder result = write.getResult().toBuilder().clearTransactionResult();
    if (aborted.hasPurchasedOrder()) {
      result.setOrder(aborted.getPurchasedOrder());
    }
    return write.toBuilder()
        .setRequest(write.getRequest().getExecuteTransaction().getWrites(aborted.getFailedWrite()))
        .setResult(result)
        .build();
  }
}
