package io.sunlog.core.model.log;

/**
 * Identifies a {@link CommandBatch}. A leader appends a batch once, however often it is sent, so a
 * gateway that needs a second entry for the same commands must use a new {@code number}.
 *
 * @param gateway the replica that built the batch and awaits its results
 * @param number unique for one {@code bootId}, and approximately ascending
 */
public record BatchOrigin(int gateway, long bootId, long number) {
  /** The origin of a batch whose results nobody awaits. It is never treated as a duplicate. */
  public static final BatchOrigin NONE = new BatchOrigin(-1, 0, 0);

  public BatchOrigin {
    if (gateway < -1 || gateway > Byte.MAX_VALUE || number < 0) {
      throw new IllegalArgumentException(
          "a batch cannot have gateway " + gateway + " and number " + number);
    }
  }

  public boolean hasGateway() {
    return gateway >= 0;
  }
}
