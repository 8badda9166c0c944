package io.sunlog.bench.watch;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.sunlog.client.Endpoint;
import io.sunlog.client.SunlogException;
import io.sunlog.client.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The main class of a watcher process, which ends with its standard input. */
public final class WatcherPool {
  /** Bounds the concurrent handshakes. */
  private static final int MAX_CONNECTING_COUNT = 1000;

  private static final Duration ATTACH_PROGRESS_TIMEOUT = Duration.ofSeconds(15);

  /** Receipt times are rounded up to this, so that many watchers share one record. */
  private static final int TIME_RESOLUTION_MILLIS = 5;

  private final WatchProtocol.Assignment assignment;
  private final List<Endpoint> endpoints;
  private final @Nullable Credentials credentials;
  private final SeatMaps maps = new SeatMaps();
  private final List<Watcher> watchers = new ArrayList<>();
  private final Map<WatchProtocol.Receipt, Integer> receipts = new ConcurrentHashMap<>();
  private final AtomicInteger attachedCount = new AtomicInteger();
  private final LongAdder reconnectionCount = new LongAdder();
  private final LongAdder snapshotCount = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();
  private volatile @Nullable String lastFailure;

  private WatcherPool(WatchProtocol.Assignment assignment) throws IOException {
    this.assignment = assignment;
    endpoints = assignment.addresses().stream().map(Endpoint::parseAddress).toList();
    String caFile = assignment.caFile();
    String token = assignment.token();
    credentials =
        token == null
            ? null
            : Credentials.createWithToken(caFile == null ? null : Path.of(caFile), token);
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    WatchProtocol protocol = new WatchProtocol(System.in, System.out);
    WatcherPool pool = new WatcherPool(protocol.readMessage(WatchProtocol.Assignment.class));
    protocol.writeMessage(new WatchProtocol.Count(pool.attachWatchers()));
    var comparison = protocol.readMessage(WatchProtocol.Comparison.class);
    for (; !comparison.last(); comparison = protocol.readMessage(WatchProtocol.Comparison.class)) {
      protocol.writeMessage(new WatchProtocol.Count(pool.countMatches(comparison.states())));
    }
    protocol.writeMessage(pool.collectResults());
  }

  String getEventId() {
    return assignment.eventId();
  }

  Endpoint getEndpoint(int index) {
    return endpoints.get(index % endpoints.size());
  }

  @Nullable Credentials getCredentials() {
    return credentials;
  }

  /** Returns {@code map} after {@code chunk}, or throws {@link IOException} if that is the end. */
  SeatMaps.MapState applyChunk(SeatMaps.MapState map, byte[] chunk, boolean first)
      throws IOException {
    SeatMaps.Step step = maps.applyChunk(map, chunk, first);
    if (step.failure() != null) {
      throw new IOException(new SunlogException(step.failure()));
    }
    if (map.equals(SeatMaps.EMPTY)) {
      attachedCount.incrementAndGet();
    } else if (step.map().index() > map.index()) {
      long timeMillis =
          Math.ceilDiv(System.currentTimeMillis(), TIME_RESOLUTION_MILLIS) * TIME_RESOLUTION_MILLIS;
      receipts.merge(
          new WatchProtocol.Receipt(map.index(), step.map().index(), timeMillis), 1, Integer::sum);
      snapshotCount.add(step.snapshotCount());
      receivedBytes.add(chunk.length);
    }
    return step.map();
  }

  void recordReconnection() {
    reconnectionCount.increment();
  }

  void recordFailure(String cause) {
    lastFailure = cause;
  }

  /** Returns the number of watchers that have a map, once that stops growing. */
  private int attachWatchers() throws InterruptedException {
    EventLoopGroup loops = createEventLoops();
    int seenCount = 0;
    long progressNanos = System.nanoTime();
    while (seenCount < assignment.watcherCount()
        && System.nanoTime() - progressNanos < ATTACH_PROGRESS_TIMEOUT.toNanos()) {
      while (watchers.size()
          < Math.min(assignment.watcherCount(), seenCount + MAX_CONNECTING_COUNT)) {
        Bootstrap bootstrap =
            new Bootstrap()
                .group(loops.next())
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
        watchers.add(new Watcher(this, bootstrap, watchers.size()));
        watchers.getLast().connectSocket();
      }
      Thread.sleep(10);
      if (attachedCount.get() > seenCount) {
        seenCount = attachedCount.get();
        progressNanos = System.nanoTime();
      }
    }
    return seenCount;
  }

  /**
   * Creates loops that sleep between polls. A server's write to a loopback socket would otherwise
   * pay for waking its reader, which a browser's machine does. The sleep counts as delay.
   */
  private EventLoopGroup createEventLoops() {
    return new MultiThreadIoEventLoopGroup(
        Math.max(1, Runtime.getRuntime().availableProcessors() / 4),
        new DefaultThreadFactory("watchers", true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory handlers, Object... arguments) {
        return new SingleThreadIoEventLoop(this, executor, handlers) {
          @Override
          protected int runIo() {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TIME_RESOLUTION_MILLIS));
            return super.runIo();
          }
        };
      }
    };
  }

  private int countMatches(String states) {
    Map<SeatMaps.MapState, Boolean> verdicts = new HashMap<>();
    return (int)
        watchers.stream()
            .filter(
                watcher ->
                    verdicts.computeIfAbsent(watcher.getMap(), map -> map.states().equals(states)))
            .count();
  }

  private WatchProtocol.Results collectResults() {
    return new WatchProtocol.Results(
        reconnectionCount.sum(),
        snapshotCount.sum(),
        receivedBytes.sum(),
        receipts.entrySet().stream()
            .map(each -> new WatchProtocol.Receipts(each.getKey(), each.getValue()))
            .toList(),
        lastFailure);
  }
}
