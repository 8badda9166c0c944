package io.sunlog.inventory;

/**
 * The id of a hold or an order: the log index that created it, with the ordinal of its write in a
 * transaction in the highest byte. Outside a transaction, the id equals the index.
 */
public final class ReservationId {
  /** Sort keys are positive up to this index. */
  public static final long MAX_INDEX = Long.MAX_VALUE >>> Byte.SIZE;

  private static final int ORDINAL_SHIFT = Long.SIZE - Byte.SIZE;

  private ReservationId() {}

  public static long createId(long index, int ordinal) {
    return index | (long) ordinal << ORDINAL_SHIFT;
  }

  public static long getIndex(long id) {
    return id & (-1L >>> Byte.SIZE);
  }

  public static int getOrdinal(long id) {
    return (int) (id >>> ORDINAL_SHIFT);
  }

  /** Compares ids in the order of their creation. */
  static int compareIds(long first, long second) {
    return Long.compare(getSortKey(first), getSortKey(second));
  }

  static long getSortKey(long id) {
    return Long.rotateLeft(id, Byte.SIZE);
  }

  static long getIdOfSortKey(long key) {
    return Long.rotateRight(key, Byte.SIZE);
  }
}
