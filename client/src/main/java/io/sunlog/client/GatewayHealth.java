package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.client.transport.Responses;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The failure detector of one replica. A replica is unreachable when a probe is outstanding and no
 * response of any kind has arrived for the liveness timeout. Slow requests do not count: a healthy
 * replica holds them during an election. A much shorter silence is a stall, if another replica has
 * responded meanwhile.
 */
final class GatewayHealth {
  private static final long MIN_LIVENESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(500);
  static final long MAX_LIVENESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(4_000);

  /** Just above the silence after which the replicas suspect a leader. */
  private static final long SUSPICION_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  private static final long RECONNECT_TIMEOUT_NANOS = MILLISECONDS.toNanos(6_000);
  private static final long BUSY_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long STABLE_READINESS_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long SLOW_START_NANOS = MILLISECONDS.toNanos(5_000);

  /** The time in which calls return from another region. */
  private static final long RETURN_NANOS = MILLISECONDS.toNanos(2_000);

  private static final int RETURN_DOUBLING_COUNT = 8;

  /** A replica with pending requests is probed after this long without a response. */
  private static final long SILENCE_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(15);

  private static final long MIN_STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(25);

  /**
   * A replica's time for one request from each of several clients, which all copy theirs at once.
   */
  private static final long COPY_COST_NANOS = 40_000;

  private static final long MAX_COPY_DELAY_NANOS = MILLISECONDS.toNanos(300);

  private static final int MIN_LARGE_REQUEST_BYTES = 32 << 10;

  /** The time that a probe may wait behind a large request, as at 4 Mbit/s. */
  private static final long UPLOAD_NANOS_PER_BYTE = 2_000;

  /** The time for the upload of a request's first two attempts, as at 250 kbit/s. */
  private static final long SLOW_UPLOAD_NANOS_PER_BYTE = 32_000;

  private static final int MAX_UPLOAD_TIMEOUT_DOUBLINGS = 6;
  private static final int MAX_FAILED_REPLICA_COUNT = 2;

  private static final long OVERLOAD_GRACE_NANOS = MILLISECONDS.toNanos(1_000);
  private static final long OVERLOAD_RETENTION_NANOS = MILLISECONDS.toNanos(5_000);

  /** The first probes are sent back to back, because they include connection setup. */
  private static final int WARM_UP_SAMPLE_COUNT = 4;

  private final long[] roundTripSamples = new long[16];
  private long sampleCount;
  private long roundTripNanos;
  private long livenessTimeoutNanos = MAX_LIVENESS_TIMEOUT_NANOS;
  private @Nullable ReplicaStatus status;
  private long readinessChangeNanos;
  private long termChangeNanos;
  private long statusRequestNanos;

  /** Whether the replica has been ready since it was last unreachable, and from when. */
  private boolean hasBeenReady;

  private long firstReadyNanos;
  private boolean probed;
  private boolean probeOutstanding;
  private long probeStartNanos;
  private long silenceNanos;

  /** The silence that the large requests since the last probe can explain. */
  private long nextUploadNanos;

  /** The silence that the large requests before the outstanding probe can explain. */
  private long uploadNanos;

  /** The age of the outstanding probe, without pauses of this process. */
  private long probeAgeNanos;

  private long lastResponseNanos;
  private long remainingOverloadNanos;
  private ResponseTimes responseTimes = new ResponseTimes(BUSY_PROBE_INTERVAL_NANOS);

  /** Returns the last status, or null while the replica is unreachable. */
  @Nullable ReplicaStatus getStatus() {
    return status;
  }

  boolean isReachable() {
    return status != null;
  }

  boolean isReady() {
    return status != null && status.getReady();
  }

  boolean isReadyLeader() {
    return status != null && status.getReady() && status.getRole().equals("leader");
  }

  boolean hasLostLeader() {
    return status != null && hasBeenReady && status.getNotReadyReason().equals(Responses.NO_LEADER);
  }

  /**
   * Returns whether this replica has suspected the leader during the silence of {@code other}, or
   * has a later term that {@code other} does not lead. A new leader is silent under its backlog.
   */
  boolean reportsFailoverAfter(GatewayHealth other) {
    return status != null
        && other.status != null
        && ((status.getTerm() > other.status.getTerm()
                && !status.getLeader().equals(other.status.getId()))
            || (status.getSuspectsLeader() && statusRequestNanos - other.lastResponseNanos > 0));
  }

  /**
   * Returns whether only a recent election keeps the replica from being ready. One that is cut off
   * from its peers enters no new term.
   */
  boolean isJoiningNewTerm() {
    return status != null
        && hasBeenReady
        && (hasLostLeader() || status.getNotReadyReason().equals("lagging"))
        && !hasStableReadiness(statusRequestNanos)
        && statusRequestNanos - termChangeNanos < STABLE_READINESS_NANOS;
  }

