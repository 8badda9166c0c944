package io.sunlog.node.storage;

import java.util.function.LongSupplier;

/**
 * Derives the change feed's size limit from its volume, and from what the {@link VolumeBudget}
 * leaves. On a nearly full volume the feed stops growing, because a full one stops the replica. It
 * does not shrink, so other files cannot displace the history. One thread uses it.
 */
public final class FeedSizeLimit {
  /** The feed may grow to this size even within the reserve. */
  private static final long GUARANTEED_BYTES = 2L << 30;

  /** Several segments: more than the deletions that this limit causes can free. */
  private static final long HYSTERESIS_BYTES = 64 << 20;

  private final FeedRetention retention;
  private final VolumeBudget volume;

  /** The feed's recent peak size while the reserve was free, or its size at the start. */
  private long frozenBytes = -1;

  private boolean reserveFree = true;

  /** The suppliers return the volume's size and free space, or 0 if that is unknown. */
  public FeedSizeLimit(
      FeedRetention retention, LongSupplier volumeBytes, LongSupplier availableBytes) {
    this.retention = retention;
    volume = new VolumeBudget(volumeBytes, availableBytes);
  }

  /** Returns the limit that applies while the volume has free space. */
  public long computeConfiguredLimit() {
    long totalBytes = volume.volumeBytes().getAsLong();
    return totalBytes <= 0
        ? retention.maxBytes()
        : Math.min(retention.maxBytes(), (long) (retention.volumeShare() * totalBytes));
  }

  /** Returns whether the volume's reserve was free at the last {@link #computeLimit}. */
  boolean isReserveFree() {
    return reserveFree;
  }

  VolumeBudget getVolume() {
    return volume;
  }

  /** Returns the limit for a feed that now has {@code feedBytes}, beside {@code usage}. */
  long computeLimit(long feedBytes, VolumeBudget.Usage usage) {
    long limitBytes = Math.min(computeConfiguredLimit(), volume.computeFeedLimit(usage));
    double reservedBytes = VolumeBudget.RESERVED_SHARE * volume.volumeBytes().getAsLong();
    reserveFree =
        reservedBytes <= 0
            || volume.availableBytes().getAsLong()
                >= reservedBytes + (reserveFree ? 0 : HYSTERESIS_BYTES);
    if (reserveFree || frozenBytes < 0) {
      frozenBytes = Math.clamp(frozenBytes, feedBytes, feedBytes + HYSTERESIS_BYTES);
    }
    return reserveFree ? limitBytes : Math.min(limitBytes, Math.max(GUARANTEED_BYTES, frozenBytes));
  }
}
