package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.ReferenceCountUtil;
import io.sunlog.api.v1.Response;
import io.sunlog.server.network.ClientConnection;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.stream.StreamMessage;
import io.sunlog.server.stream.StreamOutput;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The response of a seat stream, as server-sent events. With its first message it takes over the
 * connection. A failure before that is an ordinary response.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
final class EventStream extends ChannelInboundHandlerAdapter implements StreamOutput {
  /** The kernel would buffer megabytes of outdated changes for each slow watcher. */
  private static final int SEND_BUFFER_BYTES = 64 << 10;

  /** Browsers reconnect after a random delay of up to this, so that they do not all at once. */
  private static final int MAX_RETRY_MILLIS = 2000;

  private static final int MIN_RETRY_MILLIS = 100;
  private static final byte[] LINE_END = {'\r', '\n'};
  private static final byte[] LAST_CHUNK = "0\r\n\r\n".getBytes(US_ASCII);
  private static final int MAX_CHUNK_OVERHEAD_BYTES = 12;

  /** One TLS record. The TLS handler can queue further plaintext, where no account sees it. */
  private static final int MAX_UNCHARGED_BYTES = 16 << 10;

  private final Channel channel;
  private final MemoryAccount account;

  /**
   * Covers the messages of a large chunk, which a stalled watcher keeps after they are outdated.
   */
  private final MemoryAccount.Charge unsentCharge;

  private final @Nullable Gzip gzip;
  private final boolean chunked;
  private final boolean sendsBody;
  private final byte[] corsHeaders;
  private final ChannelFutureListener writeListener = this::finishWrite;
  private Runnable writabilityListener = () -> {};
  private boolean writing;

  /** The rest of a large chunk. It shares the arrays of its messages. */
  private ByteBuf unsentBytes = Unpooled.EMPTY_BUFFER;

  /** Null once the stream has the connection. */
  private @Nullable Owner owner;

  /** The handler of the connection's requests. */
  interface Owner {
    void refuseStream(Response failure);

    /** Leaves the pipeline, with the decoder. */
    void releaseConnection();
  }

  EventStream(ClientConnection connection, HttpRequest head, byte[] corsHeaders, Owner owner) {
    channel = connection.getChannel();
    account = connection.getAccount();
    unsentCharge = account.createTransferCharge();
    gzip = Gzip.isAcceptedBy(head) ? new Gzip() : null;
    chunked = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    sendsBody = !head.method().equals(HttpMethod.HEAD);
    this.corsHeaders = corsHeaders;
    this.owner = owner;
  }

  @Override
  public MemoryAccount getAccount() {
    return account;
  }

  @Override
  public StreamMessage.Encoding getEncoding() {
    return gzip == null ? EventEncoding.PLAIN : EventEncoding.GZIP;
  }

  @Override
  public void setListeners(Runnable newWritabilityListener, Runnable closeListener) {
    writabilityListener = newWritabilityListener;
    channel.closeFuture().addListener(_ -> closeListener.run());
  }

  @Override
  public boolean isWritable() {
    return !writing && channel.isActive();
  }

  @Override
  public void sendMessages(List<StreamMessage> messages) {
    List<byte[]> parts = new ArrayList<>(messages.size() + 2);
    if (owner != null) {
      startResponse(owner, parts);
    }
    for (StreamMessage message : messages) {
      parts.add(message.getBytes(getEncoding()));
      if (gzip != null) {
        gzip.recordContent(
            ContentChecksum.decodeChecksum(message.getBytes(EventEncoding.CHECKSUM)));
      }
    }
    writing = true;
    if (!sendsBody) {
      closeAfter(Unpooled.EMPTY_BUFFER);
    } else if (sumLengths(parts) <= MAX_UNCHARGED_BYTES) {
      channel.writeAndFlush(encodeChunk(parts)).addListener(writeListener);
    } else {
      unsentBytes = wrapChunk(parts);
      unsentCharge.setBytes(unsentBytes.readableBytes());
      writeSlice();
    }
  }

