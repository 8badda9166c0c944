package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ClockTokens.Timestamp;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.Responses;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One connection to a gateway and the attempts that it carries. Owned by the event loop. */
final class Link implements Connection.Listener {
  private static final long SILENCE_PROBE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** The time beyond the liveness timeout for a handshake or a retransmission. */
  private static final long SILENCE_PROBE_GRACE_NANOS = MILLISECONDS.toNanos(1_000);

  /** The age at which a silence probe counts as lost, so that its HTTP socket can be closed. */
  private static final long SILENCE_PROBE_TIMEOUT_NANOS = MILLISECONDS.toNanos(4_000);

  /** The fraction of the client timeout after which an unanswered upload is hedged. */
  private static final double HEDGE_TIMEOUT_FRACTION = 0.8;

  /** A retransmission may end an earlier silence, and the copy still arrives within 10 s. */
  private static final long MIN_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(7_500);

  /** An upload counts as lost after this many times its duration at the measured rate. */
  private static final int LOST_UPLOAD_FACTOR = 4;

  /** The time within which a replica answers every request. */
  static final long REPLICA_TIMEOUT_NANOS = MILLISECONDS.toNanos(5_000);

  private final Dispatcher dispatcher;
  private final Gateway gateway;
  private final AttemptTable attempts = new AttemptTable();
  private @Nullable Connection connection;

  /** Reported at the next flush, when the request that caused it is registered. */
  private @Nullable String openFailure;

  private long lastRequestId;
  private long highestAnsweredRequestId;

  /** The request id of the outstanding probe, or -1. */
  private long probeRequestId = -1;

  /** The request id of the outstanding probe of {@link #checkSilence}, or -1. */
  private long silenceProbeRequestId = -1;

  private long silenceProbeStartNanos;

  /** The sum of the times passed to {@link #checkSilence} since the last bytes arrived. */
  private long silenceNanos;

  /** The attempts with a large request. */
  private final Set<Call> uploads = new HashSet<>();

  /**
   * The uploads that have a later attempt, but still accept this link's response, by request id.
   */
  private final Map<Long, Call> hedgedUploads = new HashMap<>();

  /** The value of {@link #lastRequestId} when the last response arrived. */
  private long lastRequestIdAtResponse;

  private long lastResponseNanos;
  private Timestamp probeTime = Timestamp.readClocks();
  private boolean flushScheduled;
  private boolean flushDeferred;
  private boolean closed;

  /** Whether the gateway has replaced this link, which stays open only for its uploads. */
  private boolean draining;

  private boolean awaitsResponse;
  private boolean receivingResponse;

  /** The time of the first attempt since the last response, or of a partial one's last bytes. */
  private long waitStartNanos;

  private @Nullable ReplicaStatus lastStatus;

  /** Whether the last status or outcome showed a replica that is not ready, and from when. */
  private boolean notReady;

  private long notReadyNanos;

  /** Whether this link is not in use yet, so that its events say nothing about the gateway. */
  boolean candidate;

  Link(Dispatcher dispatcher, Gateway gateway) {
    this.dispatcher = dispatcher;
    this.gateway = gateway;
  }

  void sendAttempt(Call call) {
    if (!awaitsResponse) {
      awaitsResponse = true;
      waitStartNanos = call.attemptStartNanos;
    }
    call.link = this;
    call.uploadTimeoutNanos = GatewayHealth.computeSilenceTimeoutNanos(call);
    if (GatewayHealth.isLargeRequest(call.request.getSerializedSize())) {
      startUpload(call);
    }
    gateway.health.recordRequest(call.request.getSerializedSize());
    call.attemptId = sendRequest(call.request);
    if (!gateway.hasBacklog()) {
      scheduleFlush();
    } else if (!flushDeferred) {
      flushDeferred = true;
      gateway.flushAtNextTick(this);
    }
    attempts.addCall(call);
    if (gateway.attemptCount++ == 0) {
      gateway.waitStartNanos = call.attemptStartNanos;
    }
  }

  /** A probe in a batch before the request shows that the connection worked at its start. */
  private void startUpload(Call call) {
    uploads.add(call);
    if (sendSilenceProbe() && connection != null) {
      connection.flushRequests();
    }
  }

  /** Queues a silence probe and returns true, unless one is pending. */
  private boolean sendSilenceProbe() {
    if (hasPendingSilenceProbe()) {
      return false;
    }
    silenceProbeStartNanos = getTimeNanos();
    silenceProbeRequestId = sendRequest(Gateway.GET_STATUS);
    return true;
  }

  /** Opens the connection of a link that is not in use, to learn {@link #getLastStatus}. */
  void sendCandidateProbe() {
    candidate = true;
    sendSilenceProbe();
    scheduleFlush();
  }

