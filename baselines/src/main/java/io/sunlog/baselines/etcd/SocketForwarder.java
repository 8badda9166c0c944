package io.sunlog.baselines.etcd;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardProtocolFamily;
import java.net.StandardSocketOptions;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Forwards the connections to a Unix socket to a TCP address, until the process ends. */
final class SocketForwarder {
  private static final Logger LOGGER = LoggerFactory.getLogger(SocketForwarder.class);
  private static final int BUFFER_BYTES = 64 << 10;

  private SocketForwarder() {}

  static void startForwarding(Path socketPath, InetSocketAddress target) throws IOException {
    Files.deleteIfExists(socketPath);
    ServerSocketChannel listener =
        ServerSocketChannel.open(StandardProtocolFamily.UNIX)
            .bind(UnixDomainSocketAddress.of(socketPath));
    Thread.ofPlatform().daemon().start(() -> acceptConnections(listener, target));
  }

  private static void acceptConnections(ServerSocketChannel listener, InetSocketAddress target) {
    try (listener) {
      while (true) {
        SocketChannel local = listener.accept();
        Thread.ofPlatform().daemon().start(() -> forwardConnection(local, target));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static void forwardConnection(SocketChannel local, InetSocketAddress target) {
    try (local;
        SocketChannel remote = SocketChannel.open(target)) {
      remote.setOption(StandardSocketOptions.TCP_NODELAY, true);
      Thread.ofPlatform().daemon().start(() -> copyBytes(remote, local));
      copyBytes(local, remote);
    } catch (IOException failure) {
      LOGGER.debug("Cannot connect to {}", target, failure);
    }
  }

  private static void copyBytes(SocketChannel source, SocketChannel destination) {
    ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    try (source;
        destination) {
      while (source.read(buffer.clear()) >= 0) {
        // A blocking channel writes all bytes.
        var _ = destination.write(buffer.flip());
      }
    } catch (IOException failure) {
      LOGGER.debug("A forwarded connection ended", failure);
    }
  }
}
