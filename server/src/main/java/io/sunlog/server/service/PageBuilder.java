package io.sunlog.server.service;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.FeedTranslator;
import java.io.IOException;
import java.util.List;

/**
 * Collects one page of the change feed. It keeps the entries encoded, so that the event loop that
 * sends the page only copies bytes.
 */
final class PageBuilder {
  static final int TARGET_PAGE_BYTES = 2 << 20;
  private static final int BUFFER_BYTES = 1024;

  private final ReadLogRequest request;
  private final FeedTranslator translator;
  private final int targetBytes;
  private final ByteString.Output entries = ByteString.newOutput();
  private final CodedOutputStream output = CodedOutputStream.newInstance(entries, BUFFER_BYTES);
  private int entryCount;
  private long nextIndex;
  private int byteCount;

  PageBuilder(ReadLogRequest request, long fromIndex, FeedTranslator translator, int targetBytes) {
    this.targetBytes = targetBytes;
    this.request = request;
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
    return entryCount == request.getLimit() || byteCount >= targetBytes;
  }

  /** Adds those of {@code records} that the request selects, until the page is full. */
  void addRecords(List<AppliedEntry> records) throws IOException {
    for (int offset = 0; offset < records.size() && !isFull(); offset++) {
      AppliedEntry record = records.get(offset);
      if (request.getEvent().isEmpty() || FeedTranslator.isOnEvent(record, request.getEvent())) {
        ByteString entry = translator.encodeEntry(record);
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

  Response.Builder addPageTo(Response.Builder response) throws IOException {
    output.flush();
    response.setLogPage(LogPage.newBuilder().setNextIndex(nextIndex));
    return EncodedFields.addEntries(response, entries.toByteString());
  }
}
