package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;

/** An immutable run of streams, by ascending name, with their last indexes. */
final class StreamPage implements Snapshot {
  private final String[] names;
  private final long[] lastIndexes;

  StreamPage(String[] names, long[] lastIndexes) {
    this.names = names;
    this.lastIndexes = lastIndexes;
  }

  /** Returns the length of a stream in a snapshot. {@code name} is ASCII. */
  static int countEncodedBytes(String name) {
    return Short.BYTES + name.length() + Long.BYTES;
  }

  int getCount() {
    return names.length;
  }

  String getFirstName() {
    return names[0];
  }

  /** Returns 0 if the page lacks {@code name}. */
  long findLastIndex(String name) {
    int slot = Arrays.binarySearch(names, name);
    return slot < 0 ? 0 : lastIndexes[slot];
  }

  /** Returns a copy in which {@code name} has {@code lastIndex}. */
  StreamPage putStream(String name, long lastIndex) {
    int slot = Arrays.binarySearch(names, name);
    if (slot >= 0) {
      StreamPage changed = new StreamPage(names, lastIndexes.clone());
      changed.lastIndexes[slot] = lastIndex;
      return changed;
    }
    slot = -slot - 1;
    StreamPage grown = copyRange(0, names.length + 1);
    copyTo(slot, grown, slot + 1);
    grown.names[slot] = name;
    grown.lastIndexes[slot] = lastIndex;
    return grown;
  }

  /** Returns a copy without {@code name}, which this page has. */
  StreamPage removeStream(String name) {
    int slot = Arrays.binarySearch(names, name);
    StreamPage shrunk = copyRange(0, names.length - 1);
    copyTo(slot + 1, shrunk, slot);
    return shrunk;
  }

  StreamPage appendPage(StreamPage next) {
    StreamPage merged = copyRange(0, names.length + next.names.length);
    next.copyTo(0, merged, names.length);
    return merged;
  }

  StreamPage copyRange(int fromSlot, int toSlot) {
    return new StreamPage(
        Arrays.copyOfRange(names, fromSlot, toSlot),
        Arrays.copyOfRange(lastIndexes, fromSlot, toSlot));
  }

  /** The bytes show no page boundary, so they do not depend on the order of earlier changes. */
  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    for (int slot = 0; slot < names.length; slot++) {
      output.writeUTF(names[slot]);
      output.writeLong(lastIndexes[slot]);
    }
  }

  private void copyTo(int fromSlot, StreamPage target, int targetSlot) {
    System.arraycopy(names, fromSlot, target.names, targetSlot, names.length - fromSlot);
    System.arraycopy(
        lastIndexes, fromSlot, target.lastIndexes, targetSlot, names.length - fromSlot);
  }
}
