package io.sunlog.server.grpc;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerCall;
import io.grpc.ServerTransportFilter;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Stream;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.ClientNetwork;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.security.Authenticator;
import io.sunlog.server.security.ClientSecurity;
import io.sunlog.server.service.ApiService;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Charges what gRPC buffers for one connection to its account. gRPC's own API shows neither an
 * incomplete message nor the unsent bytes, so this sees the HTTP/2 frames before gRPC does. It
 * passes those of unary calls to {@link UnaryCalls} instead.
 */
final class GrpcConnection extends Http2FrameListenerDecorator {
  private static final Attributes.Key<GrpcConnection> KEY = Attributes.Key.create("connection");

  private final ClientConnection client;
  private final Http2Connection streams;
  private final Http2Connection.PropertyKey inputKey;
  private final Http2Connection.PropertyKey unaryKey;
  private final UnaryCalls unaryCalls;
  private final IncompleteCalls incompleteCalls;
  private final CancelledBacklog backlog;

  /** The input of the call that is starting. The server's direct executor starts it at once. */
  private @Nullable CallInput startingInput;

  private GrpcConnection(
      ClientConnection client, Http2ConnectionHandler handler, UnaryCalls unaryCalls) {
    super(handler.decoder().frameListener());
    this.client = client;
    streams = handler.connection();
    this.unaryCalls = unaryCalls;
    backlog = unaryCalls.getBacklog();
    inputKey = streams.newKey();
    unaryKey = streams.newKey();
    incompleteCalls = new IncompleteCalls(this::failCall, client.getAccount()::getTimeNanos);
    streams.addListener(
        new Http2ConnectionAdapter() {
          @Override
          public void onStreamClosed(Http2Stream stream) {
            incompleteCalls.updateStream(stream, false);
            CallInput input = stream.getProperty(inputKey);
            if (input != null) {
              input.releaseMemory();
              backlog.addStreamingCalls(-1);
            }
            UnaryCall call = stream.getProperty(unaryKey);
            if (call != null) {
              call.releaseMemory();
            }
          }
        });
    handler.decoder().frameListener(this);
    client.meterDecoder(handler);
    Channel channel = client.getChannel();
    String handlerName = channel.pipeline().context(handler).name();
    channel
        .pipeline()
        .addBefore(handlerName, null, new FlushFilter())
        .addBefore(handlerName, null, backlog);
    channel.config().setAllocator(new FrameAllocator(channel.alloc()));
    channel
        .pipeline()
        .addLast(
            new OutputMeter(client.getAccount().createTransferCharge()),
            unaryCalls,
            incompleteCalls);
  }

