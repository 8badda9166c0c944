package io.sunlog.simulator.cluster;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.simulator.invariant.InvariantViolation;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Checks that every applied entry within the retention is readable, with its result, through every
 * replica, and that none before the log's retention index is. The cluster must have converged, and
 * have no fault.
 */
public final class FeedCheck {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration REPORT_DELAY = Duration.ofSeconds(1);
  private static final int PAGE_BYTES = 32 << 10;

  private final SimulatedCluster cluster;
  private final List<AppliedEntry> expectedRecords;
  private final long retentionIndex;

  /** Checks the entries through {@code appliedIndex}, which every replica has applied. */
  public static void checkFeeds(SimulatedCluster cluster, long appliedIndex) {
    FeedCheck check = new FeedCheck(cluster, appliedIndex);
    cluster.awaitCondition(
        "all feeds to reach index " + appliedIndex,
        () ->
            cluster.getReplicas().stream()
                .allMatch(replica -> replica.getFeedCoverage().lastIndex() >= appliedIndex));
    cluster.awaitCondition(
        "all feeds to apply the retention index " + check.retentionIndex,
        () ->
            cluster.getReplicas().stream()
                .allMatch(
                    replica -> replica.getFeedCoverage().retentionIndex() >= check.retentionIndex));
    // The first pass reads the gaps through peers, and the second reads what was fetched.
    cluster.getReplicas().forEach(check::checkRecords);
    check.awaitCompleteCopies();
    cluster.getReplicas().forEach(check::checkRecords);
  }

  private FeedCheck(SimulatedCluster cluster, long appliedIndex) {
    this.cluster = cluster;
    expectedRecords =
        cluster.getAppliedEntries().stream()
            .filter(record -> record.entry().getIndex() <= appliedIndex)
            .toList();
    retentionIndex =
        Payload.Retention.findLastIndex(
            1, expectedRecords.stream().map(AppliedEntry::entry).toList(), appliedIndex);
  }

  private void checkRecords(SimulatedReplica replica) {
    int slot = 0;
    while (slot < expectedRecords.size()) {
      long fromIndex = expectedRecords.get(slot).entry().getIndex();
      FeedReadResult page = readPage(replica, slot);
      if (page instanceof FeedReadResult.Compacted
          && !mayBeCompacted(replica, fromIndex)
          && mayHaveExpired(fromIndex)) {
        // A rebuilt replica has just attached expired records, which its next heartbeat reports.
        cluster.runFor(REPORT_DELAY);
        page = readPage(replica, slot);
      }
      if (page instanceof FeedReadResult.Compacted && mayBeCompacted(replica, fromIndex)) {
        slot++;
      } else if (page.records().isEmpty() || fromIndex < retentionIndex) {
        throw createViolation("index %d gives %s on %s".formatted(fromIndex, page, getId(replica)));
      }
      for (AppliedEntry record : page.records()) {
        AppliedEntry expected = expectedRecords.get(slot++);
        if (!record.entry().equals(expected.entry())
            || record.disposition() != expected.disposition()
            || !Arrays.equals(record.result(), expected.result())) {
          throw createViolation(
              "the record %s on %s differs from the applied %s"
                  .formatted(record.entry(), getId(replica), expected.entry()));
        }
      }
    }
  }

  private FeedReadResult readPage(SimulatedReplica replica, int slot) {
    long fromIndex = expectedRecords.get(slot).entry().getIndex();
    FeedRead read = replica.readFeed(fromIndex, expectedRecords.size() - slot, PAGE_BYTES);
    cluster.awaitCondition("a feed read", read::isDone);
    return read.getPage();
  }

  /** Size limits and destroyed disks can delete every copy of an index that is still retained. */
  private boolean mayBeCompacted(SimulatedReplica reader, long index) {
    boolean stored =
        cluster.getReplicas().stream()
            .anyMatch(replica -> replica.getFeedCoverage().stored().containsIndex(index));
    return stored
        ? index < reader.getFeedCoverage().retentionIndex() && mayHaveExpired(index)
        : mayHaveExpired(index) || cluster.getLosableFeedIndexes().containsIndex(index);
  }

  /** Half of the retention allows for the files' framing, and the deletion of whole segments. */
  private boolean mayHaveExpired(long index) {
    long remainingBytes = cluster.getGuaranteedFeedBytes() / 2;
    for (AppliedEntry record : cluster.getAppliedEntries().reversed()) {
      if (remainingBytes < 0 || record.entry().getIndex() < index) {
        break;
      }
      remainingBytes -= record.entry().getEncoded().length + record.result().length;
    }
    return remainingBytes < 0;
  }

  private void awaitCompleteCopies() {
    List<SimulatedReplica> replicas = cluster.getReplicas();
    long minMissingCount = Long.MAX_VALUE;
    long progressNanos = 0;
    while (true) {
      long missingCount =
          replicas.stream()
              .mapToLong(replica -> replica.getFeedCoverage().getMissing().countIndexes())
              .sum();
      if (missingCount == 0
          && replicas.stream()
              .allMatch(
                  replica -> replica.getStatus().countCompleteFeedCopies() == replicas.size())) {
        return;
      }
      if (missingCount < minMissingCount) {
        minMissingCount = missingCount;
        progressNanos = cluster.getNowNanos();
      } else if (cluster.getNowNanos() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
        throw createViolation(
            "incomplete copies made no progress for " + PROGRESS_TIMEOUT.toSeconds() + " s");
      }
      cluster.runFor(POLL_INTERVAL);
    }
  }

  private String getId(SimulatedReplica replica) {
    return cluster.getMembership().getId(replica.getIndex());
  }

  private InvariantViolation createViolation(String finding) {
    return new InvariantViolation(
        InvariantViolation.Kind.INCOMPLETE_FEED,
        cluster.getReplicas().stream()
            .map(replica -> getId(replica) + " " + replica.getFeedCoverage())
            .collect(Collectors.joining("; ", finding + "; ", "")));
  }
}
