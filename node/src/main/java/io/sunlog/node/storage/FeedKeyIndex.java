package io.sunlog.node.storage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.Stream;

/**
 * Builds the index of one feed segment. It maps a key's hash to the groups of {@link #GROUP_SIZE}
 * consecutive log indexes that have the key. A lookup reads one bucket: a list of postings, each
 * with the distance from the previous one's group (LEB128) and 2 more bytes of the hash.
 */
final class FeedKeyIndex {
  static final int GROUP_SIZE = 32;

  private static final int MAX_BUCKET_COUNT = 64;
  private static final int CONTENT_BYTES_PER_BUCKET = 256 << 10;
  private static final int MAX_POSTING_BYTES = 5 + Short.BYTES;
  private static final int RECENT_POSTING_COUNT = 1024;

  private final ByteCursor[] buckets;
  private final int[] lastGroups;

  /** A direct-mapped cache, which drops most repetitions of a key within a group. */
  private final long[] recentPostings = new long[RECENT_POSTING_COUNT];

  FeedKeyIndex(int contentBytes) {
    int bucketCount = Math.clamp(contentBytes / CONTENT_BYTES_PER_BUCKET, 1, MAX_BUCKET_COUNT);
    buckets =
        Stream.generate(() -> new ByteCursor(new byte[MAX_POSTING_BYTES], 0))
            .limit(bucketCount)
            .toArray(ByteCursor[]::new);
    lastGroups = new int[bucketCount];
    Arrays.fill(recentPostings, -1);
  }

  /** {@code ordinal} is the distance from the segment's first index, and must not decrease. */
  void addKey(String key, long ordinal) {
    int hash = computeHash(key);
    int group = Math.toIntExact(ordinal / GROUP_SIZE);
    long posting = (long) group << Integer.SIZE | Integer.toUnsignedLong(hash);
    int recentSlot = hash & (RECENT_POSTING_COUNT - 1);
    if (recentPostings[recentSlot] == posting) {
      return;
    }
    recentPostings[recentSlot] = posting;
    int number = selectBucket(hash, buckets.length);
    ByteCursor bucket = buckets[number];
    if (bucket.array.length - bucket.position < MAX_POSTING_BYTES) {
      bucket =
          new ByteCursor(Arrays.copyOf(bucket.array, 2 * bucket.array.length), bucket.position);
      buckets[number] = bucket;
    }
    bucket.writeNumber(group - lastGroups[number]);
    bucket.writeByte(hash >> Byte.SIZE);
    bucket.writeByte(hash);
    lastGroups[number] = group;
  }

  ByteCursor[] getBuckets() {
    return buckets;
  }

  static int selectBucket(String key, int bucketCount) {
    return selectBucket(computeHash(key), bucketCount);
  }

  /**
   * Returns the groups that may have {@code key}.
   *
   * @throws IndexOutOfBoundsException if {@code bucket} is malformed
   */
  static BitSet findGroups(String key, byte[] bucket, int groupCount) {
    int expectedTag = computeHash(key) & 0xFFFF;
    BitSet groups = new BitSet();
    int group = 0;
    for (ByteCursor input = new ByteCursor(bucket, 0); input.position < bucket.length; ) {
      group += (int) input.readNumber();
      int tag = input.readByte() << Byte.SIZE | input.readByte();
      if (tag == expectedTag && group < groupCount) {
        groups.set(group);
      }
    }
    return groups;
  }

  private static int selectBucket(int hash, int bucketCount) {
    return (hash >>> Short.SIZE) % bucketCount;
  }

  /** The Java Language Specification fixes the result of {@link String#hashCode}. */
  private static int computeHash(String key) {
    return (int) ((key.hashCode() * 0x9E3779B97F4A7C15L) >>> Integer.SIZE);
  }
}
