package io.sunlog.core.control;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Request;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.support.WindowedMinimum;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The time of operators' changes and announced sales. Unlike log time it counts pauses and outages.
 * It is the median of the replicas' boot clocks, each with an offset, so that a minority of wrong
 * clocks has no effect. A start takes its offset from its running peers. The wall clocks count only
 * if no running replica has the time.
 */
final class ClusterClock {
  /** How long a replica observes its peers before it sets or corrects its own offset. */
  private static final long OBSERVATION_NANOS = 3000 * Timeouts.MILLISECOND;

  private static final long MAX_DEVIATION_MILLIS = 500;
  private static final long SAMPLE_WINDOW_NANOS = 500 * Timeouts.MILLISECOND;

  /** Outlasts a round-trip estimate, so that one of the two always includes a new delay. */
  private static final long OFFSET_WINDOW_NANOS = 1000 * Timeouts.MILLISECOND;

  /** One start of a peer. A sample is its boot clock minus this replica's. */
  private final class PeerClock {
    final long bootId;
    final ReplicaContext.Stopwatch sinceWindowStart = context.startStopwatch();

    /** The heartbeats' arrival times minus their send times, each on its own boot clock. */
    final WindowedMinimum arrivalOffsetNanos = new WindowedMinimum(OFFSET_WINDOW_NANOS);

    long previousSampleNanos;
    long sampleNanos;
    Message.@Nullable HostReport report;

    PeerClock(long bootId, long sampleNanos) {
      this.bootId = bootId;
      this.previousSampleNanos = sampleNanos;
      this.sampleNanos = sampleNanos;
    }

    /** A delay lowers a sample, so the highest of two windows is the best. */
    void recordSample(long nanos) {
      if (sinceWindowStart.restartIfElapsed(SAMPLE_WINDOW_NANOS)) {
        previousSampleNanos = sampleNanos;
        sampleNanos = nanos;
      } else if (nanos - sampleNanos > 0) {
        sampleNanos = nanos;
      }
    }

    long computeTimeMillis(Message.HostReport latest) {
      long peerNanos =
          context.getNowNanos() + sampleNanos + Math.max(0, previousSampleNanos - sampleNanos);
      return latest.timeMillis() + (peerNanos - latest.bootNanos()) / Timeouts.MILLISECOND;
    }
  }

  private final ReplicaContext context;
  private final @Nullable PeerClock[] peers;
  private final ReplicaContext.Stopwatch sinceAgreement;
  private long anchorNanos;
  private long anchorMillis;
  private boolean adoptedFromPeers;
  private boolean established;

  ClusterClock(ReplicaContext context, long wallClockOffsetMillis) {
    this.context = context;
    peers = new PeerClock[context.getReplicaCount()];
    sinceAgreement = context.startStopwatch();
    anchorNanos = context.getNowNanos();
    anchorMillis = context.getWallTimeMillis() + wallClockOffsetMillis;
  }

  long getTimeMillis() {
    if (established) {
      return computeMedian(/* ofEstablished= */ true, /* includesSelf= */ true);
    } else if (hasEstablishedPeer()) {
      return computeMedian(/* ofEstablished= */ true, /* includesSelf= */ false);
    }
    return adoptedFromPeers
        ? getOwnTimeMillis()
        : computeMedian(/* ofEstablished= */ false, /* includesSelf= */ true);
  }

  boolean isEstablished() {
    return established;
  }

  Message.HostReport createReport(Request.@Nullable ReportSettings reloadedSettings) {
    return new Message.HostReport(
        anchorNanos, anchorMillis, established, context.getConfiguredPolicy(), reloadedSettings);
  }

  /** Records that {@code peer} read {@code sentNanos} at least {@code transitNanos} ago. */
  void recordReading(int peer, long bootId, long sentNanos, long transitNanos) {
    PeerClock clock = peers[peer];
    long nowNanos = context.getNowNanos();
    long sampleNanos = sentNanos + transitNanos - nowNanos;
    if (clock == null || clock.bootId != bootId) {
      clock = new PeerClock(bootId, sampleNanos);
      peers[peer] = clock;
    } else {
      clock.recordSample(sampleNanos);
    }
    clock.arrivalOffsetNanos.recordSample(nowNanos - sentNanos, nowNanos);
  }

  /** See {@link HostReports#estimateSentNanos}. */
  @Nullable Long estimateSentNanos(int peer, long bootId, long arrivalNanos) {
    PeerClock clock = peers[peer];
    return clock == null || clock.bootId != bootId
        ? null
        : arrivalNanos - clock.arrivalOffsetNanos.getMinimum();
  }

  void recordReport(int peer, long bootId, Message.HostReport report) {
    PeerClock clock = peers[peer];
    if (clock != null && clock.bootId == bootId) {
      clock.report = report;
    }
  }

  /** Starts the time as the leader, at {@code minMillis} or later, unless a replica has it. */
  void startIfUnknown(long minMillis) {
    if (!established && !hasEstablishedPeer()) {
      setOwnTime(Math.max(minMillis, getTimeMillis()));
      established = true;
    }
  }

  void advanceTime() {
    long timeMillis = getTimeMillis();
    if (established
        ? Math.abs(timeMillis - getOwnTimeMillis()) <= MAX_DEVIATION_MILLIS
        : !adoptedFromPeers && !hasEstablishedPeer()) {
      sinceAgreement.restart();
    } else if (sinceAgreement.restartIfElapsed(OBSERVATION_NANOS)) {
      setOwnTime(timeMillis);
      established = true;
    } else if (!established) {
      setOwnTime(timeMillis);
      adoptedFromPeers = true;
    }
  }

  private long getOwnTimeMillis() {
    return anchorMillis + (context.getNowNanos() - anchorNanos) / Timeouts.MILLISECOND;
  }

  private void setOwnTime(long timeMillis) {
    anchorNanos = context.getNowNanos();
    anchorMillis = timeMillis;
  }

  private boolean hasEstablishedPeer() {
    return Arrays.stream(peers)
        .anyMatch(peer -> peer != null && peer.report != null && peer.report.established());
  }

  private long computeMedian(boolean ofEstablished, boolean includesSelf) {
    long[] times = new long[peers.length];
    int count = 0;
    if (includesSelf) {
      times[count++] = getOwnTimeMillis();
    }
    for (PeerClock peer : peers) {
      if (peer != null && peer.report != null && peer.report.established() == ofEstablished) {
        times[count++] = peer.computeTimeMillis(peer.report);
      }
    }
    Arrays.sort(times, 0, count);
    return times[(count - 1) / 2];
  }
}
