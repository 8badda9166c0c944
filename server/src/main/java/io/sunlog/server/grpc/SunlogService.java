package io.sunlog.server.grpc;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServiceDescriptor;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.Role;
import io.sunlog.server.service.FeedService;
import io.sunlog.server.service.RequestHandler;
import io.sunlog.server.service.RequestService;
import io.sunlog.server.service.ResponseSink;
import java.io.InputStream;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Binds the {@code Sunlog} service. Each unary method runs as the matching {@link Request}. */
final class SunlogService implements BindableService {
  private final RequestService service;
  private final FeedService feed;
  private final ClientNetwork network;
  private final Set<BatchStream> openStreams = ConcurrentHashMap.newKeySet();

  SunlogService(RequestService service, FeedService feed, ClientNetwork network) {
    this.service = service;
    this.feed = feed;
    this.network = network;
  }

  @Override
  public ServerServiceDefinition bindService() {
    ServerServiceDefinition.Builder definition =
        ServerServiceDefinition.builder(createDescriptor());
    definition.addMethod(
        ExecuteMethod.DESCRIPTOR,
        ServerCalls.asyncBidiStreamingCall(
            call ->
                new BatchStream(
                    this::createBatchExecutor,
                    (ServerCallStreamObserver<EncodedBatch>) call,
                    getAccount(),
                    network.getCurrentEventLoop(),
                    network.getCurrentInputExecutor(),
                    openStreams)));
    definition.addMethod(
        SunlogGrpc.getStreamLogMethod(), ServerCalls.asyncServerStreamingCall(this::streamLog));
    definition.addMethod(
        SunlogGrpc.getStreamBackupMethod(),
        ServerCalls.asyncServerStreamingCall(this::streamBackup));
    UnaryCall.METHODS.values().forEach(method -> bindUnaryMethod(definition, method));
    return definition.build();
  }

  /** Returns the generated descriptor, with {@link ExecuteMethod} and {@link UnaryCall#METHODS}. */
  private static ServiceDescriptor createDescriptor() {
    ServiceDescriptor generated = SunlogGrpc.getServiceDescriptor();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(generated.getName())
            .setSchemaDescriptor(generated.getSchemaDescriptor());
    for (MethodDescriptor<?, ?> method : generated.getMethods()) {
      descriptor.addMethod(
          method.equals(SunlogGrpc.getExecuteMethod())
              ? ExecuteMethod.DESCRIPTOR
              : Objects.requireNonNullElse(UnaryCall.METHODS.get(method), method));
    }
    return descriptor.build();
  }

  void drainStreams() {
    openStreams.forEach(BatchStream::startDrain);
  }

  private BatchStream.BatchExecutor createBatchExecutor(ResponseSink sink) {
    Caller caller = AuthenticationInterceptor.getCaller();
    RequestHandler handler = service.createHandler(sink, getAccount());
    return batch -> handler.startBatch(caller, batch);
  }

  private static MemoryAccount getAccount() {
    return GuardedCall.getCurrentConnection().getAccount();
  }

  private void streamLog(ReadLogRequest request, StreamObserver<Response> call) {
    startStream(
        call,
        AuthenticationInterceptor.getCaller().admitOperation(Request.OperationCase.READ_LOG),
        subscriber -> feed.streamPages(request, subscriber, getAccount()));
  }

  private void streamBackup(BackupRequest request, StreamObserver<Response> call) {
    startStream(
        call,
        AuthenticationInterceptor.getCaller().admitOperation(Role.ADMIN, "backup"),
        subscriber -> service.getBackupService().streamBackup(request, subscriber));
  }

  private static void startStream(
      StreamObserver<Response> call,
      Response.@Nullable Builder refusal,
      Consumer<FeedSubscriber> source) {
    FeedSubscriber subscriber =
        new FeedSubscriber(
            (ServerCallStreamObserver<Response>) call, AuthenticationInterceptor.getCaller());
    if (refusal == null) {
      source.accept(subscriber);
    } else {
      subscriber.sendResponse(refusal.build());
      subscriber.endStream();
    }
  }

  private void bindUnaryMethod(
      ServerServiceDefinition.Builder definition, MethodDescriptor<Message, InputStream> method) {
    String requestType = method.getBareMethodName() + "Request";
    FieldDescriptor operation =
        Request.getDescriptor().getFields().stream()
            .filter(
                field ->
                    field.getContainingOneof() != null
                        && field.getMessageType().getName().equals(requestType))
            .findFirst()
            .orElseThrow(
                () -> new IllegalStateException("Request has no operation of type " + requestType));
    definition.addMethod(
        method,
        ServerCalls.asyncUnaryCall(
            (message, call) ->
                executeUnaryCall(Request.newBuilder().setField(operation, message).build(), call)));
  }

  private void executeUnaryCall(Request request, StreamObserver<InputStream> call) {
    service
        .createHandler(new UnaryCall((ServerCallStreamObserver<InputStream>) call), getAccount())
        .executeRequest(AuthenticationInterceptor.getCaller(), request, 0);
  }
}
