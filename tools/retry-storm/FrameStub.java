import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.client.Endpoint;
import java.time.Duration;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Sends the frames of a plain gRPC stub at a small part of its cost, so that one process can
 * overload a server: calls wait in order for one of 4,096 streams, and are reset at their deadline.
 * After a GOAWAY frame, the calls that the server has not started move to the next connection.
 */
final class FrameStub extends ByteToMessageDecoder {
  private record Call(long deadlineNanos, Consumer<Boolean> callback, ByteBuf response) {}

  private static final int MAX_STREAM_COUNT = 4096;

  private final Deque<Call> waitingCalls;
  private final LinkedHashMap<Integer, Call> callsByStream = new LinkedHashMap<>();
  private final DefaultHttp2HeadersEncoder headersEncoder = new DefaultHttp2HeadersEncoder();
  private final Http2Headers headers;
  private final Duration timeout;
  private final byte[] message;
  private final Channel channel;
  private final Future<?> timer;
  private volatile boolean goAwayReceived;
  private int streamId = -1;

  /** {@code previous} is null for a stub's first connection. */
  FrameStub(String address, Duration timeout, byte[] message, FrameStub previous) {
    waitingCalls = previous == null ? new ConcurrentLinkedDeque<>() : previous.waitingCalls;
    this.timeout = timeout;
    this.message = message;
    headers =
        new DefaultHttp2Headers()
            .method("POST")
            .scheme("http")
            .authority(address)
            .path("/sunlog.v1.Sunlog/GetSeat")
            .add("content-type", "application/grpc")
            .add("te", "trailers")
            .add("grpc-timeout", timeout.toMillis() + "m");
    Endpoint endpoint = Endpoint.parseAddress(address);
    EventLoop loop =
        previous == null
            ? new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory()).next()
            : previous.channel.eventLoop();
    var bootstrap = new Bootstrap().group(loop).channel(EpollSocketChannel.class).handler(this);
    channel = bootstrap.connect(endpoint.host(), endpoint.port()).syncUninterruptibly().channel();
    timer = loop.scheduleWithFixedDelay(this::sendFrames, 1, 1, TimeUnit.MILLISECONDS);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    ByteBuf output = context.alloc().ioBuffer().writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    writeHeader(output, 0, Http2FrameTypes.SETTINGS, new Http2Flags(), 0);
    writeHeader(output, 4, Http2FrameTypes.WINDOW_UPDATE, new Http2Flags(), 0).writeInt(1 << 30);
    context.writeAndFlush(output);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  boolean isOpen() {
    return channel.isOpen() && !goAwayReceived;
  }

  void sendRead(long number, Consumer<Boolean> callback) {
    waitingCalls.add(new Call(System.nanoTime() + timeout.toNanos(), callback, Unpooled.buffer(0)));
  }

  private void sendFrames() {
    long nowNanos = System.nanoTime();
    ByteBuf output = channel.alloc().ioBuffer();
    while (!callsByStream.isEmpty()
        && nowNanos - callsByStream.firstEntry().getValue().deadlineNanos() >= 0) {
      var expired = callsByStream.pollFirstEntry();
      writeHeader(output, 4, Http2FrameTypes.RST_STREAM, new Http2Flags(), expired.getKey())
          .writeInt((int) Http2Error.CANCEL.code());
      expired.getValue().callback().accept(false);
    }
    for (Call call = waitingCalls.peek(); call != null && isOpen(); call = waitingCalls.peek()) {
      if (nowNanos - call.deadlineNanos() >= 0) {
        waitingCalls.remove().callback().accept(false);
      } else if (callsByStream.size() < MAX_STREAM_COUNT && channel.isWritable()) {
        startCall(waitingCalls.remove(), output);
      } else {
        break;
      }
    }
    channel.writeAndFlush(output);
    if (!isOpen() && callsByStream.isEmpty()) {
      timer.cancel(false);
      channel.close();
    }
  }

  private void startCall(Call call, ByteBuf output) {
    streamId += 2;
    callsByStream.put(streamId, call);
    int offset = output.writerIndex();
    writeHeader(output, 0, Http2FrameTypes.HEADERS, new Http2Flags().endOfHeaders(true), streamId);
    try {
      headersEncoder.encodeHeaders(streamId, headers, output);
    } catch (Exception e) {
      throw new IllegalStateException(e);
    }
    output.setMedium(offset, output.writerIndex() - offset - Http2CodecUtil.FRAME_HEADER_LENGTH);
    Http2Flags last = new Http2Flags().endOfStream(true);
    writeHeader(output, 5 + message.length, Http2FrameTypes.DATA, last, streamId);
    output.writeByte(0).writeInt(message.length).writeBytes(message);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> ignored)
      throws Exception {
    int headerBytes = Http2CodecUtil.FRAME_HEADER_LENGTH;
    while (input.isReadable(headerBytes)
        && input.isReadable(headerBytes + input.getMedium(input.readerIndex()))) {
      int length = input.readMedium();
      byte type = input.readByte();
      Http2Flags flags = new Http2Flags(input.readByte());
      int id = input.readInt();
      ByteBuf payload = input.readSlice(length);
      Call call = callsByStream.get(id);
      if (call != null && type == Http2FrameTypes.DATA) {
        call.response().writeBytes(payload);
      } else if (call != null && (type == Http2FrameTypes.RST_STREAM || flags.endOfStream())) {
        ByteBuf response = callsByStream.remove(id).response();
        call.callback()
            .accept(
                response.isReadable(5)
                    && Response.parseFrom(response.skipBytes(5).nioBuffer()).getOutcome()
                        != Outcome.OUTCOME_UNKNOWN);
      } else if (type == Http2FrameTypes.GO_AWAY) {
        int lastStreamId = payload.readInt();
        while (!callsByStream.isEmpty() && callsByStream.lastEntry().getKey() > lastStreamId) {
          waitingCalls.addFirst(callsByStream.pollLastEntry().getValue());
        }
        goAwayReceived = true;
      } else if (type == Http2FrameTypes.SETTINGS && !flags.ack()) {
        context.writeAndFlush(writeHeader(context.alloc().ioBuffer(), 0, type, flags.ack(true), 0));
      }
    }
  }

  private static ByteBuf writeHeader(
      ByteBuf output, int length, byte type, Http2Flags flags, int streamId) {
    Http2CodecUtil.writeFrameHeader(output, length, type, flags, streamId);
    return output;
  }
}
