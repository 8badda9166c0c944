package io.sunlog.archive;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.client.Endpoint;
import io.sunlog.client.ReplicaView;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import io.sunlog.client.transport.Responses;
import io.sunlog.node.archive.ChunkHash;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/** Reads an archive's streams from the nearest ready follower, and from another after a failure. */
public final class ClusterSource implements ArchiveSource {
  /** Three intervals between checkpoints. */
  private static final Duration FEED_TIMEOUT = Duration.ofMillis(1500);

  /** Each recent failure adds this, so that a slow link does not fail every attempt. */
  private static final Duration FEED_TIMEOUT_STEP = Duration.ofMillis(250);

  private static final Duration BASE_TIMEOUT = Duration.ofMinutes(1);

  /** A failed replica, and less so its region, is avoided for this long. */
  private static final Duration FAILURE_MEMORY = Duration.ofSeconds(30);

  /** Keeps the request below a replica's limit. Further chunks are sent, but not stored again. */
  private static final int MAX_KNOWN_CHUNK_COUNT = 120_000;

  private final SunlogClient client;
  private final int baseMibPerSecond;
  private final FailureHistory feedFailures = new FailureHistory();
  private final FailureHistory baseFailures = new FailureHistory();

  /** {@code baseMibPerSecond} limits the transfer of a base; 0 means the replica's default. */
  public ClusterSource(SunlogClient client, int baseMibPerSecond) {
    this.client = client;
    this.baseMibPerSecond = baseMibPerSecond;
  }

  @Override
  public InputStream openFeed(long fromIndex) throws IOException {
    return openStream(
        BackupRequest.newBuilder().setArchiveFeedFrom(fromIndex),
        FEED_TIMEOUT.plus(FEED_TIMEOUT_STEP.multipliedBy(feedFailures.countRecentFailures())),
        feedFailures);
  }

  @Override
  public InputStream openBase(Set<ChunkHash> knownChunks) throws IOException {
    byte[] hashes =
        ChunkHash.encodeHashes(knownChunks.stream().limit(MAX_KNOWN_CHUNK_COUNT).toList());
    return openStream(
        BackupRequest.newBuilder()
            .setArchiveKnownChunks(ByteString.copyFrom(hashes))
            .setMaxMibPerSecond(baseMibPerSecond),
        BASE_TIMEOUT,
        baseFailures);
  }

  private InputStream openStream(
      BackupRequest.Builder request, Duration timeout, FailureHistory failures) throws IOException {
    ReplicaView replica =
        client.getReachableReplicas().stream()
            .filter(view -> view.status().getReady())
            .min(
                Comparator.comparingLong(failures::getLastFailureRank)
                    .thenComparing(failures::hasRegionFailed)
                    .thenComparing(view -> view.status().getRole().equals("leader")))
            .orElseThrow(this::createNoReplicaFailure);
    if (replica.status().getVersions().getBackupFormat() < 4) {
      failures.recordFailure(replica);
      throw new IOException(replica.endpoint() + " runs a release that cannot send an archive");
    }
    return new FilterInputStream(
        client.getAdmin().openBackupStream(replica.endpoint(), request.build(), timeout)) {
      @Override
      public int read() throws IOException {
        byte[] bytes = readNBytes(1);
        return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        try {
          return super.read(bytes, offset, length);
        } catch (SunlogException e) {
          failures.recordFailure(replica);
          String message = replica.status().getId() + ": " + e.getMessage();
          throw e.getResponse().getOutcome() == Outcome.OUTCOME_INVALID
                  && !Responses.isCredentialRefusal(e.getResponse())
              ? new ArchiveException(message, e)
              : new IOException(message, e);
        }
      }
    };
  }

  /** A retry does not help once another cluster has replaced the client's. */
  private IOException createNoReplicaFailure() {
    String otherId = client.findReplacingClusterId().orElse(null);
    return otherId == null
        ? new IOException("no replica is reachable and ready")
        : new ArchiveException(
            "most replicas are of cluster \"%s\" now; another cluster needs a new archive"
                .formatted(otherId));
  }

  /** The recent failures of one kind of stream, for one thread. */
  private static final class FailureHistory {
    private record Failure(String region, long rank, long timeNanos) {}

    private final Map<Endpoint, Failure> failures = new HashMap<>();
    private long failureCount;

    void recordFailure(ReplicaView replica) {
      failures.put(
          replica.endpoint(),
          new Failure(replica.status().getRegion(), ++failureCount, System.nanoTime()));
    }

    int countRecentFailures() {
      dropOldFailures();
      return failures.size();
    }

    /** Returns 0 without a recent failure, and more for a later one. */
    long getLastFailureRank(ReplicaView replica) {
      dropOldFailures();
      Failure failure = failures.get(replica.endpoint());
      return failure == null ? 0 : failure.rank;
    }

    boolean hasRegionFailed(ReplicaView replica) {
      return failures.values().stream()
          .anyMatch(failure -> failure.region.equals(replica.status().getRegion()));
    }

    private void dropOldFailures() {
      long nowNanos = System.nanoTime();
      failures
          .values()
          .removeIf(failure -> nowNanos - failure.timeNanos > FAILURE_MEMORY.toNanos());
    }
  }
}
