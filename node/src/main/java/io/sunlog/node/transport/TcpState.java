package io.sunlog.node.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * What Linux reports about the sending side of a connection.
 *
 * @param freeWindowBytes what the congestion window and the peer's receive window admit, beyond the
 *     bytes that the socket already holds
 * @param retransmissionCount the packets retransmitted so far, modulo 2^32
 */
record TcpState(long roundTripMicros, long freeWindowBytes, long retransmissionCount) {
  private static final long INITIAL_WINDOW_PACKETS = 10;

  // The offsets in struct tcp_info. An older kernel leaves the later fields at 0.
  private static final int RTO = 8;
  private static final int SND_MSS = 16;
  private static final int UNACKED = 24;
  private static final int SACKED = 28;
  private static final int LOST = 32;
  private static final int RETRANS = 36;
  private static final int LAST_DATA_SENT = 44;
  private static final int RTT = 68;
  private static final int SND_CWND = 80;
  private static final int TOTAL_RETRANS = 100;
  private static final int BYTES_ACKED = 120;
  private static final int NOTSENT_BYTES = 144;
  private static final int BYTES_SENT = 200;
  private static final int BYTES_RETRANS = 208;
  private static final int SND_WND = 228;
  static final int TCP_INFO_BYTES = 232;

  /** TCP_INFO at level IPPROTO_TCP. Netty's own class for it ends at {@link #TOTAL_RETRANS}. */
  private static final ChannelOption<ByteBuffer> TCP_INFO =
      new RawUnixChannelOption("TCP_INFO_WITH_WINDOW", 6, 11, TCP_INFO_BYTES);

  /** Returns the state of {@code channel}, or null if it is closed or its state is unavailable. */
  static @Nullable TcpState readFrom(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isOpen()
        ? decodeTcpInfo(socket.config().getOption(TCP_INFO).order(ByteOrder.nativeOrder()))
        : null;
  }

  /** Returns whether the peer is known to have acknowledged every packet of {@code channel}. */
  static boolean isAcknowledged(Channel channel) {
    return channel instanceof EpollSocketChannel socket
        && socket.isOpen()
        && socket.tcpInfo().unacked() == 0;
  }

  /** Returns null if {@code info} lacks the size of the congestion window. */
  static @Nullable TcpState decodeTcpInfo(ByteBuffer info) {
    long windowPackets = getUnsigned(info, SND_CWND);
    long packetBytes = getUnsigned(info, SND_MSS);
    // An emulation of Linux may leave fields at 0. A window of 0 bytes would never admit a write.
    if (windowPackets == 0 || packetBytes == 0) {
      return null;
    }
    long inFlightPackets =
        getUnsigned(info, UNACKED)
            - getUnsigned(info, SACKED)
            - getUnsigned(info, LOST)
            + getUnsigned(info, RETRANS);
    // The kernel shrinks the window of an idle connection only at the next write (RFC 2861).
    if (inFlightPackets == 0 && getUnsigned(info, LAST_DATA_SENT) * 1000 > getUnsigned(info, RTO)) {
      windowPackets = Math.min(windowPackets, INITIAL_WINDOW_PACKETS);
    }
    long freeBytes =
        Math.min((windowPackets - inFlightPackets) * packetBytes, computeFreeReceiveBytes(info))
            - getUnsigned(info, NOTSENT_BYTES);
    return new TcpState(
        getUnsigned(info, RTT), Math.max(freeBytes, 0), getUnsigned(info, TOTAL_RETRANS));
  }

  /**
   * A link between followers keeps a receive window of about 64 KiB, which large packets exceed
   * within the initial congestion window. See journal/region-loss-on-four-cores.md.
   */
  private static long computeFreeReceiveBytes(ByteBuffer info) {
    long windowBytes = getUnsigned(info, SND_WND);
    // Linux reports it since 5.4. If it is really closed, unsent bytes use the congestion window.
    if (windowBytes == 0) {
      return Long.MAX_VALUE;
    }
    long unacknowledgedBytes =
        info.getLong(BYTES_SENT) - info.getLong(BYTES_RETRANS) - info.getLong(BYTES_ACKED);
    return windowBytes - Math.max(unacknowledgedBytes, 0);
  }

  private static long getUnsigned(ByteBuffer info, int offset) {
    return Integer.toUnsignedLong(info.getInt(offset));
  }
}
