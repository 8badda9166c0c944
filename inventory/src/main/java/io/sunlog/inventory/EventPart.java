package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** One of an event's snapshot parts. Its bytes never change, but they move from memory to disk. */
final class EventPart {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int length;
  private final long checksum;

  /** If {@link #storedOffset} is not negative, the stored bytes of the whole event. */
  private Snapshot content;

  private long storedOffset = -1;

  EventPart(int length, long crc, Snapshot content) {
    this.length = length;
    this.content = content;
    // Parts' checksums are added, and a CRC is linear.
    long hash = (crc << Integer.SIZE | length) * HASH_MULTIPLIER;
    checksum = (hash ^ (hash >>> Integer.SIZE)) * HASH_MULTIPLIER;
  }

  private EventPart(EventPart original, Snapshot content) {
    length = original.length;
    checksum = original.checksum;
    this.content = content;
  }

  /** Returns a new part with the same bytes, which {@code newContent} writes. */
  EventPart withContent(Snapshot newContent) {
    return new EventPart(this, newContent);
  }

  static EventPart measurePart(Snapshot content) {
    CRC32C crc = new CRC32C();
    DataOutputStream output =
        new DataOutputStream(new CheckedOutputStream(OutputStream.nullOutputStream(), crc));
    try {
      content.writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new EventPart(output.size(), crc.getValue(), content);
  }

  /** Makes {@code parts} refer to {@code bytes}, which is their concatenation. */
  static void locateParts(List<EventPart> parts, StoredBytes bytes) {
    long offset = 0;
    for (EventPart part : parts) {
      part.setLocation(bytes, offset);
      offset += part.length;
    }
    if (offset != bytes.getLength()) {
      throw new IllegalStateException(
          "the parts have " + offset + " bytes, expected " + bytes.getLength());
    }
  }

  /** Returns the contents of {@code parts}, with one range for those that are adjacent on disk. */
  @SuppressWarnings("ReferenceEquality")
  static List<Snapshot> mergeContents(List<EventPart> parts) {
    List<Snapshot> contents = new ArrayList<>();
    Snapshot rangeContent = null;
    long rangeStart = 0;
    long rangeEnd = 0;
    for (EventPart part : parts) {
      synchronized (part) {
        if (part.content == rangeContent && part.storedOffset == rangeEnd) {
          contents.removeLast();
        } else {
          rangeContent = part.content;
          rangeStart = part.storedOffset;
        }
        rangeEnd = part.storedOffset + part.length;
      }
      contents.add(sliceContent(rangeContent, rangeStart, rangeEnd - rangeStart));
    }
    return contents;
  }

  private static Snapshot sliceContent(Snapshot content, long storedOffset, long length) {
    return storedOffset < 0 ? content : ((StoredBytes) content).sliceRange(storedOffset, length);
  }

  private synchronized void setLocation(StoredBytes eventBytes, long offset) {
    content = eventBytes;
    storedOffset = offset;
  }

  int getLength() {
    return length;
  }

  long getChecksum() {
    return checksum;
  }

  synchronized Snapshot getContent() {
    return sliceContent(content, storedOffset, length);
  }

  /** Returns the heap of the content, which is 0 if that is on disk. */
  synchronized long getHeapBytes() {
    return content instanceof SizedPart sized ? sized.getHeapBytes() : 0;
  }

  synchronized boolean isStored() {
    return content instanceof StoredBytes;
  }
}
