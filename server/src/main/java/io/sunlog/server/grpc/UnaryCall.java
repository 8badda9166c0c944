package io.sunlog.server.grpc;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.service.ResponseSink;
import io.sunlog.server.translation.ProtoOutput;
import java.io.InputStream;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Ends a unary call with its response. */
final class UnaryCall implements ResponseSink {
  /** Maps each generated unary method to one that sends a response in its wire form. */
  static final Map<MethodDescriptor<?, ?>, MethodDescriptor<Message, InputStream>> METHODS =
      SunlogGrpc.getServiceDescriptor().getMethods().stream()
          .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
          .collect(Collectors.toUnmodifiableMap(method -> method, UnaryCall::convertMethod));

  private static final MethodDescriptor.Marshaller<Response> RESPONSE_MARSHALLER =
      ProtoUtils.marshaller(Response.getDefaultInstance());

  private static final int INITIAL_RESPONSE_CAPACITY = 256;

  private static final class IdentityMarshaller
      implements MethodDescriptor.Marshaller<InputStream> {
    @Override
    public InputStream stream(InputStream message) {
      return message;
    }

    @Override
    public InputStream parse(InputStream message) {
      return message;
    }
  }

  /** Null once cancelled, since the pending request would retain memory that is not charged. */
  private volatile @Nullable StreamObserver<InputStream> call;

  UnaryCall(ServerCallStreamObserver<InputStream> call) {
    this.call = call;
    call.setOnCancelHandler(() -> this.call = null);
  }

  @Override
  public boolean isClosed() {
    return call == null;
  }

  @Override
  public <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder) {
    ProtoOutput output = new ProtoOutput(INITIAL_RESPONSE_CAPACITY);
    encoder.accept(value, output);
    sendMessage(new EncodedMessage(output));
  }

  /** Unlike the default, it copies a feed page only once. */
  @Override
  public void addResponse(long requestId, Response response) {
    sendMessage(RESPONSE_MARSHALLER.stream(response));
  }

  private void sendMessage(InputStream message) {
    StreamObserver<InputStream> openCall = call;
    if (openCall != null) {
      openCall.onNext(message);
      openCall.onCompleted();
    }
  }

  @SuppressWarnings("unchecked") // Every request is a Message.
  static MethodDescriptor<Message, InputStream> convertMethod(MethodDescriptor<?, ?> method) {
    var requestMarshaller = (MethodDescriptor.Marshaller<Message>) method.getRequestMarshaller();
    return method.toBuilder(requestMarshaller, new IdentityMarshaller()).build();
  }
}
