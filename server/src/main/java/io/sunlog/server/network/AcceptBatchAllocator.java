package io.sunlog.server.network;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Makes an epoll listener accept a batch of connections in each poll. Netty 4.2.21 accepts one, as
 * it compares the new descriptor with a byte count to detect more input, and a paced {@link
 * ClientLoop} polls only 125 times a second. See journal/hang-360-one-accept-per-poll.md.
 */
final class AcceptBatchAllocator extends DefaultMaxMessagesRecvByteBufAllocator {
  /** Allows 8,000 connections a second at the longest interval, and bounds a poll's handshakes. */
  static final int MAX_ACCEPTS_PER_POLL = 64;

  private final UncheckedBooleanSupplier canAcceptMore;

  /** A batch ends early once {@code canAcceptMore} is false. */
  AcceptBatchAllocator(UncheckedBooleanSupplier canAcceptMore) {
    super(MAX_ACCEPTS_PER_POLL);
    this.canAcceptMore = canAcceptMore;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreInput) {
        return super.continueReading(canAcceptMore);
      }
    };
  }
}
