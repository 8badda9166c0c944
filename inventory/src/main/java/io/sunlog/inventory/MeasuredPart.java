package io.sunlog.inventory;

import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;

/** A snapshot part whose length the writing thread computes, once. */
final class MeasuredPart implements Snapshot {
  private final Snapshot content;
  private int length = -1;

  MeasuredPart(Snapshot content) {
    this.content = content;
  }

  synchronized int getLength() {
    if (length < 0) {
      length = EventPart.measurePart(content).getLength();
    }
    return length;
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    content.writeTo(output);
  }
}
