package io.sunlog.client.transport;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.netty.channel.EventLoop;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.security.Credentials;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One HTTP/2 connection with a unary gRPC call for each request. */
public final class UnaryConnection implements Connection {
  private record Operation(FieldDescriptor field, MethodDescriptor<Object, Response> method) {}

  private static final Map<OperationCase, Operation> OPERATIONS = indexOperations();

  /**
   * A replica's limit. gRPC would buffer further calls without bound, and send them however late.
   */
  private static final int MAX_CONCURRENT_CALLS = 4096;

  private final Listener listener;
  private final EventLoop loop;
  private final ManagedChannel channel;
  private final UnsentRequests unsentRequests;
  private int activeCallCount;

  /** Connects to {@code host:port}, with I/O on {@code ioLoop} and events on {@code loop}. */
  public UnaryConnection(
      String host,
      int port,
      @Nullable Credentials credentials,
      EventLoop ioLoop,
      EventLoop loop,
      Listener listener) {
    this.listener = listener;
    this.loop = loop;
    unsentRequests = new UnsentRequests(listener);
    channel =
        Sockets.createGrpcChannel(
            host,
            port,
            credentials,
            listener::getClusterHeader,
            ioLoop,
            loop,
            this::reportSocketBytes);
  }

  /** Runs on the I/O thread. */
  private void reportSocketBytes() {
    if (!loop.isShuttingDown()) {
      loop.execute(listener::onSocketBytes);
    }
  }

  @SuppressWarnings("unchecked") // The method takes the field's message type and returns Response.
  private static Map<OperationCase, Operation> indexOperations() {
    Map<OperationCase, Operation> operations = new EnumMap<>(OperationCase.class);
    for (FieldDescriptor field : Request.getDescriptor().getOneofs().get(0).getFields()) {
      for (MethodDescriptor<?, ?> method : SunlogGrpc.getServiceDescriptor().getMethods()) {
        if (field.getMessageType().getName().equals(method.getBareMethodName() + "Request")) {
          operations.put(
              OperationCase.forNumber(field.getNumber()),
              new Operation(field, (MethodDescriptor<Object, Response>) method));
        }
      }
    }
    return operations;
  }

  @Override
  public void sendRequest(long requestId, Request request) {
    unsentRequests.addRequest(requestId, request);
  }

  @Override
  public long getSendDelayNanos(long nowNanos) {
    return unsentRequests.getDelayNanos(nowNanos);
  }

  private void startCall(long requestId, Request request) {
    activeCallCount++;
    Operation operation = Objects.requireNonNull(OPERATIONS.get(request.getOperationCase()));
    int timeoutMillis = listener.getTimeoutMillis(requestId);
    CallListener callListener = new CallListener(requestId, timeoutMillis > 0);
    CallOptions options = Sockets.observeInboundBytes(callListener::reportBytes);
    ClientCall<Object, Response> call =
        channel.newCall(
            operation.method(),
            timeoutMillis == 0
                ? options
                : options.withDeadlineAfter(timeoutMillis, TimeUnit.MILLISECONDS));
    call.start(callListener, new Metadata());
    call.request(1);
    call.sendMessage(listener.addClockFields(request).getField(operation.field()));
    call.halfClose();
  }

  @Override
  public void flushRequests() {
    // gRPC coalesces the writes of concurrent calls.
    for (var next = unsentRequests.peekRequest();
        next != null;
        next = unsentRequests.peekRequest()) {
      // The last call is reserved for a liveness probe.
      if (activeCallCount >= MAX_CONCURRENT_CALLS - (next.request().hasGetStatus() ? 0 : 1)) {
        return;
      }
      unsentRequests.removeRequest();
      startCall(next.requestId(), next.request());
    }
  }

  @Override
  public void close() {
    unsentRequests.clearRequests();
    channel.shutdownNow();
  }

  private final class CallListener extends ClientCall.Listener<Response> {
    private final long requestId;
    private final boolean hasDeadline;
    private @Nullable Response response;
    private boolean hasReadBytes;

    /** The dispatcher reports the timeout of a call that {@code hasDeadline}. */
    CallListener(long requestId, boolean hasDeadline) {
      this.hasDeadline = hasDeadline;
      this.requestId = requestId;
    }

    /** Runs on the I/O thread. Most responses have one part, which needs no report. */
    void reportBytes() {
      if (hasReadBytes && !loop.isShuttingDown()) {
        loop.execute(
            () -> {
              if (response == null) {
                listener.onResponseBytes(requestId);
              }
            });
      }
      hasReadBytes = true;
    }

    @Override
    public void onMessage(Response message) {
      response = message;
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      activeCallCount--;
      Response refusal = Sockets.findRefusal(status);
      if (response != null) {
        listener.onResponse(requestId, response);
      } else if (refusal != null) {
        listener.onRefusal(refusal);
      } else if (status.getCode() == Status.Code.UNAVAILABLE) {
        listener.onFailure(Sockets.describeStatus(status));
      } else if (status.getCode() != Status.Code.DEADLINE_EXCEEDED || !hasDeadline) {
        listener.onResponse(requestId, Responses.createUnreachable(Sockets.describeStatus(status)));
      }
      flushRequests();
    }
  }
}