  /** Returns the filter that attaches an instance to each connection, before its first call. */
  static ServerTransportFilter createFilter(
      ApiService service, ClientNetwork network, ClientSecurity security) {
    return new ServerTransportFilter() {
      @Override
      public Attributes transportReady(Attributes attributes) {
        ClientConnection client =
            network
                .getConnectionLimiter()
                .findConnection(
                    attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
                    attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
        if (client == null) {
          return attributes;
        }
        var handler = client.getChannel().pipeline().get(Http2ConnectionHandler.class);
        var unaryCalls =
            new UnaryCalls(service, network, new Authenticator(security), client, handler);
        return attributes.toBuilder()
            .set(KEY, new GrpcConnection(client, handler, unaryCalls))
            .build();
      }
    };
  }

  /** Returns the connection of {@code call}, or null if it closed before its first frame. */
  static @Nullable GrpcConnection findConnection(ServerCall<?, ?> call) {
    return call.getAttributes().get(KEY);
  }

  ClientConnection getClient() {
    return client;
  }

  CallInput getStartingInput() {
    return Objects.requireNonNull(startingInput, "a call starts outside its HEADERS frame");
  }

  @Override
  public void onHeadersRead(
      ChannelHandlerContext context,
      int streamId,
      Http2Headers headers,
      int streamDependency,
      short weight,
      boolean exclusive,
      int padding,
      boolean endOfStream)
      throws Http2Exception {
    backlog.recordFrameEnd();
    if (!client.admitRequest()) {
      return;
    }
    Http2Stream stream = streams.stream(streamId);
    if (stream.getProperty(inputKey) == null && readUnaryHeaders(stream, headers, endOfStream)) {
      return;
    }
    if (stream.getProperty(inputKey) == null) {
      startingInput =
          new CallInput(
              client.getAccount(),
              headers,
              () -> streams.local().flowController().unconsumedBytes(stream));
      stream.setProperty(inputKey, startingInput);
      backlog.addStreamingCalls(1);
      backlog.recordStart(streamId);
    }
    try {
      super.onHeadersRead(
          context, streamId, headers, streamDependency, weight, exclusive, padding, endOfStream);
    } finally {
      startingInput = null;
    }
    incompleteCalls.updateStream(stream, stream.<CallInput>getProperty(inputKey).awaitsRequest());
  }

  /** Returns false if {@code headers} start another kind of call. */
  private boolean readUnaryHeaders(Http2Stream stream, Http2Headers headers, boolean endOfStream) {
    UnaryCall call = stream.getProperty(unaryKey);
    // A stream that was refused has sent its headers.
    if (call == null && !stream.isHeadersSent()) {
      UnaryMethod method = UnaryMethod.findMethod(headers);
      if (method == null) {
        return false;
      }
      call = unaryCalls.startCall(stream, method, headers);
    }
    if (call != null) {
      stream.setProperty(unaryKey, call);
      call.readFrame(Unpooled.EMPTY_BUFFER, endOfStream);
      incompleteCalls.updateStream(stream, call.awaitsRequest());
    }
    return true;
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
      throws Http2Exception {
    backlog.recordFrameEnd();
    int frameBytes = data.readableBytes() + padding;
    Http2Stream stream = streams.stream(streamId);
    UnaryCall call = stream.getProperty(unaryKey);
    if (call != null) {
      call.readFrame(data, endOfStream);
      incompleteCalls.updateStream(stream, call.awaitsRequest());
    }
    CallInput input = stream.getProperty(inputKey);
    if (input == null || !input.admitFrame(data)) {
      return frameBytes;
    }
    try {
      // A slice of one byte would retain the socket's whole buffer.
      ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(data));
      return super.onDataRead(context, streamId, copy, padding, endOfStream);
    } finally {
      input.updateCharge();
      incompleteCalls.updateStream(stream, input.awaitsRequest());
    }
  }

  @Override
  public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
      throws Http2Exception {
    backlog.recordFrameEnd();
    UnaryCall call = streams.stream(streamId).getProperty(unaryKey);
    if (call != null && call.awaitsStart()) {
      backlog.recordCancellation();
    }
    super.onRstStreamRead(context, streamId, errorCode);
  }

  private void failCall(Http2Stream stream, Status status) {
    UnaryCall call = stream.getProperty(unaryKey);
    if (call != null) {
      call.failCall(status);
    } else {
      stream.<CallInput>getProperty(inputKey).failCall(status);
      unaryCalls.stopInputLater(stream);
    }
  }

  /**
   * Drops a flush without output. Netty makes one after each read, and it enters the TLS engine.
   */
  private static final class FlushFilter extends ChannelOutboundHandlerAdapter {
    private boolean hasOutput = true;

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      hasOutput = true;
      var _ = context.write(message, promise);
    }

    @Override
    public void flush(ChannelHandlerContext context) {
      if (hasOutput) {
        hasOutput = false;
        context.flush();
      }
    }
  }

  /** Charges the frames of messages, which wait for the client's flow control window. */
  private static final class OutputMeter extends ChannelOutboundHandlerAdapter {
    private final MemoryAccount.Charge unsentFrames;

    OutputMeter(MemoryAccount.Charge unsentFrames) {
      this.unsentFrames = unsentFrames;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof ByteBufHolder frame) {
        int sizeBytes = frame.content().capacity() + ClientConnection.BUFFER_OVERHEAD_BYTES;
        unsentFrames.addBytes(sizeBytes);
        var _ = promise.addListener(_ -> unsentFrames.addBytes(-sizeBytes));
      }
      var _ = context.write(message, promise);
    }
  }
}
