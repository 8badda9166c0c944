package io.sunlog.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import io.sunlog.server.security.Caller;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a client, over either protocol. As the first handler of its pipeline, it
 * charges the socket's buffers to the connection's account, and records the transfers' progress.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners release the memory after any outcome.
public final class ClientConnection extends ChannelDuplexHandler {
  /** The objects that Netty or gRPC keep for each queued buffer. */
  public static final int BUFFER_OVERHEAD_BYTES = 256;

  private final Channel channel;
  private final ClientMemory memory;
  private final MemoryAccount account;
  private final MemoryAccount.Charge unsentOutput;
  private final MemoryAccount.Charge undecodedInput;

  /** The decoder's buffer during a read, which this handler has retained. */
  private @Nullable ByteBuf cumulation;

  /** Null without TLS, and before the first input. */
  private volatile @Nullable TlsMeter tlsMeter;

  private boolean inputReceived;

  // The limiter sets these.
  volatile @Nullable Caller caller;
  volatile boolean excess;
  boolean promotionAttempted;

  ClientConnection(Channel channel, ClientMemory memory) {
    this.channel = channel;
    this.memory = memory;
    account =
        memory.openAccount(() -> isAuthenticated() || isHandshakeAdmitted(), this::closeSocket);
    unsentOutput = account.createTransferCharge();
    undecodedInput = account.createTransferCharge();
    channel.pipeline().addFirst(this);
    channel.closeFuture().addListener(_ -> account.releaseMemory());
  }

  public Channel getChannel() {
    return channel;
  }

  public MemoryAccount getAccount() {
    return account;
  }

  /** Returns whether the connection is beyond the cap. */
  public boolean isExcess() {
    return excess;
  }

  /** Charges the buffer in which {@code decoder} keeps an incomplete frame. */
  public void meterDecoder(ByteToMessageDecoder decoder) {
    decoder.setCumulator(this::cumulateInput);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    if (account.isClosed()) {
      input.release();
      return;
    }
    account.recordProgress(input.readableBytes());
    if (!inputReceived) {
      inputReceived = true;
      attachTlsMeter();
    }
    TlsMeter meter = tlsMeter;
    if (meter != null) {
      meter.recordInput(input);
    }
    context.fireChannelRead(input);
    if (meter != null) {
      meter.updateCharge();
    }
    if (cumulation != null) {
      undecodedInput.setBytes(cumulation.isReadable() ? cumulation.capacity() : 0);
      releaseCumulation();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    int byteCount = ((ByteBuf) message).readableBytes();
    unsentOutput.addBytes(byteCount + BUFFER_OVERHEAD_BYTES);
    context
        .write(message, promise.unvoid())
        .addListener(
            _ -> {
              unsentOutput.addBytes(-(byteCount + BUFFER_OVERHEAD_BYTES));
              account.recordProgress(byteCount);
            });
  }

  boolean isAuthenticated() {
    Caller latest = caller;
    return latest != null && !latest.isRevoked();
  }

  /** gRPC adds its TLS handler only when the channel is active. */
  private void attachTlsMeter() {
    SslHandler handler = channel.pipeline().get(SslHandler.class);
    if (handler != null) {
      TlsMeter meter = new TlsMeter(memory, account, handler.handshakeFuture());
      handler.handshakeFuture().addListener(_ -> meter.updateCharge());
      channel.closeFuture().addListener(_ -> meter.updateCharge());
      tlsMeter = meter;
    }
  }

  /** A client cannot present its token before the handshake has ended. */
  private boolean isHandshakeAdmitted() {
    TlsMeter meter = tlsMeter;
    return meter != null && meter.isHandshakeAdmitted();
  }

  private ByteBuf cumulateInput(ByteBufAllocator allocator, ByteBuf earlier, ByteBuf input) {
    releaseCumulation();
    cumulation = ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(allocator, earlier, input).retain();
    return cumulation;
  }

  private void releaseCumulation() {
    if (cumulation != null) {
      cumulation.release();
      cumulation = null;
    }
  }

  /** Bypasses the later handlers, whose graceful close would wait for the client. */
  private void closeSocket() {
    ChannelHandlerContext context = channel.pipeline().context(this);
    try {
      if (context != null) {
        channel.eventLoop().execute(() -> context.close());
      }
    } catch (RejectedExecutionException stopped) {
      // The server is stopping and has closed the connection.
    }
  }
}
