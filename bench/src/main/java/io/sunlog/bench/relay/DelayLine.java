package io.sunlog.bench.relay;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One direction of one connection: a FIFO queue that forwards each chunk at its due time. Confined
 * to the connection's event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Channel failures arrive as pipeline events.
final class DelayLine {
  /** Like a TCP window, this limits throughput: to 1.1 Gbit/s at a one-way delay of 120 ms. */
  static final int MAX_QUEUED_BYTES = 16 << 20;

  /** A connection whose bytes wait longer at a bandwidth cap blocks its sender. */
  private static final long MAX_QUEUEING_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final int CHUNK_OVERHEAD_BYTES = 128;

  /**
   * The kernel lets a wait overrun by 0.1% of its duration, so a long wait is split in two, and
   * ends with a short one of this duration.
   */
  private static final long FINAL_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final long LONG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private sealed interface Event {
    long dueNanos();
  }

  private record Chunk(long dueNanos, ByteBuf bytes) implements Event {}

  private record Connect(long dueNanos, Runnable connector) implements Event {}

  private record Close(long dueNanos, Consumer<SocketChannel> closer) implements Event {}

  private final Link link;
  private final EventLoop eventLoop;
  private final LatenessRecorder recorder;
  private final ArrayDeque<Event> queue = new ArrayDeque<>();
  private final Runnable timerTask = this::handleTimer;
  private @Nullable SocketChannel source;
  private @Nullable SocketChannel destination;
  private long queuedBytes;
  private long lastDueNanos = System.nanoTime();

  /** Events that a cut or a pending connect held back are forwarded no earlier than this. */
  private long releaseNanos = lastDueNanos;

  private boolean timerScheduled;
  private boolean heldByCut;
  private boolean discarding;
  private boolean blockedByCap;

  DelayLine(Link link, EventLoop eventLoop, LatenessRecorder recorder) {
    this.link = link;
    this.eventLoop = eventLoop;
    this.recorder = recorder;
  }

  boolean isCut() {
    return link.isCut();
  }

  void setSource(SocketChannel source) {
    this.source = source;
  }

  void setDestination(SocketChannel destination) {
    this.destination = destination;
    releaseNanos = Math.max(releaseNanos, System.nanoTime());
    resumeForwarding();
  }

  /** Queues a copy of {@code bytes}, whose buffer may be far larger than its content. */
  void enqueueBytes(ByteBuf bytes, Channel channel) {
    if (discarding) {
      return;
    }
    int length = bytes.readableBytes();
    long queueingNanos = link.enqueueBytes(length);
    if (queueingNanos > MAX_QUEUEING_NANOS && !blockedByCap) {
      blockedByCap = true;
      eventLoop.schedule(
          this::unblockSender, queueingNanos - MAX_QUEUEING_NANOS, TimeUnit.NANOSECONDS);
    }
    long dueNanos = drawDueNanos(queueingNanos);
    queuedBytes += length + CHUNK_OVERHEAD_BYTES;
    enqueueEvent(new Chunk(dueNanos, channel.alloc().directBuffer(length).writeBytes(bytes)));
    updateBackpressure();
  }

  /** Runs {@code connector}, which sets the destination, after the link's delay. */
  void enqueueConnect(Runnable connector) {
    enqueueEvent(new Connect(drawDueNanos(0), connector));
  }

  /** Applies {@code closer} to the destination after the link's delay and all earlier bytes. */
  void enqueueClose(Consumer<SocketChannel> closer) {
    if (!discarding) {
      enqueueEvent(new Close(drawDueNanos(0), closer));
    }
  }

  /** Drops everything that is queued, and all later bytes, because the destination is gone. */
  void discardAll() {
    discarding = true;
    for (Event event; (event = queue.poll()) != null; ) {
      if (event instanceof Chunk chunk) {
        chunk.bytes.release();
      }
    }
    queuedBytes = 0;
    updateBackpressure();
  }

  /** Continues after a heal or a connect. */
  void resumeForwarding() {
    if (heldByCut && !link.isCut()) {
      heldByCut = false;
      // Held bytes cross the link again, as a retransmission does.
      releaseNanos = System.nanoTime() + link.drawDelayNanos();
    }
    scheduleTimer();
  }

  /** Reads from the source only while the queue and the destination have room. */
  void updateBackpressure() {
    // Netty removes a socket from epoll at its end of stream, and a later read request fails.
    if (source != null && source.isActive() && !source.isInputShutdown()) {
      boolean writable = !blockedByCap && (destination == null || destination.isWritable());
      source.config().setAutoRead(discarding || (writable && queuedBytes < MAX_QUEUED_BYTES));
    }
  }

  private void unblockSender() {
    blockedByCap = false;
    updateBackpressure();
  }

  private long drawDueNanos(long queueingNanos) {
    lastDueNanos =
        Math.max(lastDueNanos, System.nanoTime() + queueingNanos + link.drawDelayNanos());
    return lastDueNanos;
  }

  private void enqueueEvent(Event event) {
    heldByCut |= link.isCut();
    queue.add(event);
    scheduleTimer();
  }

  /** Returns the first event, unless it has to wait for a heal or for the destination. */
  private @Nullable Event peekForwardableEvent() {
    Event event = queue.peek();
    return heldByCut || (destination == null && !(event instanceof Connect)) ? null : event;
  }

  private void scheduleTimer() {
    Event event = timerScheduled ? null : peekForwardableEvent();
    if (event != null) {
      long waitNanos = Math.max(event.dueNanos(), releaseNanos) - System.nanoTime();
      timerScheduled = true;
      eventLoop.schedule(
          timerTask,
          waitNanos > LONG_WAIT_NANOS ? waitNanos - FINAL_WAIT_NANOS : waitNanos,
          TimeUnit.NANOSECONDS);
    }
  }

  private void handleTimer() {
    heldByCut |= link.isCut();
    long nowNanos = System.nanoTime();
    for (Event event; (event = peekForwardableEvent()) != null; ) {
      if (Math.max(event.dueNanos(), releaseNanos) > nowNanos) {
        break;
      }
      queue.remove();
      switch (event) {
        case Chunk chunk -> writeChunk(chunk, nowNanos);
        case Connect connect -> connect.connector.run();
        case Close close -> closeAfterFlush(close);
      }
    }
    if (destination != null) {
      destination.flush();
    }
    updateBackpressure();
    timerScheduled = false;
    scheduleTimer();
  }

  private void writeChunk(Chunk chunk, long nowNanos) {
    int length = chunk.bytes.readableBytes();
    queuedBytes -= length + CHUNK_OVERHEAD_BYTES;
    recorder.recordChunk(length, nowNanos - Math.max(chunk.dueNanos, releaseNanos));
    SocketChannel channel = Objects.requireNonNull(destination);
    channel.write(chunk.bytes, channel.voidPromise());
  }

  private void closeAfterFlush(Close close) {
    SocketChannel channel = Objects.requireNonNull(destination);
    channel.write(Unpooled.EMPTY_BUFFER).addListener(_ -> close.closer.accept(channel));
  }
}
