package io.sunlog.client;

import com.google.protobuf.ByteString;
import io.sunlog.api.ChangeFields;
import io.sunlog.api.ClockFields;
import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request from its submission to its final response. Owned by the event loop. */
final class Call {
  final ResponseCallback callback;
  final boolean write;
  long startNanos;

  /** Replaced once, when a write gets its client id and sequence. */
  Request request;

  /** Whether {@link #callback} is an {@link EncodedResponseCallback}. */
  final boolean keepsEncodings;

  /** The encodings for such a callback, if the transport has supplied them. */
  @Nullable ByteString encodedRequest;

  @Nullable ByteString encodedResponse;

  /** Orders this call if it is a write, or asks for the session's client id. */
  @Nullable Sequencer sequencer;

  /** If set, the call makes one attempt, at this gateway. */
  @Nullable Gateway pinnedGateway;

  /** The client id and sequence of a write that has them. */
  @Nullable WriteIdentity identity;

  /** Whether an earlier attempt of this write may take effect. */
  boolean uncertain;

  /** Whether the call counts toward the in-flight limit. */
  boolean admitted;

  boolean completed;

  /** Whether an attempt has left a replica that was stalled, but not unreachable. */
  boolean movedByStall;

  /** The number of attempts that ended without a response. */
  int lostAttemptCount;

  /** How long silence does not end the present attempt, because its upload explains it; or 0. */
  long uploadTimeoutNanos;

  /** The placeholder of a write that was not sent at first; see {@link PlaceholderTable}. */
  @Nullable String placeholder;

  /** The part of the timeout that an earlier step of the same request has used. */
  long usedTimeoutNanos;

  int attemptCount;
  long attemptId;
  long attemptStartNanos;

  /** When the present attempt started, or bytes of its response last arrived. */
  long lastProgressNanos;

  /** Whether the caller no longer awaits the response. Any thread may set it. */
  volatile boolean cancelled;

  /** The equal calls that get this call's response; see {@link SharedReads}. */
  List<Call> sharingCalls = List.of();

  /** The link that carries the present attempt. */
  @Nullable Link link;

  @Nullable Gateway lastGateway;
  @Nullable Response lastResponse;

  /** The neighbors in the {@link CallList}. */
  @Nullable Call previous;

  @Nullable Call next;

  /** The successor in the {@link AttemptTable}. */
  @Nullable Call nextInBucket;

  Call(Request request, ResponseCallback callback) {
    this.request = request;
    this.callback = callback;
    this.keepsEncodings = callback instanceof EncodedResponseCallback;
    this.write = WriteIdentity.isSessionRequest(request);
  }

  /** Returns whether an attempt counts toward the limit of an overloaded replica. */
  boolean needsCredit() {
    return (write && !ChangeFields.isChange(request)) || ClockFields.isInventoryRead(request);
  }

  boolean isStaleRead() {
    return StalenessField.readFrom(request) > 0;
  }

  /** Returns whether every caller of a forwarded request has left or passed its deadline. */
  boolean isAbandoned() {
    return callback instanceof ForwardingCallback forwarding
        && (forwarding.isCancelled() || forwarding.getRemainingNanos() <= 0)
        && sharingCalls.stream().allMatch(Call::isAbandoned);
  }

  /** Returns the time until the last deadline of a forwarded request, or else the largest value. */
  long getCallerTimeoutNanos() {
    long timeoutNanos =
        callback instanceof ForwardingCallback forwarding
            ? forwarding.getRemainingNanos()
            : Long.MAX_VALUE;
    for (Call sharing : sharingCalls) {
      timeoutNanos = Math.max(timeoutNanos, sharing.getCallerTimeoutNanos());
    }
    return timeoutNanos;
  }

  boolean mayBeUploading(long nowNanos) {
    return nowNanos - attemptStartNanos < uploadTimeoutNanos;
  }

  /** Returns whether an attempt can change the cluster. */
  boolean hasEffect() {
    return write || !request.getRecover().getToken().isEmpty();
  }
}
