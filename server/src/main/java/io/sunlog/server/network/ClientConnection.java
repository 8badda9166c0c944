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
import io.sunlog.server.security.CpuBudget;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One connection of a client, over either protocol. As the first handler of its pipeline, it
 * charges the socket's buffers to the connection's account, and records the transfers' progress. It
 * also charges the CPU time of the input to the {@link InputThrottle}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Listeners release the memory after any outcome.
public final class ClientConnection extends ChannelDuplexHandler {
  /** The objects that Netty or gRPC keep for each queued buffer. */
  public static final int BUFFER_OVERHEAD_BYTES = 256;

  /** These cost about as much as a TLS handshake, so that reconnecting gains a flood little. */
  private static final int MAX_ANONYMOUS_REQUESTS_PER_READ = 128;

  /** Lets the client read its refusals, and slows one that reconnects at once. */
  private static final long CLOSE_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Channel channel;
  private final CpuBudget anonymousBudget;
  private final InputThrottle throttle;
  private final ClientMemory memory;
  private final MemoryAccount account;
  private final MemoryAccount.Charge unsentOutput;
  private final MemoryAccount.Charge undecodedInput;

  /** The decoder's buffer during a read, which this handler has retained. */
  private @Nullable ByteBuf cumulation;

  /** Null without TLS, and before the first input. */
  private volatile @Nullable TlsMeter tlsMeter;

  private boolean inputReceived;
  private int anonymousRequestCount;

  // The limiter sets these.
  volatile @Nullable Caller caller;
  volatile boolean excess;
  boolean promotionAttempted;

  ClientConnection(
      Channel channel, ClientMemory memory, CpuBudget anonymousBudget, BooleanSupplier draining) {
    this.channel = channel;
    this.anonymousBudget = anonymousBudget;
    throttle = new InputThrottle(channel, this::findCpuBudget, draining);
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

  public InputThrottle getThrottle() {
    return throttle;
  }

  /**
   * Counts a request that is starting, and returns false if it must be ignored. A pause takes
   * effect only after a read, so a read with too many requests before a token is the connection's
   * last.
   */
  public boolean admitRequest() {
    if (tlsMeter != null
        && !isAuthenticated()
        && ++anonymousRequestCount == MAX_ANONYMOUS_REQUESTS_PER_READ + 1) {
      throttle.addDelay(2 * CLOSE_DELAY_NANOS, System.nanoTime());
      channel
          .eventLoop()
          .schedule(account::closeConnection, CLOSE_DELAY_NANOS, TimeUnit.NANOSECONDS);
    }
    return anonymousRequestCount <= MAX_ANONYMOUS_REQUESTS_PER_READ;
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
    // During a pause, Netty reads only after the client's FIN, and then all that the socket holds.
    // No input may follow ignored requests, even if a drain has ended their pause.
    if (throttle.isPaused() || anonymousRequestCount > MAX_ANONYMOUS_REQUESTS_PER_READ) {
      account.closeConnection();
    }
    if (account.isClosed()) {
      input.release();
      return;
    }
    if (!inputReceived) {
      inputReceived = true;
      attachTlsMeter();
      if (tlsMeter != null) {
        deferHandshake(input);
        return;
      }
    }
    anonymousRequestCount = 0;
    account.recordProgress(input.readableBytes());
    TlsMeter meter = tlsMeter;
    if (meter != null) {
      meter.recordInput(input);
    }
    throttle.runWork(() -> context.fireChannelRead(input));
    if (meter != null) {
      meter.updateCharge();
    }
    if (cumulation != null) {
      undecodedInput.setBytes(cumulation.isReadable() ? cumulation.capacity() : 0);
      releaseCumulation();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    throttle.runWork(context::fireChannelReadComplete);
  }

  /** Decoders ask for input themselves while automatic reading is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!throttle.isPaused()) {
      context.read();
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

  /** A listener has tokens if and only if it has TLS. The handshake is not charged. */
  private @Nullable CpuBudget findCpuBudget() {
    Caller latest = caller;
    if (latest != null && !latest.isRevoked()) {
      return latest.getCpuBudget();
    }
    TlsMeter meter = tlsMeter;
    return meter != null && meter.isHandshakeDone() ? anonymousBudget : null;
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

  /** {@code input} returns to this handler when the handshake's turn has come. */
  private void deferHandshake(ByteBuf input) {
    HandshakeQueue queue = ((ClientLoop) channel.eventLoop()).getHandshakeQueue();
    channel
        .pipeline()
        .addFirst(new DeferredHandshake(channel, account, queue))
        .fireChannelRead(input);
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
