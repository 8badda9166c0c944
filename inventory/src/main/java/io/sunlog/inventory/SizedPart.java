package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;

/** An event's snapshot part in memory. Its heap can be 8 times its encoded length. */
interface SizedPart extends Snapshot {
  /** Returns an upper estimate of the heap that this part keeps reachable. */
  long getHeapBytes();

  /** Returns the part that {@code encoder} writes from objects of {@code heapBytes}. */
  static SizedPart createPart(long heapBytes, Snapshot encoder) {
    return new SizedPart() {
      @Override
      public long getHeapBytes() {
        return heapBytes;
      }

      @Override
      public void writeTo(DataOutputStream output) throws IOException {
        encoder.writeTo(output);
      }
    };
  }
}
