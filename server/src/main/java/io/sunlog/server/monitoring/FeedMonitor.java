package io.sunlog.server.monitoring;

import io.sunlog.api.v1.FeedStatus;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.storage.FeedUsage;
import java.time.Duration;

/** Describes the change feed's coverage, for the status and the metrics. */
public final class FeedMonitor {
  /** Below the 7/8 that remain after retention has deleted a segment. */
  private static final double SIZE_WARNING_SHARE = 0.8;

  private final SunlogNode node;
  private final Duration retentionAge;

  public FeedMonitor(SunlogNode node, NodeConfiguration configuration) {
    this.node = node;
    this.retentionAge = configuration.feedRetention().age();
  }

  /** Combines {@code status} with the feed's usage, without blocking. */
  public FeedStatus createStatus(ReplicaStatus status) {
    FeedUsage usage = node.getFeedUsage();
    Message.Heartbeat heartbeat = status.peers().get(status.self()).heartbeat();
    return FeedStatus.newBuilder()
        .setFirstIndex(node.getFirstFeedIndex())
        .setMissingEntries(heartbeat == null ? 0 : heartbeat.feed().getMissing().countIndexes())
        .setExpiryIndex(heartbeat == null ? 1 : heartbeat.feed().expiryIndex())
        .setCompleteCopies(status.countCompleteFeedCopies())
        .setRequiredCopies(status.getRequiredFeedCopies())
        .setSizeBytes(usage.sizeBytes())
        .setSizeLimitBytes(usage.limitBytes())
        .setAgeS(usage.age().toSeconds())
        .setRetentionS(retentionAge.toSeconds())
        .setSizeLimited(
            usage.sizeBytes() > SIZE_WARNING_SHARE * usage.limitBytes()
                && usage.age().compareTo(retentionAge) < 0)
        .build();
  }

  void writeMetrics(ReplicaStatus status, MetricWriter metrics) {
    FeedStatus feed = createStatus(status);
    metrics.addGauge(
        "feed_first_index", "The first index that the change feed keeps.", feed.getFirstIndex());
    metrics.addGauge(
        "feed_expiry_index",
        "The first index that this replica's log_retention keeps.",
        feed.getExpiryIndex());
    metrics.addGauge(
        "feed_missing_entries",
        "The change feed's entries that the replica has yet to fetch.",
        feed.getMissingEntries());
    metrics.addGauge(
        "feed_complete_copies",
        "The connected voters whose change feed has no gap.",
        feed.getCompleteCopies());
    metrics.addGauge(
        "feed_required_copies",
        "The complete copies of which one survives the tolerated failures.",
        feed.getRequiredCopies());
    metrics.addGauge("feed_size_bytes", "The size of the change feed.", feed.getSizeBytes());
    metrics.addGauge(
        "feed_size_limit_bytes",
        "The size above which the change feed's oldest entries expire.",
        feed.getSizeLimitBytes());
    metrics.addGauge(
        "feed_age_seconds", "The age of the change feed's oldest entry.", feed.getAgeS());
    metrics.addGauge("feed_retention_seconds", "The age in log_retention.", feed.getRetentionS());
    metrics.addFlag(
        "feed_size_limited",
        "1 if the change feed has over 80% of its size limit before its retention age.",
        feed.getSizeLimited());
  }
}
