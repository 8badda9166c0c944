package io.sunlog.inventory;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Elements of the arrays of {@link SeatMap}s, to load into the processor's cache. A load overlaps
 * only with those within about 200 instructions of it, so the loops that wait for memory do nothing
 * else.
 */
final class CacheLoads {
  /** A random constant. */
  private static final long UNLIKELY_SUM = 0x6A2F_91C4_7B0D_53E9L;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private static long storedSum;

  // A store into an array of a less specific type would read the element's header.
  private final long[][] longArrays;
  private final int[][] intArrays;
  private final long[][] @Nullable [] nestedArrays;
  private final int[] longIndexes;
  private final int[] intIndexes;
  private final int[] nestedIndexes;
  private int longCount;
  private int intCount;
  private int nestedCount;

  /** It has room for the elements of {@code seatCount} seats. */
  CacheLoads(int seatCount) {
    longArrays = new long[seatCount][];
    intArrays = new int[2 * seatCount][];
    nestedArrays = new long[seatCount][][];
    longIndexes = new int[longArrays.length];
    intIndexes = new int[intArrays.length];
    nestedIndexes = new int[nestedArrays.length];
  }

  /** Keeps the compiler from removing the loads that {@code sum} depends on. */
  static void consumeSum(long sum) {
    if (sum == UNLIKELY_SUM) {
      storedSum = sum;
    }
  }

  void addElement(long[] array, int index) {
    longArrays[longCount] = array;
    longIndexes[longCount++] = index;
  }

  void addElement(int[] array, int index) {
    intArrays[intCount] = array;
    intIndexes[intCount++] = index;
  }

  void addElement(long[] @Nullable [] array, int index) {
    nestedArrays[nestedCount] = array;
    nestedIndexes[nestedCount++] = index;
  }

  /** Loads the elements that were added since the last call. */
  void loadElements() {
    long sum = 0;
    for (int i = 0; i < longCount; i++) {
      sum += longArrays[i][longIndexes[i]];
    }
    for (int i = 0; i < intCount; i++) {
      sum += intArrays[i][intIndexes[i]];
    }
    for (int i = 0; i < nestedCount; i++) {
      sum += nestedArrays[i][nestedIndexes[i]] == null ? 0 : 1;
    }
    consumeSum(sum);
    // The arrays of an evicted event must not stay in memory.
    Arrays.fill(longArrays, 0, longCount, null);
    Arrays.fill(intArrays, 0, intCount, null);
    Arrays.fill(nestedArrays, 0, nestedCount, null);
    longCount = 0;
    intCount = 0;
    nestedCount = 0;
  }
}
