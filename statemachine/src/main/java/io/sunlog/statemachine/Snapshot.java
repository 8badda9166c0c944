package io.sunlog.statemachine;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;

/** An immutable image of a state, or of a part of one. A small state needs only a lambda. */
@FunctionalInterface
public interface Snapshot {
  /** Writes the image to the buffered stream {@code output}, and leaves it open. */
  void writeTo(DataOutputStream output) throws IOException;

  /**
   * Returns the parts whose outputs, in order, are the output of {@link #writeTo}. Storage does not
   * write a part again if the previous snapshot had the <em>same object</em>, so a part must write
   * the same bytes for as long as snapshots return it.
   */
  @SuppressWarnings("UnnecessaryMethodReference") // A new object, so that it is never shared.
  default List<Snapshot> getParts() {
    return List.of(this::writeTo);
  }

  /** Returns a snapshot of {@code parts}, which is evaluated by the thread that writes it. */
  static Snapshot concatenateParts(Supplier<List<Snapshot>> parts) {
    return new Snapshot() {
      @Override
      public void writeTo(DataOutputStream output) throws IOException {
        for (Snapshot part : getParts()) {
          part.writeTo(output);
        }
      }

      @Override
      public List<Snapshot> getParts() {
        return parts.get();
      }
    };
  }
}
