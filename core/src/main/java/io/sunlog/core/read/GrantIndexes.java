package io.sunlog.core.read;

import io.sunlog.core.model.log.Grant;
import java.util.Arrays;

/** Collects the ascending, distinct indexes of a few grants of one term. */
final class GrantIndexes {
  private long[] indexes = {};

  void addGrant(Grant grant) {
    int slot = -Arrays.binarySearch(indexes, grant.getIndex()) - 1;
    if (slot >= 0) {
      indexes = Arrays.copyOf(indexes, indexes.length + 1);
      System.arraycopy(indexes, slot, indexes, slot + 1, indexes.length - slot - 1);
      indexes[slot] = grant.getIndex();
    }
  }

  long[] getIndexes() {
    return indexes;
  }
}
