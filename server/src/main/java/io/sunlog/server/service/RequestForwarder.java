package io.sunlog.server.service;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ForwardingCallback;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Authorizes the requests of one connection or call, and forwards them. */
public final class RequestForwarder implements RequestExecutor {
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** Far above the size of any valid request other than a write. */
  private static final int MAX_READ_BYTES = 64 << 10;

  /** A parsed request and its upstream encoding take about this many times its size. */
  private static final long REQUEST_EXPANSION_FACTOR = 4;

  /** Only a write has nested messages, so a read of this size cannot have many objects. */
  private static final int MAX_PLAIN_READ_BYTES = 256;

  /** A refusal would be no smaller than a response of this size. */
  private static final int MAX_UNCONDITIONAL_RESPONSE_BYTES = 128;

  /** The API's reasons for an unknown outcome. The upstream client has further ones. */
  private static final Set<String> UNKNOWN_REASONS =
      Set.of(
          Responses.TIMEOUT, Responses.OVERLOADED, Responses.NO_LEADER, Responses.SESSION_EXPIRED);

  private final BiConsumer<Request, ForwardingCallback> upstream;
  private final Runnable overloadRecorder;
  private final ResponseSink sink;
  private final MemoryAccount account;
  private final PendingRequestBudget budget;

  /**
   * @param upstream passes one response to its callback, on the event loop of {@code sink}
   */
  public RequestForwarder(
      BiConsumer<Request, ForwardingCallback> upstream,
      Runnable overloadRecorder,
      ResponseSink sink,
      MemoryAccount account,
      PendingRequestBudget budget) {
    this.upstream = upstream;
    this.overloadRecorder = overloadRecorder;
    this.sink = sink;
    this.account = account;
    this.budget = budget;
  }

  @Override
  public BooleanSupplier startBatch(Caller caller, EncodedRequests batch) {
    OptionalLong deadlineNanos = batch.computeDeadlineNanos();
    return batch.iterateRequests(
        sink,
        slice -> {
          // The upstream connection has its own request ids.
          Request request = batch.parseRequest(slice).toBuilder().clearRequestId().build();
          forwardRequest(caller, request, slice.requestId(), deadlineNanos);
        });
  }

  @Override
  public void executeRequest(Caller caller, Request request, long requestId) {
    forwardRequest(caller, request, requestId, sink.getDeadlineNanos());
  }

  private void forwardRequest(
      Caller caller, Request request, long requestId, OptionalLong deadlineNanos) {
    Response.Builder refusal = caller.admitRequest(request);
    if (refusal == null) {
      refusal = checkSize(request);
    }
    if (refusal != null) {
      sink.addResponse(requestId, refusal.build());
      return;
    }
    MemoryAccount.Charge charge = account.createProcessingCharge();
    int heapBytes = estimateHeapBytes(request);
    // The gateway answers a probe itself, and a client takes a refused one for a failure.
    int pendingBytes = request.hasGetStatus() ? 0 : heapBytes;
    if (!charge.trySetBytes(heapBytes) || !budget.tryAcquireBytes(pendingBytes)) {
      charge.setBytes(0);
      refuseForMemory(requestId);
      return;
    }
    upstream.accept(
        request,
        new ForwardingCallback() {
          @Override
          public void onResponse(Request forwarded, Response response) {
            charge.setBytes(0);
            budget.releaseBytes(pendingBytes);
            if (response.hasSeatMap()) {
              caller.chargeSeatMap(response.getSerializedSize());
            }
            try {
              if (!isCancelled()) {
                sendResponse(requestId, translateResponse(response));
              }
            } catch (RuntimeException | Error failure) {
              account.failConnection(failure);
            }
          }

          @Override
          public long getRemainingNanos() {
            return deadlineNanos.isPresent()
                ? deadlineNanos.getAsLong() - System.nanoTime()
                : Long.MAX_VALUE;
          }

          @Override
          public boolean isCancelled() {
            return account.isClosed() || sink.isClosed();
          }
        });
  }

  private static int estimateHeapBytes(Request request) {
    long sizeBytes = request.getSerializedSize();
    long objectBytes =
        sizeBytes > MAX_PLAIN_READ_BYTES || WriteIdentity.isWrite(request)
            ? ParsedSizeLimit.estimateBytes(request)
            : 0;
    // The text and the upstream encoding each take about the request's size.
    return Math.toIntExact(
        REQUEST_OVERHEAD_BYTES
            + Math.max(REQUEST_EXPANSION_FACTOR * sizeBytes, objectBytes + 2 * sizeBytes));
  }

  /** A large request delays all callers on the upstream connection. Probes are not forwarded. */
  private static Response.@Nullable Builder checkSize(Request request) {
    int sizeBytes = request.getSerializedSize();
    return sizeBytes <= MAX_READ_BYTES || WriteIdentity.isWrite(request) || request.hasGetStatus()
        ? null
        : Responses.createInvalid(
            Responses.TOO_LARGE,
            "a request other than a write must have at most %d bytes, but has %d"
                .formatted(MAX_READ_BYTES, sizeBytes));
  }

  @Override
  public void recordOverload() {
    overloadRecorder.run();
  }

  /** Returns the caller's form of the upstream client's final {@code response}. */
  private static Response translateResponse(Response response) {
    Response translated = translateFailure(response);
    return translated.hasLogPage() ? EncodedFields.encodePage(translated).build() : translated;
  }

  /** Replaces the failures that only the upstream client has, and removes its request id. */
  public static Response translateFailure(Response response) {
    // Such a refusal concerns the gateway, so its caller must try another.
    if (io.sunlog.client.transport.Responses.isCredentialRefusal(response)) {
      return Responses.createUnknown(
              Responses.NO_LEADER,
              "this gateway's credentials do not match the replicas': " + response.getMessage())
          .build();
    }
    Response.Builder translated = response.toBuilder().clearRequestId();
    if (response.getOutcome() == Outcome.OUTCOME_UNKNOWN
        && !UNKNOWN_REASONS.contains(response.getReason())) {
      translated.setReason(Responses.TIMEOUT);
    }
    return translated.build();
  }

  private void sendResponse(long requestId, Response response) {
    int sizeBytes = response.getSerializedSize();
    if (sizeBytes <= MAX_UNCONDITIONAL_RESPONSE_BYTES || account.hasCapacity(sizeBytes)) {
      sink.addResponse(requestId, response);
    } else {
      refuseForMemory(requestId);
    }
  }

  private void refuseForMemory(long requestId) {
    recordOverload();
    sink.addResponse(
        requestId,
        Responses.createUnknown(Responses.OVERLOADED, MemoryAccount.REFUSAL_MESSAGE).build());
  }
}
