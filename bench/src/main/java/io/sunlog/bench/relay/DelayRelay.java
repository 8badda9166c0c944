package io.sunlog.bench.relay;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.sunlog.bench.timing.TimeSlice;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Listens on every route's port, and holds the link faults that are in force. Thread-safe. */
final class DelayRelay implements AutoCloseable {
  static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  private record Direction(String sender, String receiver) {}

  private record CappedDirection(Direction direction, TransmitQueue queue) {}

  private final EventLoopGroup eventLoops;
  private final Map<EventExecutor, LatenessRecorder> recorders = new ConcurrentHashMap<>();
  private final Set<RelayConnection> connections = ConcurrentHashMap.newKeySet();
  private final Map<Direction, Link> links = new HashMap<>();
  private final Map<Long, List<Impairment>> faults = new HashMap<>();
  private final Map<Long, List<CappedDirection>> capFaults = new HashMap<>();
  private long lastFaultId;

  DelayRelay(int threadCount) {
    // Epoll's timers have a resolution of microseconds; those of the NIO fallback, milliseconds.
    eventLoops =
        new MultiThreadIoEventLoopGroup(
            threadCount,
            new DefaultThreadFactory("relay"),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    eventLoops.forEach(eventLoop -> recorders.put(eventLoop, new LatenessRecorder()));
    eventLoops.forEach(eventLoop -> eventLoop.execute(TimeSlice::shortenTimeSlice));
  }

  /** Starts to serve a route, and returns its port. A {@code listenPort} of 0 selects one. */
  synchronized int addRoute(RelayConfiguration.Route route, double jitterPercent)
      throws IOException {
    Link forwardLink = getLink(route.source(), route.target(), route.rttMs(), jitterPercent);
    Link returnLink = getLink(route.target(), route.source(), route.rttMs(), jitterPercent);
    InetSocketAddress target = new InetSocketAddress(HOST, route.targetPort());
    ChannelFuture bind =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    LatenessRecorder recorder =
                        Objects.requireNonNull(recorders.get(channel.eventLoop()));
                    new RelayConnection(channel, forwardLink, returnLink, recorder, connections)
                        .startForwarding(target);
                  }
                })
            .bind(HOST, route.listenPort())
            .awaitUninterruptibly();
    if (!bind.isSuccess()) {
      throw new IOException(
          "cannot listen on port " + route.listenPort() + ": " + bind.cause().getMessage(),
          bind.cause());
    }
    return ((InetSocketAddress) bind.channel().localAddress()).getPort();
  }

  private Link getLink(String sender, String receiver, double rttMs, double jitterPercent) {
    return links.computeIfAbsent(
        new Direction(sender, receiver), _ -> new Link(rttMs / 2, jitterPercent));
  }

  /** Applies a fault on top of those in force, and returns its id. */
  synchronized long addFault(List<Impairment> impairments) {
    for (Impairment impairment : impairments) {
      requireDirection(impairment.sender(), impairment.receiver());
    }
    faults.put(++lastFaultId, List.copyOf(impairments));
    applyFaults();
    return lastFaultId;
  }

  /** Applies the caps as one fault on top of those in force, and returns its id. */
  synchronized long addCaps(List<BandwidthCap> caps) {
    List<CappedDirection> directions = new ArrayList<>();
    for (BandwidthCap cap : caps) {
      TransmitQueue outbound = new TransmitQueue(cap.megabitsPerSecond());
      TransmitQueue inbound = new TransmitQueue(cap.megabitsPerSecond());
      for (String peer : cap.peers()) {
        directions.add(new CappedDirection(requireDirection(cap.party(), peer), outbound));
        directions.add(new CappedDirection(requireDirection(peer, cap.party()), inbound));
      }
    }
    capFaults.put(++lastFaultId, directions);
    applyFaults();
    return lastFaultId;
  }

  private Direction requireDirection(String sender, String receiver) {
    Direction direction = new Direction(sender, receiver);
    if (!links.containsKey(direction)) {
      throw new IllegalArgumentException("no link from " + sender + " to " + receiver);
    }
    return direction;
  }

  synchronized void removeFault(long faultId) {
    capFaults.remove(faultId);
    faults.remove(faultId);
    applyFaults();
  }

  synchronized void removeAllFaults() {
    faults.clear();
    capFaults.clear();
    applyFaults();
  }

  private void applyFaults() {
    links.forEach(
        (direction, link) -> {
          List<Impairment> impairments =
              faults.values().stream()
                  .flatMap(List::stream)
                  .filter(each -> direction.equals(new Direction(each.sender(), each.receiver())))
                  .toList();
          link.setImpairment(
              impairments.stream().anyMatch(Impairment::cut),
              impairments.stream().mapToDouble(Impairment::extraDelayMs).sum());
          link.setTransmitQueues(
              capFaults.values().stream()
                  .flatMap(List::stream)
                  .filter(capped -> capped.direction().equals(direction))
                  .map(CappedDirection::queue)
                  .toList());
        });
    connections.forEach(RelayConnection::resumeForwarding);
  }

  synchronized RelayStatistics getStatistics() {
    List<RelayStatistics.Traffic> traffic = new ArrayList<>();
    links.forEach(
        (direction, link) ->
            traffic.add(
                new RelayStatistics.Traffic(
                    direction.sender(), direction.receiver(), link.getSentBytes())));
    return LatenessRecorder.combineStatistics(recorders.values(), connections.size(), traffic);
  }

  void resetStatistics() {
    recorders.values().forEach(LatenessRecorder::resetInterval);
  }

  @Override
  public void close() {
    eventLoops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
