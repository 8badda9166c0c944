package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.FeedKeys;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.FeedVersions;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects one page of the change feed. It keeps the entries encoded, so that the event loop that
 * sends the page only copies bytes.
 */
final class PageBuilder {
  static final int TARGET_PAGE_BYTES = 2 << 20;
  private static final int BUFFER_BYTES = 1024;

  private final ReadLogRequest request;
  private final String key;
  private final FeedTranslator translator;
  private final int targetBytes;
  private final ByteString.Output entries = ByteString.newOutput();
  private final CodedOutputStream output = CodedOutputStream.newInstance(entries, BUFFER_BYTES);
  private int entryCount;
  private long nextIndex;
  private int byteCount;

  /** Whether the entry at {@link #nextIndex} needs a higher {@code feed_version}. */
  private boolean versionRequired;

  PageBuilder(ReadLogRequest request, long fromIndex, FeedTranslator translator, int targetBytes) {
    this.targetBytes = targetBytes;
    this.request = request;
    key = FeedKeys.getKey(request);
    this.translator = translator;
    nextIndex = fromIndex;
  }

  long getNextIndex() {
    return nextIndex;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getSizeBytes() {
    return output.getTotalBytesWritten();
  }

  boolean isFull() {
    return versionRequired || entryCount == request.getLimit() || byteCount >= targetBytes;
  }

  /** Continues at {@code index}, unless the page may have refused an entry before that. */
  void skipUnlessFull(long index) {
    if (!isFull()) {
      nextIndex = index;
    }
  }

  /** Adds those of {@code records} that the request selects, until the page is full. */
  void addRecords(List<AppliedEntry> records) throws IOException {
    for (int offset = 0; offset < records.size() && !isFull(); offset++) {
      AppliedEntry record = records.get(offset);
      nextIndex = record.entry().getIndex();
      ByteString entry = selectEntry(record);
      if (versionRequired) {
        return;
      }
      if (entry != null) {
        byteCount += entry.size();
        // A seat map of 2 MiB at the end of a full page would exceed gRPC's default of 4 MiB.
        if (byteCount > targetBytes && entryCount > 0) {
          return;
        }
        output.writeBytes(LogPage.ENTRIES_FIELD_NUMBER, entry);
        entryCount++;
      }
      nextIndex = record.entry().getIndex() + 1;
    }
  }

  /** Returns null if the reader does not get {@code record}. */
  private @Nullable ByteString selectEntry(AppliedEntry record) {
    Command command = FeedTranslator.findCommand(record);
    if (!key.isEmpty() && !FeedKeys.listKeys(record, command).contains(key)) {
      return null;
    }
    if (!FeedVersions.isVersion1(request) || !FeedVersions.needsVersion2(command)) {
      return translator.encodeEntry(record, command);
    }
    List<LogEntry> converted =
        FeedVersions.convertToVersion1(translator.translateEntry(record), request.getEvent());
    versionRequired = converted == null;
    return converted == null || converted.isEmpty() ? null : converted.getFirst().toByteString();
  }

  Response.Builder addPageTo(Response.Builder response) throws IOException {
    if (versionRequired && entryCount == 0) {
      return FeedVersions.createRefusal(nextIndex);
    }
    output.flush();
    response.setLogPage(LogPage.newBuilder().setNextIndex(nextIndex));
    return EncodedFields.addEntries(response, entries.toByteString());
  }
}
