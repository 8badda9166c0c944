package io.sunlog.server.stream;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/** Consecutive entries of the change feed, encoded as the field of a {@link LogPage}. */
final class LogChunk {
  private static final int BYTES_PER_ENTRY = 16;
  private static final int BYTES_PER_KEY = 256;

  private final long fromIndex;
  private final ByteString fields;

  /** The start of each entry in {@link #fields}, and the end of the last. */
  private final int[] offsets;

  private final Map<String, IntArrayList> positionsByKey = new HashMap<>();

  /** The keys of the entries that need feed version 2. */
  private final Set<String> version2Keys = new HashSet<>();

  LogChunk(long fromIndex, List<StreamSource.EncodedEntry> entries) {
    this.fromIndex = fromIndex;
    offsets = new int[entries.size() + 1];
    for (int position = 0; position < entries.size(); position++) {
      StreamSource.EncodedEntry entry = entries.get(position);
      offsets[position + 1] =
          offsets[position]
              + CodedOutputStream.computeBytesSize(LogPage.ENTRIES_FIELD_NUMBER, entry.bytes());
      for (String key : entry.keys()) {
        positionsByKey.computeIfAbsent(key, _ -> new IntArrayList()).addInt(position);
      }
      if (entry.needsVersion2()) {
        version2Keys.addAll(entry.keys());
      }
    }
    byte[] bytes = new byte[offsets[entries.size()]];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      for (StreamSource.EncodedEntry entry : entries) {
        output.writeBytes(LogPage.ENTRIES_FIELD_NUMBER, entry.bytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    fields = UnsafeByteOperations.unsafeWrap(bytes);
  }

  long getFromIndex() {
    return fromIndex;
  }

  long getNextIndex() {
    return fromIndex + offsets.length - 1;
  }

  /** Returns whether an entry of {@code key}, or any if that is empty, needs feed version 2. */
  boolean needsVersion2(String key) {
    return key.isEmpty() ? !version2Keys.isEmpty() : version2Keys.contains(key);
  }

  int getSizeBytes() {
    return fields.size() + BYTES_PER_ENTRY * offsets.length + BYTES_PER_KEY * positionsByKey.size();
  }

  /**
   * Adds the entries from the page's next index, and returns false if it is full before the end.
   */
  boolean addEntriesTo(Page page, String key) {
    int firstPosition = (int) (page.nextIndex - fromIndex);
    if (key.isEmpty()) {
      return addRange(page, firstPosition, offsets.length - 1);
    }
    IntArrayList positions = positionsByKey.get(key);
    for (int offset = 0; positions != null && offset < positions.size(); offset++) {
      int position = positions.getInt(offset);
      if (position >= firstPosition && !addRange(page, position, position + 1)) {
        return false;
      }
    }
    page.nextIndex = getNextIndex();
    return true;
  }

  private boolean addRange(Page page, int firstPosition, int endPosition) {
    int position = firstPosition;
    while (position < endPosition && page.tryAddEntry(offsets[position + 1] - offsets[position])) {
      position++;
    }
    page.parts.add(fields.substring(offsets[firstPosition], offsets[position]));
    page.nextIndex = fromIndex + position;
    return position == endPosition;
  }

  /** The entries of one response, as parts of chunks. */
  static final class Page {
    private final List<ByteString> parts = new ArrayList<>();
    private final int maxEntryCount;
    private final int targetBytes;
    private long nextIndex;
    private int entryCount;
    private int sizeBytes;

    Page(long fromIndex, int maxEntryCount, int targetBytes) {
      nextIndex = fromIndex;
      this.maxEntryCount = maxEntryCount;
      this.targetBytes = targetBytes;
    }

    Response createResponse(long index) {
      Response.Builder response =
          Responses.createOk()
              .setIndex(index)
              .setLogPage(LogPage.newBuilder().setNextIndex(nextIndex));
      return EncodedFields.addEntries(response, ByteString.copyFrom(parts)).build();
    }

    private boolean tryAddEntry(int entryBytes) {
      if (entryCount == maxEntryCount || (entryCount > 0 && sizeBytes + entryBytes > targetBytes)) {
        return false;
      }
      entryCount++;
      sizeBytes += entryBytes;
      return true;
    }
  }
}
