package io.sunlog.core.model.memory;

/**
 * Divides the loads of a paged state into small, medium and large ones. Each class has limits of
 * its own, so that a flood of loads keeps out no smaller one.
 */
public final class LoadSizes {
  public static final int CLASS_COUNT = 3;

  /** The fixed cost of a load, as a size. */
  public static final long MIN_BYTES = 32 << 10;

  private static final long MEDIUM_BYTES = 256 << 10;
  private static final long LARGE_BYTES = 8 << 20;

  private LoadSizes() {}

  public static int computeClass(long loadBytes) {
    return loadBytes < MEDIUM_BYTES ? 0 : loadBytes < LARGE_BYTES ? 1 : 2;
  }
}
