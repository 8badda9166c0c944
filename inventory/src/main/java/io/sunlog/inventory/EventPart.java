package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;

/** One of an event's snapshot parts. Its bytes never change, but they move from memory to disk. */
final class EventPart {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final int length;
  private final long checksum;
  private volatile Snapshot content;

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
      part.content = bytes.sliceRange(offset, part.length);
      offset += part.length;
    }
    if (offset != bytes.getLength()) {
      throw new IllegalStateException(
          "the parts have " + offset + " bytes, expected " + bytes.getLength());
    }
  }

  int getLength() {
    return length;
  }

  long getChecksum() {
    return checksum;
  }

  Snapshot getContent() {
    return content;
  }

  /** Returns the heap of the content, which is 0 if that is on disk. */
  long getHeapBytes() {
    return content instanceof SizedPart sized ? sized.getHeapBytes() : 0;
  }

  boolean isStored() {
    return content instanceof StoredBytes;
  }
}
