package io.sunlog.server.grpc;

import io.grpc.Status;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.netty.util.AsciiString;
import io.sunlog.api.ClusterHeader;
import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Authenticator;
import io.sunlog.server.security.Caller;
import io.sunlog.server.service.ApiService;
import io.sunlog.server.service.CoalescedTask;
import io.sunlog.server.service.RequestExecutor;
import io.sunlog.server.translation.InvalidRequestException;
import io.sunlog.server.translation.Responses;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves the unary calls of one connection on its HTTP/2 streams, which grpc-java never sees.
 *
 * <p>A stub sends its calls in order however old they are, so a backlog in the socket would hold
 * only calls that expire before their answers. Reading therefore precedes execution: a call starts
 * only after the rest of the socket's input, which may cancel it, and in a backlog the newest call
 * starts first. See journal/single-requests.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the stream or the channel.
final class UnaryCalls extends ChannelInboundHandlerAdapter {
  /** After this time of execution, the event loop reads its sockets again. */
  private static final long MAX_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** The age of the oldest waiting call from which the newest starts first. */
  private static final long BACKLOG_AGE_NANOS = Duration.ofMillis(20).toNanos();

  /** Every request is answered within this time. */
  private static final long MAX_WAIT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int INITIAL_RESPONSE_CAPACITY = 256;
  private static final AsciiString CLUSTER_HEADER = AsciiString.cached(ClusterHeader.NAME);
  private static final byte[] EMPTY_PREFIX = new byte[CallInput.PREFIX_BYTES];

  private final ApiService service;
  private final ClientNetwork network;
  private final ClientConnection client;
  private final Authenticator authenticator;
  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext handlerContext;
  private final CancelledBacklog backlog;
  private final CoalescedTask flushTask;
  private final CoalescedTask sliceTask;
  private final ArrayDeque<UnaryCall> waitingCalls = new ArrayDeque<>(2);

  /** Only the event loop of {@code client} may call it. */
  UnaryCalls(
      ApiService service,
      ClientNetwork network,
      Authenticator authenticator,
      ClientConnection client,
      Http2ConnectionHandler handler) {
    this.service = service;
    this.network = network;
    this.authenticator = authenticator;
    this.client = client;
    this.handler = handler;
    handlerContext = client.getChannel().pipeline().context(handler);
    backlog = new CancelledBacklog(handler, client.getAccount());
    flushTask = new CoalescedTask(handlerContext.executor(), () -> handler.flush(handlerContext));
    sliceTask =
        new CoalescedTask(
            client.getThrottle().wrapExecutor(network.getCurrentAfterPollExecutor()),
            this::executeCalls);
  }

  CancelledBacklog getBacklog() {
    return backlog;
  }

  /** Returns the call on {@code stream}, or null if it has failed with a status. */
  @Nullable UnaryCall startCall(Http2Stream stream, UnaryMethod method, Http2Headers headers) {
    MemoryAccount account = client.getAccount();
    Caller caller;
    try {
      caller = authenticator.authenticateCaller(headers.get(HttpHeaderNames.AUTHORIZATION));
    } catch (InvalidRequestException refusal) {
      sendFailure(stream, Status.UNAUTHENTICATED.withDescription(refusal.getMessage()));
      return null;
    }
    network.getConnectionLimiter().recordCaller(client, caller);
    if (client.isExcess()) {
      String message = network.getConnectionLimiter().describeRefusal();
      sendFailure(stream, Status.UNAVAILABLE.withDescription(message));
      return null;
    }
    caller = caller.restrictToCluster(headers.get(CLUSTER_HEADER), service.getClusterId());
    boolean hasCapacity = account.hasCallCapacity();
    // A refusal is charged too, because it waits for the client's flow control window.
    UnaryCall call = new UnaryCall(this, stream, method, headers, caller, account);
    if (!hasCapacity) {
      call.refuseForMemory();
    }
    return call;
  }

