package io.sunlog.server.grpc;

import com.google.protobuf.Descriptors.Descriptor;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.KnownLength;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.service.ParsedSizeLimit;
import io.sunlog.server.translation.Responses;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.RejectedExecutionException;

/**
 * A call that admits each message before it is parsed. Any thread may close it while its handler
 * runs: the handler then sees a cancelled call, and its further output is dropped.
 */
final class GuardedCall extends SimpleForwardingServerCall<InputStream, InputStream> {
  /** For the health service, which needs no token, and for reflection. Both take only names. */
  private static final int MAX_AUXILIARY_MESSAGE_BYTES = 1024;

  /** The call's own charge covers a smaller response until gRPC writes it to the channel. */
  private static final int MIN_CHARGED_RESPONSE_BYTES = 1024;

  private static final Context.Key<GuardedCall> CURRENT_CALL = Context.key("call");

  private final ClientConnection connection;
  private final CallInput input;
  private final Runnable overloadRecorder;
  private volatile boolean closed;
  private boolean inputEnded;

  /** It must be the outermost interceptor, and every service must use {@link InputStream}s. */
  record Interceptor(Runnable overloadRecorder) implements ServerInterceptor {
    @Override
    @SuppressWarnings("unchecked") // See GrpcServer.addService.
    public <Q, R> ServerCall.Listener<Q> interceptCall(
        ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
      GrpcConnection connection = GrpcConnection.findConnection(call);
      if (connection == null) {
        call.close(Status.UNAVAILABLE.withDescription("the connection has closed"), new Metadata());
        return new ServerCall.Listener<>() {};
      }
      return (ServerCall.Listener<Q>)
          new GuardedCall((ServerCall<InputStream, InputStream>) call, connection, overloadRecorder)
              .startCall(headers, (ServerCallHandler<InputStream, InputStream>) next);
    }
  }

  private GuardedCall(
      ServerCall<InputStream, InputStream> call,
      GrpcConnection transport,
      Runnable overloadRecorder) {
    super(call);
    this.overloadRecorder = overloadRecorder;
    connection = transport.getClient();
    input = transport.getStartingInput();
  }

  /** Returns the connection of the call whose interceptor or handler is running. */
  static ClientConnection getCurrentConnection() {
    return Objects.requireNonNull(CURRENT_CALL.get(), "no call is running").connection;
  }

  boolean acceptsMessages() {
    return !closed && !inputEnded && !connection.getAccount().isClosed();
  }

  boolean hasSingleRequest() {
    return getMethodDescriptor().getType().clientSendsOneMessage();
  }

  /** Ends the call and returns false if its service takes no message of {@code sizeBytes}. */
  boolean admitMessageSize(long sizeBytes) {
    boolean admitted = sizeBytes <= getMaxMessageBytes();
    if (!admitted) {
      close(createSizeFailure(getMaxMessageBytes(), sizeBytes), new Metadata());
    }
    return admitted;
  }

  static Status createSizeFailure(int maxBytes, long sizeBytes) {
    return Status.RESOURCE_EXHAUSTED.withDescription(
        "a message must have at most %d bytes, but has at least %d".formatted(maxBytes, sizeBytes));
  }

  void refuseForMemory() {
    overloadRecorder.run();
    refuseCall(Responses.createUnknown(Responses.OVERLOADED, MemoryAccount.REFUSAL_MESSAGE));
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!closed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public synchronized void sendMessage(InputStream message) {
    if (closed || connection.getAccount().isClosed()) {
      return;
    }
    try {
      int sizeBytes = message.available();
      super.sendMessage(message);
      if (sizeBytes >= MIN_CHARGED_RESPONSE_BYTES) {
        chargeUntilWritten(sizeBytes);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    try {
      if (!closed) {
        closed = true;
        super.close(status, trailers);
      }
    } catch (RejectedExecutionException stopped) {
      // The server is stopping and has closed the connection.
    }
  }

  @Override
  public boolean isCancelled() {
    return closed || connection.getAccount().isClosed() || super.isCancelled();
  }

  /** gRPC queues frames until a later task of the event loop writes them to the channel. */
  private void chargeUntilWritten(int sizeBytes) {
    MemoryAccount.Charge charge = connection.getAccount().createProcessingCharge();
    charge.setBytes(sizeBytes);
    connection.getChannel().eventLoop().execute(() -> charge.setBytes(0));
  }

  private Listener<InputStream> startCall(
      Metadata headers, ServerCallHandler<InputStream, InputStream> next) {
    if (!connection.getAccount().hasCallCapacity()) {
      refuseForMemory();
      return new Listener<>() {};
    }
    input.setCall(this);
    Context context = Context.current().withValue(CURRENT_CALL, this);
    return new SimpleForwardingServerCallListener<>(
        Contexts.interceptCall(context, this, headers, next)) {
      @Override
      public void onMessage(InputStream message) {
        input.finishMessage();
        if (acceptsMessages()) {
          deliverMessage(message, delegate());
        }
        // gRPC would retain the parsed request until the client half-closes.
        if (hasSingleRequest()) {
          onHalfClose();
        }
      }

      @Override
      public void onHalfClose() {
        if (acceptsMessages()) {
          inputEnded = true;
          super.onHalfClose();
        }
      }
    };
  }

  private void deliverMessage(InputStream message, Listener<InputStream> listener) {
    try {
      // The requests of a batch are checked one by one. A compressed message has no known length.
      if ((isApiCall() && !hasSingleRequest())
          || (message instanceof KnownLength
              && message.available() <= MAX_AUXILIARY_MESSAGE_BYTES)) {
        listener.onMessage(message);
        return;
      }
      byte[] bytes = message.readNBytes(getMaxMessageBytes() + 1);
      if (!admitMessageSize(bytes.length)) {
        return;
      }
      if (ParsedSizeLimit.isExceeded(getRequestType(), bytes, 0, bytes.length)) {
        refuseCall(ParsedSizeLimit.createRefusal());
      } else {
        listener.onMessage(new ByteArrayInputStream(bytes));
      }
    } catch (IOException e) {
      throw ExecuteMethod.createParseFailure(e);
    }
  }

  private void refuseCall(Response.Builder refusal) {
    if (isApiCall() && hasSingleRequest()) {
      sendHeaders(new Metadata());
      sendMessage(new ByteArrayInputStream(refusal.build().toByteArray()));
      close(Status.OK, new Metadata());
    } else {
      close(Status.UNAVAILABLE.withDescription(refusal.getMessage()), new Metadata());
    }
  }

  private Descriptor getRequestType() {
    Object schema = Objects.requireNonNull(getMethodDescriptor().getSchemaDescriptor());
    return ((ProtoMethodDescriptorSupplier) schema).getMethodDescriptor().getInputType();
  }

  private int getMaxMessageBytes() {
    return isApiCall() ? GrpcServer.MAX_MESSAGE_BYTES : MAX_AUXILIARY_MESSAGE_BYTES;
  }

  private boolean isApiCall() {
    return SunlogGrpc.SERVICE_NAME.equals(getMethodDescriptor().getServiceName());
  }
}
