package io.sunlog.server.service;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.ForwardingCallback;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.translation.EncodedFields;
import io.sunlog.server.translation.Responses;
import java.util.Iterator;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;

/** Authorizes the requests of one connection or call, and forwards them unchanged. */
public final class RequestForwarder implements RequestExecutor {
  private static final int REQUEST_OVERHEAD_BYTES = 512;

  /** A parsed request and its upstream encoding take about this many times its size. */
  private static final long REQUEST_EXPANSION_FACTOR = 4;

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

  /** {@code upstream} passes one response to its callback, on the event loop of {@code sink}. */
  public RequestForwarder(
      BiConsumer<Request, ForwardingCallback> upstream,
      Runnable overloadRecorder,
      ResponseSink sink,
      MemoryAccount account) {
    this.upstream = upstream;
    this.overloadRecorder = overloadRecorder;
    this.sink = sink;
    this.account = account;
  }

  @Override
  public BooleanSupplier startBatch(Caller caller, EncodedRequests batch) {
    OptionalLong deadlineNanos = batch.computeDeadlineNanos();
    Iterator<EncodedRequests.Slice> slices = batch.getSlices().iterator();
    return () -> {
      if (!slices.hasNext()) {
        return false;
      }
      EncodedRequests.Slice slice = slices.next();
      if (batch.isTooLargeToParse(slice)) {
        sink.addResponse(slice.requestId(), ParsedSizeLimit.createRefusal().build());
      } else {
        // The upstream connection has its own request ids.
        Request request = batch.parseRequest(slice).toBuilder().clearRequestId().build();
        forwardRequest(caller, request, slice.requestId(), deadlineNanos);
      }
      return true;
    };
  }

  @Override
  public void executeRequest(Caller caller, Request request, long requestId) {
    forwardRequest(caller, request, requestId, sink.getDeadlineNanos());
  }

  private void forwardRequest(
      Caller caller, Request request, long requestId, OptionalLong deadlineNanos) {
    Response.Builder refusal = caller.admitRequest(request);
    if (refusal != null) {
      sink.addResponse(requestId, refusal.build());
      return;
    }
    MemoryAccount.Charge charge = account.createProcessingCharge();
    if (!charge.trySetBytes(
        REQUEST_OVERHEAD_BYTES + REQUEST_EXPANSION_FACTOR * request.getSerializedSize())) {
      refuseForMemory(requestId);
      return;
    }
    upstream.accept(
        request,
        new ForwardingCallback() {
          @Override
          public void onResponse(Request forwarded, Response response) {
            charge.setBytes(0);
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
    if (response.getReason().equals(Responses.UNAUTHENTICATED)) {
      return Responses.createUnknown(
              Responses.NO_LEADER,
              "the replicas refuse this gateway's credentials: " + response.getMessage())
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
