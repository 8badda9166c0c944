package io.sunlog.server.service;

import io.sunlog.api.ClockFields;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.SunlogNode;
import io.sunlog.server.translation.AnswerEncoder;
import io.sunlog.server.translation.ClockTokenCodec;
import org.jspecify.annotations.Nullable;

/**
 * Parses the clock token that a batch returns, and issues a new one, each at most once for the
 * batch. A unary or HTTP request is a batch of its own. One thread uses it.
 */
final class BatchClock {
  /** A lease needs promises that are newer than the token: two intervals, and two for delays. */
  private static final long HEARTBEAT_MARGIN_NANOS = 4 * Timeouts.HEARTBEAT_INTERVAL_NANOS;

  private static final long LONGEST_MIN_AGE = CallerTime.MAX_ELAPSED_NANOS * 3 / 5;

  /** The clock fields of a response. {@code minAgeMillis} is positive. */
  record IssuedToken(String text, int minAgeMillis) {
    Response.Builder addFields(Response.Builder response) {
      return response.setClockToken(text).setClockMinAgeMs(minAgeMillis);
    }

    void encodeFields(ProtoOutput output) {
      output.writeText(Response.CLOCK_TOKEN_FIELD_NUMBER, text);
      output.writeNumber(Response.CLOCK_MIN_AGE_MS_FIELD_NUMBER, minAgeMillis);
    }

    void encodeAnswer(Outcome.Answered answer, ProtoOutput output) {
      encodeFields(output);
      AnswerEncoder.encodeAnswer(answer, output);
    }
  }

  private final SunlogNode node;
  private final RequestBatch batch;
  private @Nullable CallerTime batchTime;
  private boolean tokenIssued;

  BatchClock(SunlogNode node, RequestBatch batch) {
    this.node = node;
    this.batch = batch;
  }

  /**
   * Returns the caller's time for the read {@code request}, or null if it has no token.
   *
   * @throws IllegalArgumentException if a clock field is malformed
   */
  @Nullable CallerTime parseCallerTime(Request request) {
    if (batchTime == null) {
      batchTime = ClockTokenCodec.parseFields(ClockFields.readFrom(batch));
    }
    return batchTime == null
        ? ClockTokenCodec.parseFields(ClockFields.readFrom(request))
        : batchTime;
  }

  boolean hasIssuedToken() {
    return tokenIssued;
  }

  /**
   * Returns a token with the time of this call: a later one would deduct the request's latency from
   * the leases of the reads that return it.
   */
  IssuedToken issueToken() {
    tokenIssued = true;
    return new IssuedToken(
        ClockTokenCodec.formatToken(node.issueClockToken()), computeMinAgeMillis(node.getStatus()));
  }

  private static int computeMinAgeMillis(ReplicaStatus status) {
    long longestRoundTripNanos = 0;
    for (ReplicaStatus.PeerStatus peer : status.peers()) {
      if (peer.connected()) {
        longestRoundTripNanos = Math.max(longestRoundTripNanos, peer.roundTripMicros() * 1000L);
      }
    }
    long minAgeNanos = Math.min(longestRoundTripNanos + HEARTBEAT_MARGIN_NANOS, LONGEST_MIN_AGE);
    return (int) Math.ceilDiv(minAgeNanos, Timeouts.MILLISECOND);
  }
}
