package io.sunlog.server.grpc;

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
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.InputThrottle;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Caller;
import io.sunlog.server.security.Role;
import io.sunlog.server.service.ApiService;
import io.sunlog.server.service.RequestExecutor;
import io.sunlog.server.service.ResponseSink;
import java.io.InputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Binds the streaming methods of the {@code Sunlog} service. {@link UnaryCalls} has the rest. */
final class SunlogService implements BindableService {
  private static final MethodDescriptor<Message, InputStream> STREAM_LOG =
      WireFormMethods.convertMethod(SunlogGrpc.getStreamLogMethod());
  private static final MethodDescriptor<Message, InputStream> STREAM_SEATS =
      WireFormMethods.convertMethod(SunlogGrpc.getStreamSeatsMethod());

  private final ApiService service;
  private final ClientNetwork network;
  private final Set<BatchStream> openStreams = ConcurrentHashMap.newKeySet();

  SunlogService(ApiService service, ClientNetwork network) {
    this.service = service;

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
                    getThrottle().wrapExecutor(network.getCurrentEventLoop()),
                    getThrottle().wrapExecutor(network.getCurrentInputExecutor()),
                    openStreams)));
    definition.addMethod(STREAM_LOG, ServerCalls.asyncServerStreamingCall(this::streamLog));
    definition.addMethod(STREAM_SEATS, ServerCalls.asyncServerStreamingCall(this::streamSeats));
    definition.addMethod(
        SunlogGrpc.getStreamBackupMethod(),
        ServerCalls.asyncServerStreamingCall(this::streamBackup));
    return definition.build();
  }

  /** Returns the generated descriptor, with the methods that use the wire form. */
  private static ServiceDescriptor createDescriptor() {
    ServiceDescriptor generated = SunlogGrpc.getServiceDescriptor();
    ServiceDescriptor.Builder descriptor =
        ServiceDescriptor.newBuilder(generated.getName())
            .setSchemaDescriptor(generated.getSchemaDescriptor());
    Map<MethodDescriptor<?, ?>, MethodDescriptor<?, ?>> replacements = new HashMap<>();
    replacements.put(SunlogGrpc.getExecuteMethod(), ExecuteMethod.DESCRIPTOR);
    replacements.put(SunlogGrpc.getStreamLogMethod(), STREAM_LOG);
    replacements.put(SunlogGrpc.getStreamSeatsMethod(), STREAM_SEATS);
    for (MethodDescriptor<?, ?> method : generated.getMethods()) {
      if (method.getType() != MethodDescriptor.MethodType.UNARY) {
        descriptor.addMethod(replacements.getOrDefault(method, method));
      }
    }
    return descriptor.build();
  }

  void drainStreams() {
    openStreams.forEach(BatchStream::startDrain);
  }

  private BatchStream.BatchExecutor createBatchExecutor(ResponseSink sink) {
    Caller caller = AuthenticationInterceptor.getCaller();
    RequestExecutor handler = service.createHandler(sink, getAccount());
    return batch -> handler.startBatch(caller, batch);
  }

  private static MemoryAccount getAccount() {
    return GuardedCall.getCurrentConnection().getAccount();
  }

  private static InputThrottle getThrottle() {
    return GuardedCall.getCurrentConnection().getThrottle();
  }

  private void streamLog(Message request, StreamObserver<InputStream> call) {
    service
        .getStreamHub()
        .streamLog(
            (ReadLogRequest) request, AuthenticationInterceptor.getCaller(), createOutput(call));
  }

  private void streamSeats(Message request, StreamObserver<InputStream> call) {
    service
        .getStreamHub()
        .streamSeats(
            (StreamSeatsRequest) request,
            AuthenticationInterceptor.getCaller(),
            createOutput(call));
  }

  private static StreamCall createOutput(StreamObserver<InputStream> call) {
    return new StreamCall((ServerCallStreamObserver<InputStream>) call, getAccount());
  }

  private void streamBackup(BackupRequest request, StreamObserver<Response> call) {
    Caller caller = AuthenticationInterceptor.getCaller();
    BackupCall receiver = new BackupCall((ServerCallStreamObserver<Response>) call, caller);
    Response.Builder refusal = caller.admitOperation(Role.ADMIN, "backup");
    if (refusal == null) {
      service.streamBackup(request, receiver);
    } else {
      receiver.sendResponse(refusal.build());
      receiver.endStream();
    }
  }
}
