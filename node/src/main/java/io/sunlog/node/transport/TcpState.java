package io.sunlog.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import org.jspecify.annotations.Nullable;

/**
 * What Linux reports about the sending side of a connection.
 *
 * @param freeWindowBytes the unused part of the congestion window
 * @param retransmissionCount the packets retransmitted so far, modulo 2^32
 */
record TcpState(long roundTripMicros, long freeWindowBytes, long retransmissionCount) {
  private static final long INITIAL_WINDOW_PACKETS = 10;

  /** Returns the state of {@code channel}, or null if it is closed or its state is unavailable. */
  static @Nullable TcpState readFrom(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? decodeTcpInfo(socket.tcpInfo())
        : null;
  }

  /** Returns whether the peer is known to have acknowledged every packet of {@code channel}. */
  static boolean isAcknowledged(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().unacked() == 0;
  }

  /** Returns null if {@code info} lacks the size of the congestion window. */
  static @Nullable TcpState decodeTcpInfo(EpollTcpInfo info) {
    // An emulation of Linux may leave fields at 0. A window of 0 bytes would never admit a write.
    if (info.sndCwnd() == 0 || info.sndMss() == 0) {
      return null;
    }
    long inFlightPackets = info.unacked() - info.sacked() - info.lost() + info.retrans();
    // The kernel shrinks the window of an idle connection only at the next write (RFC 2861).
    boolean idle = inFlightPackets == 0 && info.lastDataSent() * 1000 > info.rto();
    long windowPackets = idle ? Math.min(info.sndCwnd(), INITIAL_WINDOW_PACKETS) : info.sndCwnd();
    long freePackets = Math.max(windowPackets - inFlightPackets, 0);
    return new TcpState(info.rtt(), freePackets * info.sndMss(), info.totalRetrans());
  }
}
