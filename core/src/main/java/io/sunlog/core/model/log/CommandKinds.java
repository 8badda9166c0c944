package io.sunlog.core.model.log;

/**
 * Groups the commands that probably cost the same: those with the same first byte, whose lengths
 * have the same power of two. Only admission uses it, so no result depends on it.
 */
public final class CommandKinds {
  /** The kind of all commands whose state machine estimates their cost. */
  public static final int ESTIMATED = 127;

  public static final int COUNT = ESTIMATED + 1;

  /** Keeps the usual lengths of nine consecutive first bytes apart. */
  private static final int FIRST_BYTE_STRIDE = 14;

  private CommandKinds() {}

  /** Returns a kind below {@link #ESTIMATED}. */
  public static int computeKind(byte[] command) {
    int firstByte = command.length == 0 ? 0 : Byte.toUnsignedInt(command[0]);
    int lengthBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(command.length);
    return (FIRST_BYTE_STRIDE * firstByte + lengthBitCount) % ESTIMATED;
  }
}