  /** Returns whether the readiness is old enough for the other replicas' to have been probed. */
  boolean hasStableReadiness(long nowNanos) {
    return nowNanos - readinessChangeNanos >= STABLE_READINESS_NANOS;
  }

  /**
   * Returns whether this replica lost its leader too recently for the status of {@code other} to
   * show that too.
   */
  boolean lostLeaderAfterStatusOf(GatewayHealth other) {
    return hasLostLeader()
        && other.statusRequestNanos - readinessChangeNanos < BUSY_PROBE_INTERVAL_NANOS;
  }

  /**
   * Returns a weight that rises from 0 to 1 after the replica's return. One that has restarted runs
   * uncompiled code, and would queue its full share of the requests.
   */
  double getSlowStartWeight() {
    double progress =
        hasBeenReady ? (double) (statusRequestNanos - firstReadyNanos) / SLOW_START_NANOS : 0;
    return Math.min(1, progress * progress);
  }

  /**
   * Returns the share of its calls that the replica takes back from a more distant one. It stays
   * small while the replica compiles its code, and then rises faster than the leader follows.
   */
  double getReturnShare() {
    double progress = (double) (statusRequestNanos - firstReadyNanos) / RETURN_NANOS;
    return progress >= 1 ? 1 : Math.pow(2, RETURN_DOUBLING_COUNT * (progress - 1));
  }

  boolean isWarm() {
    return sampleCount >= WARM_UP_SAMPLE_COUNT;
  }

  /** Returns the minimum of the recent samples, which excludes queueing. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns a percentile of the recent samples, which includes queueing, stalls and losses. */
  long getResponseTimeNanos(int percentile) {
    return Math.max(roundTripNanos, responseTimes.getPercentileNanos(percentile));
  }

  /** Returns whether nothing has arrived for a few round trips, although a probe is outstanding. */
  boolean isOverdue() {
    return silenceNanos >= MIN_STALL_TIMEOUT_NANOS + 3 * roundTripNanos + uploadNanos;
  }

  /** Returns whether the replica is still reachable, but silent for longer than a leader may be. */
  boolean isSuspect() {
    return isReachable()
        && silenceNanos >= SUSPICION_TIMEOUT_NANOS + 3 * roundTripNanos + uploadNanos;
  }

  /** Returns whether this replica responded in the second half of the silence of {@code other}. */
  boolean hasRespondedDuringSilenceOf(GatewayHealth other) {
    long halfNanos = other.silenceNanos / 2;
    return lastResponseNanos - other.probeStartNanos > halfNanos
        && lastResponseNanos - other.lastResponseNanos > halfNanos;
  }

  /**
   * Returns whether the silence has lasted longer than another replica would need for copies of
   * {@code attemptCount} attempts.
   */
  boolean justifiesCopies(int attemptCount) {
    return silenceNanos >= Math.min(attemptCount * COPY_COST_NANOS, MAX_COPY_DELAY_NANOS);
  }

  boolean wasRecentlyOverloaded() {
    return remainingOverloadNanos > 0;
  }

  void recordOverload() {
    remainingOverloadNanos = OVERLOAD_RETENTION_NANOS;
  }

  /**
   * Returns whether a probe is due if a response has been awaited since {@code startNanos}. The
   * delay doubles with each answered probe, so that an election causes few of them.
   */
  boolean isSilenceProbeDue(long nowNanos, long startNanos) {
    long answeredNanos = Math.max(0, lastResponseNanos - startNanos);
    long delayNanos = Math.max(SILENCE_PROBE_DELAY_NANOS + roundTripNanos, answeredNanos);
    return !probeOutstanding
        && isReachable()
        && nowNanos - startNanos >= answeredNanos + delayNanos;
  }

  /** Returns whether a probe has had no response of any kind for more than a round trip. */
  boolean isSilent() {
    return silenceNanos >= SILENCE_PROBE_DELAY_NANOS + roundTripNanos;
  }

  long getProbeStartNanos() {
    return probeStartNanos;
  }

  boolean isProbeDue(long nowNanos, boolean busy) {
    if (probeOutstanding) {
      return false;
    }
    long intervalNanos = busy ? BUSY_PROBE_INTERVAL_NANOS : IDLE_PROBE_INTERVAL_NANOS;
    return !probed || (isReachable() && !isWarm()) || nowNanos - probeStartNanos >= intervalNanos;
  }

  boolean needsReconnect() {
    return silenceNanos >= RECONNECT_TIMEOUT_NANOS;
  }

  /** Returns whether the probe is unanswered for the reconnect timeout, despite other responses. */
  boolean isProbeExpired() {
    return probeOutstanding && isReachable() && probeAgeNanos >= RECONNECT_TIMEOUT_NANOS;
  }

  long getLivenessTimeoutNanos() {
    return livenessTimeoutNanos;
  }

  /** Returns the silence that the first attempt of a request of {@code sizeBytes} can explain. */
  static long computeUploadNanos(int sizeBytes) {
    return isLargeRequest(sizeBytes) ? sizeBytes * UPLOAD_NANOS_PER_BYTE : 0;
  }

