package io.sunlog.node.transport;

import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Finds unused ports for replicas that must know each other's addresses before they start.
 *
 * <p>A port must stay unused until its replica starts, and while that replica is stopped. So the
 * ports lie above Linux's default ephemeral range, where no outgoing connection takes one. Each is
 * also reserved against calls in other processes, by binding the UDP port of the same number.
 */
public final class LoopbackAddresses {
  private static final int MIN_PORT = 61_000;
  private static final int MAX_PORT = 65_535;
  private static final int MAX_RESERVATIONS = 256;

  private static final Deque<DatagramSocket> reservations = new ArrayDeque<>();
  private static int nextPort = ThreadLocalRandom.current().nextInt(MIN_PORT, MAX_PORT);

  private LoopbackAddresses() {}

  /**
   * Returns {@code count} addresses with consecutive ports. Each stays reserved until this process
   * exits, or has reserved {@value #MAX_RESERVATIONS} later ones.
   */
  public static synchronized List<InetSocketAddress> findUnusedAddresses(int count)
      throws IOException {
    List<InetSocketAddress> addresses = new ArrayList<>();
    for (int attempt = 0; addresses.size() < count; attempt++) {
      if (attempt > MAX_PORT - MIN_PORT) {
        throw new IOException(
            "found no %d consecutive unused ports from %d to %d"
                .formatted(count, MIN_PORT, MAX_PORT));
      }
      if (nextPort > MAX_PORT) {
        nextPort = MIN_PORT;
        addresses.clear();
      }
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), nextPort++);
      if (reserveIfUnused(address)) {
        addresses.add(address);
      } else {
        addresses.clear();
      }
    }
    return List.copyOf(addresses);
  }

  private static boolean reserveIfUnused(InetSocketAddress address) throws IOException {
    try {
      // Reserved first, so that the probe never occupies a port that another process is to bind.
      reservations.addLast(new DatagramSocket(address));
      if (reservations.size() > MAX_RESERVATIONS) {
        reservations.removeFirst().close();
      }
      new ServerSocket(address.getPort(), 1, address.getAddress()).close();
      return true;
    } catch (BindException _) {
      return false;
    }
  }
}