  void enqueueCall(UnaryCall call) {
    waitingCalls.addLast(call);
    // Cancelled calls hold no charge, so they must not accumulate behind a live one.
    if (waitingCalls.size() > 2 * GrpcServer.MAX_CALLS_PER_CONNECTION) {
      waitingCalls.removeIf(UnaryCall::isClosed);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    executeCalls();
    context.fireChannelReadComplete();
  }

  private void executeCalls() {
    long startNanos = System.nanoTime();
    try {
      for (long nowNanos = startNanos; !waitingCalls.isEmpty(); nowNanos = System.nanoTime()) {
        UnaryCall oldest = waitingCalls.getFirst();
        long ageNanos = nowNanos - oldest.getArrivalNanos();
        if (oldest.isClosed()) {
          waitingCalls.removeFirst();
        } else if (nowNanos - startNanos > MAX_SLICE_NANOS) {
          sliceTask.scheduleTask();
          return;
        } else if (ageNanos < BACKLOG_AGE_NANOS || waitingCalls.size() == 1) {
          waitingCalls.removeFirst().executeRequest();
        } else if (ageNanos < MAX_WAIT_NANOS) {
          waitingCalls.removeLast().executeRequest();
        } else {
          waitingCalls.removeFirst().addResponse(0, recordRefusal("newer calls fill the server"));
        }
      }
    } catch (RuntimeException | Error failure) {
      client.getAccount().failConnection(failure);
    }
  }

  RequestExecutor createHandler(UnaryCall call) {
    return service.createHandler(call, client.getAccount());
  }

  /** Counts an overload, and returns its response. */
  Response recordRefusal(String message) {
    service.recordOverload();
    return Responses.createUnknown(Responses.OVERLOADED, message).build();
  }

  /** Returns the memory that the response holds until {@code stream} closes. */
  <T> int sendResponse(Http2Stream stream, T value, BiConsumer<T, ProtoOutput> encoder) {
    ProtoOutput output = new ProtoOutput(INITIAL_RESPONSE_CAPACITY);
    output.writeFields(EMPTY_PREFIX);
    client.getThrottle().runWork(() -> encoder.accept(value, output));
    ByteBuffer.wrap(output.getArray()).putInt(1, output.getSize() - EMPTY_PREFIX.length);
    stream.headersSent(false);
    handler
        .encoder()
        .flowController()
        .addFlowControlled(
            stream, new UnaryResponse(handler, stream, output.getArray(), output.getSize()));
    flushTask.scheduleTask();
    return output.getArray().length;
  }

  void sendFailure(Http2Stream stream, Status status) {
    ChannelHandlerContext context = handlerContext;
    Http2Headers headers = UnaryHeaders.encodeFailure(status);
    stream.headersSent(false);
    ChannelFuture written =
        handler
            .encoder()
            .frameWriter()
            .writeHeaders(context, stream.id(), headers, 0, true, context.newPromise());
    closeStream(handler, context, stream, written);
    flushTask.scheduleTask();
  }

  /** Records the last frame of {@code stream}, and stops any input (RFC 9113, section 8.1). */
  static void closeStream(
      Http2ConnectionHandler handler,
      ChannelHandlerContext context,
      Http2Stream stream,
      ChannelFuture written) {
    if (stream.state().remoteSideOpen()) {
      written.addListener(
          _ -> context.executor().execute(() -> stopInput(handler, context, stream)));
    }
    // A stream that closed during its own write would disturb the flow controller.
    written.addListener(_ -> handler.closeStreamLocal(stream, written));
  }

  /** Stops the input of {@code stream}, after the frames that gRPC has queued for it. */
  void stopInputLater(Http2Stream stream) {
    handlerContext.executor().execute(() -> stopInput(handler, handlerContext, stream));
  }

  private static void stopInput(
      Http2ConnectionHandler handler, ChannelHandlerContext context, Http2Stream stream) {
    if (stream.state() != Http2Stream.State.CLOSED) {
      handler.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
      context.flush();
    }
  }
}