  static boolean isLargeRequest(int sizeBytes) {
    return sizeBytes >= MIN_LARGE_REQUEST_BYTES;
  }

  /**
   * Returns how long an attempt of {@code call} stays at a silent replica without evidence that the
   * replica works. Failures are likelier than a slow link, until they would exceed those that a
   * cluster tolerates. After a further loss, a small request is probably queued behind others.
   */
  static long computeSilenceTimeoutNanos(Call call) {
    int excessLossCount = call.lostAttemptCount - MAX_FAILED_REPLICA_COUNT;
    if (excessLossCount < 0) {
      return 0;
    }
    long queueingNanos =
        excessLossCount == 0
            ? 0
            : MIN_LIVENESS_TIMEOUT_NANOS << Math.min(excessLossCount, MAX_UPLOAD_TIMEOUT_DOUBLINGS);
    return Math.max(
        computeUploadTimeoutNanos(call), Math.min(queueingNanos, MAX_LIVENESS_TIMEOUT_NANOS));
  }

  /**
   * Returns how long an attempt of {@code call} may need for its upload. It grows with each lost
   * attempt, because a slow uplink would make every replica seem silent.
   */
  static long computeUploadTimeoutNanos(Call call) {
    int sizeBytes = call.request.getSerializedSize();
    int doublingCount =
        Math.min(Math.max(0, call.lostAttemptCount - 1), MAX_UPLOAD_TIMEOUT_DOUBLINGS);
    return (sizeBytes * SLOW_UPLOAD_NANOS_PER_BYTE) << doublingCount;
  }

  void recordRequest(int sizeBytes) {
    nextUploadNanos += computeUploadNanos(sizeBytes);
  }

  void recordProbeStart(long nowNanos) {
    uploadNanos = nextUploadNanos;
    nextUploadNanos = 0;
    probed = true;
    probeOutstanding = true;
    probeStartNanos = nowNanos;
    probeAgeNanos = 0;
  }

  void recordProbeResponse(long nowNanos, ReplicaStatus newStatus) {
    long sampleNanos = nowNanos - probeStartNanos;
    if (isWarm()) {
      responseTimes.recordSample(
          Math.min(sampleNanos, probeAgeNanos + Dispatcher.MAX_TICK_NANOS), roundTripNanos);
    } else {
      responseTimes = new ResponseTimes(BUSY_PROBE_INTERVAL_NANOS);
    }
    // Every probe of an overloaded replica may be queued, which would make a distant one seem
    // nearer.
    long distanceNanos =
        isWarm() && wasRecentlyOverloaded() ? Math.min(sampleNanos, roundTripNanos) : sampleNanos;
    roundTripSamples[(int) (sampleCount++ % roundTripSamples.length)] = distanceNanos;
    int length = (int) Math.min(sampleCount, roundTripSamples.length);
    roundTripNanos = Arrays.stream(roundTripSamples, 0, length).min().orElseThrow();
    livenessTimeoutNanos =
        Math.min(MAX_LIVENESS_TIMEOUT_NANOS, MIN_LIVENESS_TIMEOUT_NANOS + 3 * sampleNanos);
    if (status == null || status.getReady() != newStatus.getReady()) {
      readinessChangeNanos = nowNanos;
    }
    if (status == null || status.getTerm() != newStatus.getTerm()) {
      termChangeNanos = nowNanos;
    }
    statusRequestNanos = probeStartNanos;
    if (status == null || !hasBeenReady) {
      hasBeenReady = newStatus.getReady();
      firstReadyNanos = statusRequestNanos;
    }
    status = newStatus;
    probeOutstanding = false;
    silenceNanos = 0;
  }

  void recordResponse(long nowNanos) {
    lastResponseNanos = nowNanos;
    silenceNanos = 0;
  }

  /** Advances the silence. Returns whether that makes the replica unreachable. */
  boolean recordElapsedTime(long elapsedNanos) {
    if (probeOutstanding) {
      silenceNanos += elapsedNanos;
      probeAgeNanos += elapsedNanos;
    }
    // A saturated replica serves its connections in turns, and leaving it would export the
    // overload.
    long graceNanos = wasRecentlyOverloaded() && isReady() ? OVERLOAD_GRACE_NANOS : 0;
    long timeoutNanos = Math.min(MAX_LIVENESS_TIMEOUT_NANOS, livenessTimeoutNanos + uploadNanos);
    if (status == null || silenceNanos < timeoutNanos + graceNanos) {
      return false;
    }
    recordTimeout();
    return true;
  }

  /** Makes the replica unreachable. Its probe stays outstanding. */
  void recordTimeout() {
    status = null;
    sampleCount = 0;
  }

  /** Records that the probe or its connection failed. */
  void recordFailure() {
    status = null;
    sampleCount = 0;
    probeOutstanding = false;
    silenceNanos = 0;
  }
}
