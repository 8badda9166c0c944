package io.sunlog.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.function.Predicate;

/** Forwards the connections to a loopback port, unless the link is cut. */
final class TcpForwarder implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final InetSocketAddress target;
  private volatile boolean cut;
  private volatile Predicate<String> isBlocked = _ -> false;

  TcpForwarder(InetSocketAddress target) throws IOException {
    this.target = target;
    Thread.startVirtualThread(this::acceptConnections);
  }

  InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.getLocalSocketAddress();
  }

  /** While {@code cut}, each connection is closed at its next byte. */
  void setCut(boolean cut) {
    this.cut = cut;
  }

  /** Discards the rest of each stream from the first bytes that meet {@code isBlocked}. */
  void setBlockedContent(Predicate<String> isBlocked) {
    this.isBlocked = isBlocked;
  }

  @Override
  public void close() throws IOException {
    listener.close();
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(source));
      }
    } catch (IOException _) {
      // The listener was closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source;
        Socket destination = new Socket(target.getAddress(), target.getPort())) {
      Thread.startVirtualThread(() -> copyBytes(destination, source));
      copyBytes(source, destination);
    } catch (IOException _) {
      // The target is not listening, and the source sees its connection close.
    }
  }

  private void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      destination.setTcpNoDelay(true);
      boolean blocked = false;
      byte[] buffer = new byte[16 << 10];
      for (int count = source.getInputStream().read(buffer);
          count >= 0 && !cut;
          count = source.getInputStream().read(buffer)) {
        blocked |= isBlocked.test(new String(buffer, 0, count, StandardCharsets.ISO_8859_1));
        if (!blocked) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // One end has closed the connection.
    }
  }
}
