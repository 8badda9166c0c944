package io.sunlog.statemachine;

import java.io.DataOutputStream;
import java.io.IOException;

/** An immutable image of a state. */
@FunctionalInterface
public interface Snapshot {
  /** Writes the image to the buffered stream {@code output}, and leaves it open. */
  void writeTo(DataOutputStream output) throws IOException;
}
