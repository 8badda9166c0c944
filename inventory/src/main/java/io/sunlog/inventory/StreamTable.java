package io.sunlog.inventory;

import io.sunlog.inventory.Command.AppendToStream;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The last index of each named stream. The records themselves are only in the change feed. */
final class StreamTable {
  private static final int MAX_PAGE_STREAMS = 256;
  private static final StreamPage EMPTY_PAGE = new StreamPage(new String[0], new long[0]);

  /** By first name. No page is empty. */
  private final TreeMap<String, StreamPage> pages = new TreeMap<>();

  private int streamCount;
  private int encodedBytes;
  private long modelledBytes;

  /** The streams at one moment, as the snapshot's part {@link SnapshotPart#END}. */
  record Capture(List<StreamPage> pages, int bodyBytes) {
    void addPartsTo(List<Snapshot> parts) {
      int length = bodyBytes; // Storage keeps the parts, which must not keep this capture.
      parts.add(output -> SnapshotPart.END.writeHeader(output, length));
      parts.addAll(pages);
    }
  }

  /** Only a new stream needs {@code isBelowBudget}. */
  Result appendRecord(long index, AppendToStream append, boolean isBelowBudget) {
    StreamPage page = findPage(append.stream());
    long lastIndex = page.findLastIndex(append.stream());
    Long expectedIndex = append.expectedIndex();
    if (expectedIndex != null && expectedIndex != lastIndex) {
      return new Result.IndexMismatch(lastIndex);
    }
    if (append.deletesStream()) {
      if (lastIndex != 0) {
        replacePage(page, page.removeStream(append.stream()));
        mergeSparsePages(append.stream());
        countStream(append.stream(), -1);
      }
      return new Result.Appended(0);
    }
    if (lastIndex == 0) {
      if (streamCount >= Limits.MAX_STREAMS) {
        return new Result.Rejected(Rejection.CAPACITY_EXCEEDED);
      }
      if (!isBelowBudget) {
        return new Result.Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
      }
      countStream(append.stream(), 1);
    }
    replacePage(page, page.putStream(append.stream(), index));
    return new Result.Appended(index);
  }

  long getModelledBytes() {
    return modelledBytes;
  }

  Capture captureStreams() {
    return new Capture(List.copyOf(pages.values()), encodedBytes);
  }

  /** Fills this empty table from a {@link Capture}'s length and body, and returns that length. */
  int restoreStreams(DataInputStream input) throws IOException {
    int length = input.readInt();
    String previousName = "";
    while (encodedBytes < length) {
      String[] names = new String[MAX_PAGE_STREAMS];
      long[] lastIndexes = new long[MAX_PAGE_STREAMS];
      int count = 0;
      for (; count < MAX_PAGE_STREAMS && encodedBytes < length; count++) {
        String name = input.readUTF();
        Limits.checkEventId("a stream's name", name);
        if (name.compareTo(previousName) <= 0) {
          throw new IllegalArgumentException("stream " + name + " follows " + previousName);
        }
        previousName = name;
        names[count] = name;
        lastIndexes[count] = input.readLong();
        Limits.checkRange("a stream's last index", lastIndexes[count], 1, Long.MAX_VALUE);
        countStream(name, 1);
      }
      Limits.checkRange("the stream count", streamCount, 0, Limits.MAX_STREAMS);
      addPage(new StreamPage(names, lastIndexes).copyRange(0, count));
    }
    Limits.checkRange("the streams' length", length, encodedBytes, encodedBytes);
    return length;
  }

  /** Returns the page that has {@code name}, or would get it. */
  private StreamPage findPage(String name) {
    Map.Entry<String, StreamPage> entry = pages.floorEntry(name);
    if (entry == null) {
      entry = pages.firstEntry();
    }
    return entry == null ? EMPTY_PAGE : entry.getValue();
  }

  private void replacePage(StreamPage previous, StreamPage next) {
    if (previous.getCount() > 0) {
      pages.remove(previous.getFirstName());
    }
    int count = next.getCount();
    if (count > MAX_PAGE_STREAMS) {
      addPage(next.copyRange(0, count / 2));
      addPage(next.copyRange(count / 2, count));
    } else if (count > 0) {
      addPage(next);
    }
  }

  /** Bounds the number of pages, each of which is a part of every snapshot. */
  private void mergeSparsePages(String deletedName) {
    StreamPage page = findPage(deletedName);
    if (page.getCount() == 0) {
      return;
    }
    Map.Entry<String, StreamPage> previous = pages.lowerEntry(page.getFirstName());
    mergeWithNextPage(page);
    if (previous != null) {
      mergeWithNextPage(previous.getValue());
    }
  }

  private void mergeWithNextPage(StreamPage page) {
    Map.Entry<String, StreamPage> next = pages.higherEntry(page.getFirstName());
    if (next != null && page.getCount() + next.getValue().getCount() <= MAX_PAGE_STREAMS / 2) {
      pages.remove(next.getKey());
      addPage(page.appendPage(next.getValue()));
    }
  }

  private void addPage(StreamPage page) {
    pages.put(page.getFirstName(), page);
  }

  /** {@code sign} is 1 to add the stream, and -1 to remove it. */
  private void countStream(String name, int sign) {
    streamCount += sign;
    encodedBytes += sign * StreamPage.countEncodedBytes(name);
    modelledBytes += (long) sign * (MemoryModel.STREAM_BYTES + name.length());
  }
}
