package io.sunlog.core.execution.session;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.BitSet;

/** An immutable set of one session's sequences. Its window bounds their distance. */
final class SequenceSet {
  static final SequenceSet EMPTY = new SequenceSet(0, new BitSet());

  private final long firstSequence;

  /** The distances from {@link #firstSequence}. */
  private final BitSet offsets;

  private SequenceSet(long firstSequence, BitSet offsets) {
    this.firstSequence = firstSequence;
    this.offsets = offsets;
  }

  boolean isEmpty() {
    return offsets.isEmpty();
  }

  boolean containsSequence(long sequence) {
    return sequence >= firstSequence
        && sequence - firstSequence < offsets.length()
        && offsets.get((int) (sequence - firstSequence));
  }

  /** Adds the sequences from {@code from}, which follows all present ones, to before {@code to}. */
  SequenceSet addRange(long from, long to) {
    if (from >= to) {
      return this;
    }
    long first = isEmpty() ? from : firstSequence;
    BitSet added = (BitSet) offsets.clone();
    added.set(Math.toIntExact(from - first), Math.toIntExact(to - first));
    return new SequenceSet(first, added);
  }

  SequenceSet removeSequence(long sequence) {
    if (!containsSequence(sequence)) {
      return this;
    }
    BitSet remaining = (BitSet) offsets.clone();
    remaining.clear((int) (sequence - firstSequence));
    return new SequenceSet(firstSequence, remaining);
  }

  SequenceSet removeBefore(long sequence) {
    if (isEmpty() || sequence <= firstSequence) {
      return this;
    }
    return sequence - firstSequence >= offsets.length()
        ? EMPTY
        : new SequenceSet(
            sequence, offsets.get((int) (sequence - firstSequence), offsets.length()));
  }

  void writeTo(DataOutputStream output) throws IOException {
    byte[] bytes = offsets.toByteArray();
    output.writeLong(firstSequence);
    output.writeInt(bytes.length);
    output.write(bytes);
  }

  static SequenceSet readFrom(DataInputStream input) throws IOException {
    return new SequenceSet(input.readLong(), BitSet.valueOf(input.readNBytes(input.readInt())));
  }
}
