package io.sunlog.node.storage;

import io.sunlog.node.storage.SnapshotManifest.Extent;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Maps disjoint ranges of a sequence of bytes to the extents of data files that store them. */
final class ExtentMap {
  final NavigableMap<Long, Extent> extentsByOffset = new TreeMap<>();

  /** Maps the unmapped range from {@code offset} to {@code extent}. */
  void addExtent(long offset, Extent extent) {
    Map.Entry<Long, Extent> previous = extentsByOffset.lowerEntry(offset);
    if (previous != null
        && previous.getValue() instanceof Extent(long fileNumber, long fileOffset, long length)
        && previous.getKey() + length == offset
        && fileNumber == extent.fileNumber()
        && fileOffset + length == extent.offset()) {
      extentsByOffset.put(
          previous.getKey(), new Extent(fileNumber, fileOffset, length + extent.length()));
    } else {
      extentsByOffset.put(offset, extent);
    }
  }

  boolean containsOffset(long offset) {
    Map.Entry<Long, Extent> floor = extentsByOffset.floorEntry(offset);
    return floor != null && offset < floor.getKey() + floor.getValue().length();
  }

  /** Adds what is mapped of {@code length} bytes from {@code offset} to {@code target}. */
  void copyRange(long offset, long length, ExtentMap target, long targetOffset) {
    long firstKey = Objects.requireNonNullElse(extentsByOffset.floorKey(offset), offset);
    extentsByOffset
        .subMap(firstKey, offset + length)
        .forEach(
            (key, extent) -> {
              long start = Math.max(key, offset);
              long end = Math.min(key + extent.length(), offset + length);
              if (start < end) {
                target.addExtent(
                    targetOffset + start - offset,
                    new Extent(extent.fileNumber(), extent.offset() + start - key, end - start));
              }
            });
  }
}