  @Override
  public void endStream(Response failure) {
    if (owner != null) {
      owner.refuseStream(failure);
    } else if (writing) {
      account.closeConnection();
    } else {
      List<byte[]> parts = new ArrayList<>();
      parts.add(encodeContent(EventEncoding.encodeEnd(failure)));
      if (gzip != null) {
        parts.add(gzip.encodeTrailer());
      }
      ByteBuf chunk = encodeChunk(parts);
      closeAfter(chunked ? chunk.writeBytes(LAST_CHUNK) : chunk);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent || event instanceof IdleStateEvent) {
      account.closeConnection();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    account.closeConnection();
  }

  private void startResponse(Owner previousOwner, List<byte[]> bodyParts) {
    owner = null;
    channel.pipeline().addLast(this);
    previousOwner.releaseConnection();
    channel.config().setOption(ChannelOption.SO_SNDBUF, SEND_BUFFER_BYTES);
    String head =
        "HTTP/1.1 200 OK\r\ncontent-type: text/event-stream\r\ncache-control: no-store"
            // Without it, nginx holds the events back.
            + "\r\nx-accel-buffering: no\r\nconnection: close"
            + (chunked ? "\r\ntransfer-encoding: chunked" : "")
            + (gzip == null ? "" : "\r\n" + Gzip.HEADER_LINE);
    channel.write(
        Unpooled.wrappedBuffer(
            Bytes.concat(
                head.getBytes(US_ASCII), HttpDate.getHeader(), corsHeaders, LINE_END, LINE_END)));
    if (gzip != null) {
      bodyParts.add(Gzip.copyHeader());
    }
    int retryMillis = ThreadLocalRandom.current().nextInt(MIN_RETRY_MILLIS, MAX_RETRY_MILLIS);
    bodyParts.add(encodeContent(("retry: " + retryMillis + "\n").getBytes(US_ASCII)));
  }

  private byte[] encodeContent(byte[] content) {
    if (gzip == null) {
      return content;
    }
    gzip.recordContent(content);
    return Gzip.storeBlock(content);
  }

  private static int sumLengths(List<byte[]> parts) {
    int sizeBytes = 0;
    for (byte[] part : parts) {
      sizeBytes += part.length;
    }
    return sizeBytes;
  }

  /** As {@link #encodeChunk}, without a copy. */
  private ByteBuf wrapChunk(List<byte[]> parts) {
    if (chunked) {
      parts.addFirst((Integer.toHexString(sumLengths(parts)) + "\r\n").getBytes(US_ASCII));
      parts.add(LINE_END);
    }
    return Unpooled.wrappedBuffer(parts.toArray(byte[][]::new));
  }

  private void writeSlice() {
    int sizeBytes = Math.min(unsentBytes.readableBytes(), SEND_BUFFER_BYTES);
    channel
        .writeAndFlush(channel.alloc().ioBuffer(sizeBytes).writeBytes(unsentBytes, sizeBytes))
        .addListener(writeListener);
  }

  private ByteBuf encodeChunk(List<byte[]> parts) {
    int sizeBytes = sumLengths(parts);
    ByteBuf chunk = channel.alloc().ioBuffer(sizeBytes + MAX_CHUNK_OVERHEAD_BYTES);
    if (chunked) {
      chunk.writeCharSequence(Integer.toHexString(sizeBytes), US_ASCII);
      chunk.writeBytes(LINE_END);
    }
    parts.forEach(chunk::writeBytes);
    return chunked ? chunk.writeBytes(LINE_END) : chunk;
  }

  private void finishWrite(ChannelFuture write) {
    if (write.isSuccess() && unsentBytes.isReadable()) {
      // Unlike an ordinary task, a scheduled one lets the loop read its sockets first.
      channel.eventLoop().schedule(this::writeSlice, 0, TimeUnit.NANOSECONDS);
      return;
    }
    writing = false;
    unsentBytes.release();
    unsentBytes = Unpooled.EMPTY_BUFFER;
    unsentCharge.setBytes(0);
    if (write.isSuccess()) {
      writabilityListener.run();
    } else {
      account.closeConnection();
    }
  }

  private void closeAfter(ByteBuf lastBytes) {
    channel.writeAndFlush(lastBytes).addListener(_ -> LingeringClose.closeChannel(channel));
  }
}