  @Nullable ReplicaStatus getLastStatus() {
    return lastStatus;
  }

  boolean isNotReadySince(long limitNanos) {
    return notReady && !closed && limitNanos - notReadyNanos >= 0;
  }

  private void recordReadiness(Response response) {
    boolean wasNotReady = notReady;
    if (response.hasStatus()) {
      lastStatus = response.getStatus();
      notReady = !lastStatus.getReady();
    } else if (response.getOutcomeValue() == Outcome.OUTCOME_UNKNOWN_VALUE) {
      notReady |= response.getReason().equals(Responses.NO_LEADER);
    }
    if (notReady && !wasNotReady) {
      notReadyNanos = getTimeNanos();
    }
  }

  private boolean hasPendingSilenceProbe() {
    return silenceProbeRequestId >= 0
        && getTimeNanos() - silenceProbeStartNanos < SILENCE_PROBE_TIMEOUT_NANOS;
  }

  /**
   * Retries the uploads that approach the client timeout, or that a working connection would long
   * have completed, and accepts the response to either attempt.
   *
   * @param nanosPerByte the measured time of an upload on another connection, or infinity
   */
  void hedgeUploads(long nowNanos, double nanosPerByte) {
    if (uploads.isEmpty() && hedgedUploads.isEmpty()) {
      return;
    }
    hedgedUploads.values().removeIf(call -> call.completed);
    for (Call call :
        uploads.stream()
            .filter(
                call -> isHedgeDue(call, nowNanos) || isUploadLost(call, nowNanos, nanosPerByte))
            .toList()) {
      hedgedUploads.put(call.attemptId, call);
      dispatcher.finishAttempt(
          call, Responses.createUnreachable(gateway.endpoint + ": no response"));
    }
  }

  private boolean isHedgeDue(Call call, long nowNanos) {
    long timeoutNanos = dispatcher.getTimeoutNanos();
    return nowNanos - call.startNanos >= (long) (HEDGE_TIMEOUT_FRACTION * (double) timeoutNanos)
        && nowNanos - call.lastProgressNanos >= timeoutNanos / 2
        && nowNanos - call.attemptStartNanos < GatewayHealth.computeUploadTimeoutNanos(call);
  }

  private boolean isUploadLost(Call call, long nowNanos, double nanosPerByte) {
    long silentNanos = Math.min(nowNanos - call.lastProgressNanos, nowNanos - lastResponseNanos);
    return silentNanos >= MIN_HEDGE_DELAY_NANOS
        && !receivingResponse
        && silentNanos
            >= LOST_UPLOAD_FACTOR
                * nanosPerByte
                * uploads.stream().mapToLong(upload -> upload.request.getSerializedSize()).sum();
  }

  /** Returns whether an upload may be the cause of a silence since {@code limitNanos}. */
  boolean hasSilentUpload(long limitNanos) {
    return !uploads.isEmpty()
        && limitNanos - lastResponseNanos >= 0
        && uploads.stream().anyMatch(this::hasRespondedDuring);
  }

  /** Lets the uploads outlast a silence until {@code deadlineNanos}, within their timeouts. */
  void extendUploads(long deadlineNanos) {
    for (Call call : uploads) {
      if (hasRespondedDuring(call)) {
        long timeoutNanos =
            Math.min(
                deadlineNanos - call.attemptStartNanos,
                GatewayHealth.computeUploadTimeoutNanos(call));
        call.uploadTimeoutNanos = Math.max(call.uploadTimeoutNanos, timeoutNanos);
      }
    }
  }

  private boolean hasRespondedDuring(Call call) {
    return call.attemptId <= lastRequestIdAtResponse;
  }

  long getSendDelayNanos(long nowNanos) {
    return connection == null ? 0 : connection.getSendDelayNanos(nowNanos);
  }

  void sendProbe() {
    probeTime = Timestamp.readClocks();
    probeRequestId = sendRequest(Gateway.GET_STATUS);
    scheduleFlush();
  }

  /**
   * Advances the silence of a link without the gateway's probes by {@code elapsedNanos}, in which
   * the replica was responsive. Probes a link that is silent or not ready, and closes it if the
   * silence continues.
   *
   * @param idleNanos replaces {@code elapsedNanos} while the link awaits no response
   */
  void checkSilence(long elapsedNanos, long idleNanos) {
    silenceNanos += awaitsResponse || silenceProbeRequestId >= 0 ? elapsedNanos : idleNanos;
    if (notReady
        && !closed
        && getTimeNanos() - silenceProbeStartNanos >= SILENCE_PROBE_DELAY_NANOS
        && sendSilenceProbe()) {
      scheduleFlush();
    }
    if (closed || silenceNanos < SILENCE_PROBE_DELAY_NANOS) {
      return;
    }
    if (sendSilenceProbe()) {
      scheduleFlush();
    }
    long overdueNanos =
        silenceNanos
            - SILENCE_PROBE_DELAY_NANOS
            - SILENCE_PROBE_GRACE_NANOS
            - gateway.health.getLivenessTimeoutNanos();
    if (overdueNanos >= 0 && overdueNanos >= computePendingUploadNanos()) {
      failSilentLink("the connection is silent");
    }
  }

