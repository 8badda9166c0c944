package io.sunlog.server.translation;

import static io.sunlog.inventory.Command.AppendToStream.formatFeedKey;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.ResultCodec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change feed's filters. A request selects the entries that have its key: an event's id, or a
 * stream's key. A rejected append is no record of its stream, and has no key.
 */
public final class FeedKeys {
  private FeedKeys() {}

  /** Returns an empty string if {@code request} has no filter. */
  public static String getKey(ReadLogRequest request) {
    return request.getStream().isEmpty() ? request.getEvent() : formatFeedKey(request.getStream());
  }

  /** {@code command} is what {@code applied} executed, or null. */
  public static List<String> listKeys(AppliedEntry applied, @Nullable Command command) {
    if (command instanceof Command.AppendToStream append) {
      return ResultCodec.decodeResult(applied.result()).isRejection()
          ? List.of()
          : List.of(formatFeedKey(append.stream()));
    }
    return command == null ? List.of() : command.listEventIds();
  }

  public static List<String> listKeys(LogEntry entry) {
    String stream = entry.getWrite().getRequest().getAppendRecord().getStream();
    return !stream.isEmpty() && entry.getWrite().getResult().getOutcome() == Outcome.OUTCOME_OK
        ? List.of(formatFeedKey(stream))
        : FeedEntries.listEventIds(entry);
  }
}
