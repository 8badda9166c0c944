package io.sunlog.core.model.log;

/**
 * The feed records that one peer will keep, but does not have durably yet. A replica with a smaller
 * size limit must not evict them, because it may have their last copy.
 *
 * @param sizeLimitBytes the peer's size limit
 */
public record FeedDemand(IndexSet indexes, long sizeLimitBytes) {
  /** The demand of a peer that has not reported its feed. */
  public static final FeedDemand UNKNOWN = createFrom(FeedCoverage.EMPTY, 0);

  /** A power loss can remove the records after {@code durableIndex} from the peer's feed. */
  public static FeedDemand createFrom(FeedCoverage feed, long durableIndex) {
    IndexSet durable = feed.stored().intersectWith(IndexSet.ofRange(1, durableIndex));
    return new FeedDemand(
        IndexSet.ofRange(feed.expiryIndex(), Long.MAX_VALUE - 1).withoutIndexes(durable),
        feed.sizeLimitBytes());
  }

  /** Returns whether the peer needs any of {@code records}, which {@code laterBytes} follow. */
  public boolean includesAny(IndexSet records, long laterBytes) {
    return laterBytes <= sizeLimitBytes && !indexes.intersectWith(records).isEmpty();
  }
}