  private long computePendingUploadNanos() {
    return uploads.stream()
        .mapToLong(call -> GatewayHealth.computeUploadNanos(call.request.getSerializedSize()))
        .sum();
  }

  /**
   * Fails the link with {@code failure}. If an upload may explain the silence, the link drains
   * instead: the connection stays open for its uploads, and all other calls leave it.
   */
  void failSilentLink(String failure) {
    if (closed || !mayBeUploading()) {
      onFailure(failure);
      return;
    }
    if (!draining) {
      draining = true;
      probeRequestId = -1;
      gateway.drainLink(this, failure);
    }
    abandonAttempts(Responses.createUnreachable(gateway.endpoint + ": " + failure));
  }

  private boolean mayBeUploading() {
    return !hedgedUploads.isEmpty()
        || uploads.stream().anyMatch(call -> call.mayBeUploading(getTimeNanos()));
  }

  private long sendRequest(Request request) {
    if (connection == null && openFailure == null) {
      try {
        connection = gateway.openConnection(this);
      } catch (RuntimeException failure) {
        openFailure = "cannot open a connection: " + failure.getMessage();
      }
    }
    lastRequestId++;
    if (connection != null) {
      connection.sendRequest(lastRequestId, request);
    }
    return lastRequestId;
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      dispatcher.scheduleFlush(this);
    }
  }

  void flushRequests() {
    flushScheduled = false;
    flushDeferred = false;
    if (connection != null) {
      connection.flushRequests();
    } else if (openFailure != null) {
      onFailure(openFailure);
    }
  }

  /** Forgets the attempt of {@code call}, whose response is then ignored. */
  void removeAttempt(Call call) {
    attempts.removeCall(call);
    call.link = null;
    if (!uploads.isEmpty()) {
      uploads.remove(call);
    }
    gateway.attemptCount--;
  }

  /** Returns whether the outstanding probe is followed by a request that was answered. */
  boolean hasAnsweredAfterProbe() {
    return probeRequestId >= 0 && highestAnsweredRequestId > probeRequestId;
  }

  /** Returns whether the attempt of {@code call} is followed by a request that was answered. */
  boolean hasAnsweredAfter(Call call) {
    return highestAnsweredRequestId > call.attemptId;
  }

  /**
   * Ends the attempts with {@code response}. Unless the link is closed, pinned ones stay, as do
   * uploads that explain a silence, and a stall moves each call once: a call that causes the stall
   * would cause it at every replica.
   */
  void abandonAttempts(Response response) {
    boolean failed = closed || draining;
    boolean onlyStalled = !failed && gateway.stalled && gateway.health.isReady();
    boolean lost = failed || gateway.stalled || !gateway.health.isReachable();
    for (Call call : attempts.listCalls()) {
      boolean stays =
          (call.pinnedGateway != null && !draining)
              || (onlyStalled && call.movedByStall)
              || (lost && call.mayBeUploading(dispatcher.getRecentTimeNanos()));
      if (closed || !stays) {
        call.movedByStall |= onlyStalled;
        call.lostAttemptCount += lost ? 1 : 0;
        dispatcher.finishAttempt(call, response);
      }
    }
  }

  boolean isSilentSince(long limitNanos) {
    return awaitsResponse && limitNanos - waitStartNanos >= 0;
  }

  /** Returns whether an incomplete response has advanced after {@code limitNanos}. */
  boolean isReceivingSince(long limitNanos) {
    return receivingResponse && !isSilentSince(limitNanos);
  }

  boolean isClosed() {
    return closed;
  }

  void close() {
    closed = true;
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public long getTimeNanos() {
    return dispatcher.getRecentTimeNanos();
  }

  @Override
  public String getClusterHeader() {
    return dispatcher.getClusterTracker().getHeaderValue();
  }

  @Override
  public boolean isPending(long requestId) {
    Call call = attempts.findCall(requestId);
    if (call != null && call.isAbandoned()) {
      dispatcher.abandonCall(call);
      return false;
    }
    return requestId == probeRequestId
        || (requestId == silenceProbeRequestId && hasPendingSilenceProbe())
        || call != null
        || hedgedUploads.containsKey(requestId);
  }

  @Override
  public int getTimeoutMillis(long requestId) {
    Call call = attempts.findCall(requestId);
    if (call == null || !call.needsCredit()) {
      return 0;
    }
    long remainingNanos =
        Math.min(
            dispatcher.getTimeoutNanos()
                - call.usedTimeoutNanos
                - (getTimeNanos() - call.startNanos),
            call.getCallerTimeoutNanos());
    return remainingNanos >= REPLICA_TIMEOUT_NANOS
        ? 0
        : (int) Math.max(0, NANOSECONDS.toMillis(remainingNanos)) + 1;
  }

  @Override
  public void onRequestEncoded(long requestId, byte[] array, int offset, int length) {
    Call call = attempts.findCall(requestId);
    if (call != null && call.keepsEncodings) {
      call.encodedRequest = UnsafeByteOperations.unsafeWrap(array, offset, length);
    }
  }

  @Override
  public void onEncodedResponse(long requestId, Response response, ByteString encoded) {
    Call call = attempts.findCall(requestId);
    // Only these responses are sure to reach the caller with the same result.
    if (call != null
        && !closed
        && (response.getOutcomeValue() == Outcome.OUTCOME_OK_VALUE
            || response.getOutcomeValue() == Outcome.OUTCOME_REJECTED_VALUE)) {
      call.encodedResponse = encoded;
    }
    onResponse(requestId, response);
  }

  @Override
  public void onLogPageBytes(long requestId) {
    gateway.partialResponseNanos = System.nanoTime();
    onResponseBytes(requestId);
  }

  @Override
  public void onResponseBytes(long requestId) {
    if (closed) {
      return;
    }
    awaitsResponse = true;
    receivingResponse = true;
    onSocketBytes();
    Call call = attempts.findCall(requestId);
    if (call != null && call.cancelled) {
      dispatcher.completeCall(call, Responses.createUnreachable("the call is cancelled"));
    } else if (call != null) {
      call.lastProgressNanos = getTimeNanos();
    }
  }

  @Override
  public void onSocketBytes() {
    if (!closed && !candidate) {
      silenceNanos = 0;
      waitStartNanos = dispatcher.getRecentTimeNanos();
      gateway.health.recordResponse(waitStartNanos);
    }
  }

  @Override
  public void onResponse(long requestId, Response response) {
    if (closed) {
      return;
    }
    awaitsResponse = false;
    receivingResponse = false;
    silenceNanos = 0;
    if (requestId == silenceProbeRequestId) {
      silenceProbeRequestId = -1;
    }
    highestAnsweredRequestId = Math.max(highestAnsweredRequestId, requestId);
    lastRequestIdAtResponse = lastRequestId;
    lastResponseNanos = dispatcher.getRecentTimeNanos();
    recordReadiness(response);
    if (candidate) {
      return;
    }
    gateway.health.recordResponse(lastResponseNanos);
    if (requestId == probeRequestId) {
      probeRequestId = -1;
      if (gateway.clockTokens != null) {
        gateway.clockTokens.recordResponse(response, probeTime, Timestamp.readClocks());
      }
      gateway.recordProbeResponse(response);
      return;
    }
    Call call = attempts.findCall(requestId);
    if (call != null) {
      gateway.recordAttemptResponse(call, response);
      dispatcher.finishAttempt(call, removeClockToken(response));
      return;
    }
    Call hedgedCall = hedgedUploads.remove(requestId);
    if (hedgedCall != null && !RetryPolicy.isRetryable(response)) {
      dispatcher.completeCall(hedgedCall, removeClockToken(response));
    }
  }

  /** A token differs in each response, and is no part of the result. */
  private static Response removeClockToken(Response response) {
    return response.hasClockMinAgeMs()
        ? response.toBuilder().clearClockToken().clearClockMinAgeMs().build()
        : response;
  }

  @Override
  public @Nullable ClockFields selectClockFields() {
    return gateway.clockTokens == null
        ? null
        : gateway.clockTokens.selectFields(Timestamp.readClocks());
  }

  @Override
  public void onRefusal(Response refusal) {
    if (candidate) {
      close();
    } else if (!closed) {
      close();
      gateway.recordRefusal(refusal);
      // Another replica may accept the credentials, so only a pinned call ends here.
      for (Call call : attempts.listCalls()) {
        dispatcher.finishAttempt(
            call,
            call.pinnedGateway == null
                ? Responses.createUnreachable(gateway.endpoint + ": " + refusal.getMessage())
                : refusal);
      }
    }
  }

  @Override
  public void onFailure(String failure) {
    if (!closed) {
      String cause = gateway.explainFailure(failure);
      close();
      gateway.recordLinkFailure(this, cause);
      abandonAttempts(Responses.createUnreachable(gateway.endpoint + ": " + cause));
    }
  }
}
