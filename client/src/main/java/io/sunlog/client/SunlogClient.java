package io.sunlog.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FutureListener;
import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.client.security.Credentials;
import io.sunlog.client.transport.GrpcSeatConnection;
import io.sunlog.client.transport.HttpSeatConnection;
import io.sunlog.client.transport.SeatConnection;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The connections to a sunlog cluster, shared by any number of sessions and threads. It sends each
 * request to the nearest ready replica, and retries it until it has a result or times out.
 */
public final class SunlogClient implements AutoCloseable {
  private static final long MEASUREMENT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoopGroup group;
  private final boolean ownsGroup;
  private final EventLoop loop;
  private final Transport transport;
  private final Duration timeout;
  private final @Nullable Credentials credentials;
  final SilentEndpoints silentEndpoints = new SilentEndpoints();
  private final Dispatcher dispatcher;

  /** Ends the calls if a shared event loop stops before the client is closed. */
  private final FutureListener<Object> terminationListener;

  private final AtomicInteger nextRoutingKey =
      new AtomicInteger(ThreadLocalRandom.current().nextInt(1 << 20));
  private final AtomicBoolean closed = new AtomicBoolean();
  private final Session defaultSession;

  private SunlogClient(ClientOptions options) {
    EventLoopGroup sharedGroup = options.getEventLoopGroup();
    ownsGroup = sharedGroup == null;
    group =
        sharedGroup == null
            ? new MultiThreadIoEventLoopGroup(
                1, new DefaultThreadFactory("sunlog-client", true), NioIoHandler.newFactory())
            : sharedGroup;
    loop = group.next();
    transport = options.getTransport();
    timeout = options.getTimeout();
    credentials = options.getCredentials();
    var factory =
        new ConnectionFactory(
            transport,
            options.getConnectionLimits(),
            group,
            loop,
            credentials,
            options.areClockTokensEnabled(),
            options.isConnectionRotationEnabled());
    dispatcher = new Dispatcher(options, factory);
    terminationListener = termination -> dispatcher.endCalls();
    loop.terminationFuture().addListener(terminationListener);
    defaultSession = createSession();
    loop.execute(dispatcher::startTicks);
  }

  /** Creates a client with the default options for the gRPC {@code endpoints}. */
  public static SunlogClient connect(String... endpoints) {
    return connect(new ClientOptions(List.of(endpoints)));
  }

  /** Creates a client, which connects in the background. Requests may be submitted at once. */
  public static SunlogClient connect(ClientOptions options) {
    return new SunlogClient(options);
  }

  /**
   * Waits until a replica is ready and, for at most 2 s more, until all round trips are measured.
   * Without it the first requests go to the replica that answers first.
   *
   * @return false if no replica is ready after {@code maxWait}
   * @throws SunlogException if the credentials are refused
   */
  public boolean waitUntilReady(Duration maxWait) throws InterruptedException {
    requireBlockingAllowed();
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    while (!hasReadyReplica()) {
      requireAcceptedCredentials();
      if (System.nanoTime() - deadlineNanos >= 0 || closed.get()) {
        return false;
      }
      Thread.sleep(5);
    }
    long startNanos = System.nanoTime();
    long remainingNanos = Math.min(deadlineNanos - startNanos, MEASUREMENT_TIMEOUT_NANOS);
    while (!dispatcher.getRouter().isMeasured()
        && System.nanoTime() - startNanos < remainingNanos) {
      Thread.sleep(5);
    }
    return true;
  }

  private boolean hasReadyReplica() {
    return getReachableReplicas().stream().anyMatch(view -> view.status().getReady());
  }

  /** Returns the blocking inventory operations of the default session. */
  public Inventory getInventory() {
    return defaultSession.getInventory();
  }

  /** Returns the asynchronous inventory operations of the default session. */
  public AsyncInventory getAsyncInventory() {
    return defaultSession.getAsyncInventory();
  }

  /** Returns the session that serves callers who need only one. */
  public Session getDefaultSession() {
    return defaultSession;
  }

  /** Creates a session, without a request. */
  public Session createSession() {
    return createSessionAt(null);
  }

  /** Takes a new client id for {@link Inventory#withIdentity}, and blocks until it has one. */
  public Result<String> createClientId() {
    return waitForResult(createSession()::acquireClientId);
  }

  /** Continues a session from {@link Session#getState}. No other session may use its client id. */
  public Session resumeSession(SessionState state) {
    return createSessionAt(state);
  }

  private Session createSessionAt(@Nullable SessionState state) {
    var sequencer = new Sequencer(dispatcher, nextRoutingKey.getAndIncrement(), state);
    return new Session(this, dispatcher, sequencer);
  }

  /**
   * Submits another caller's request with this client's routing and retries, but in no session. A
   * write keeps its client id and sequence, even if they are missing. An operator's change without
   * them gets a new client id, and a recovery a token, so that it runs at most once. An invalid
   * outcome describes only this submission, so the caller must account for its own earlier ones. A
   * {@link ForwardingCallback} passes on the other caller's deadline and cancellation.
   */
  public void forwardRequest(Request request, ResponseCallback callback) {
    new Forwarder(dispatcher).forwardRequest(request, callback);
  }

  /** Returns the status and operations calls. */
  public Admin getAdmin() {
    return new Admin(this);
  }

  /** Opens the change feed at log index {@code from}; 0 is the first index kept. */
  public ChangeFeed openChangeFeed(long from) {
    return openChangeFeed(ReadLogRequest.newBuilder().setFrom(from).build());
  }

  /** Opens the change feed with the first index, page size and event filter of {@code request}. */
  public ChangeFeed openChangeFeed(ReadLogRequest request) {
    return new ChangeFeed(this, request);
  }

  /** Follows the seats of an event. {@code listener} gets a snapshot, and then the changes. */
  public SeatStream openSeatStream(String eventId, SeatStream.Listener listener) {
    return openSeatStream(StreamSeatsRequest.newBuilder().setEventId(eventId).build(), listener);
  }

  /** Follows the seats of an event from the resume token of {@code request}, if it has one. */
  public SeatStream openSeatStream(StreamSeatsRequest request, SeatStream.Listener listener) {
    if (isClosed()) {
      throw new IllegalStateException("the client is closed");
    }
    SeatStream stream = new SeatStream(this, group.next(), request, listener);
    stream.startAttempt();
    return stream;
  }

  /** Returns the configured endpoints. */
  public List<Endpoint> getEndpoints() {
    return dispatcher.getGateways().stream().map(gateway -> gateway.endpoint).toList();
  }

  /**
   * Replaces the endpoints of replicas that have moved, in the background. The others keep their
   * connections. It needs a gRPC transport.
   *
   * @throws IllegalArgumentException if the number of endpoints would change
   */
  public void replaceEndpoints(List<String> addresses) {
    if (transport == Transport.HTTP) {
      throw new IllegalStateException("replacing endpoints needs the transport STREAM or GRPC");
    }
    List<Endpoint> endpoints = new ClientOptions(addresses).getEndpoints();
    if (endpoints.size() != getEndpoints().size()) {
      throw new IllegalArgumentException(
          "the number of endpoints cannot change from %d to %d without a restart"
              .formatted(getEndpoints().size(), endpoints.size()));
    }
    loop.execute(() -> dispatcher.replaceEndpoints(endpoints));
  }

  /** Returns the replicas that answer probes: the ready ones first, then by round trip. */
  public List<ReplicaView> getReachableReplicas() {
    return dispatcher.getRouter().getViews();
  }

  /** Returns the id of a cluster that most endpoints last served, if this client ignores it. */
  public Optional<String> findReplacingClusterId() {
    return Optional.ofNullable(dispatcher.getClusterTracker().findReplacingId());
  }

  /** Returns the number of submitted requests that have no result yet. */
  public int getInFlightCount() {
    return dispatcher.getInFlightCount();
  }

  Duration getTimeout() {
    return timeout;
  }

  /** Throws {@link SunlogException} if no replica is usable with this client's credentials. */
  void requireAcceptedCredentials() {
    Response refusal = findRefusal();
    if (refusal != null) {
      throw new SunlogException(refusal);
    }
  }

  /** Returns the replicas' refusal of this client's credentials, or null. */
  @Nullable Response findRefusal() {
    return dispatcher.getRouter().getRefusal();
  }

  boolean isClosed() {
    return closed.get();
  }

  /**
   * Makes one attempt at {@code endpoint}, whatever its health. Cancelling the future abandons an
   * incomplete response.
   */
  <T> CompletableFuture<Result<T>> executeAt(
      Endpoint endpoint, Request request, Function<Response, T> valueReader) {
    CompletableFuture<Result<T>> future = new CompletableFuture<>();
    Call call = new Call(request, Session.createCallback(future, valueReader));
    call.pinnedGateway = getGateway(endpoint);
    var unused = future.whenComplete((result, failure) -> call.cancelled = future.isCancelled());
    dispatcher.submitCall(call);
    return future;
  }

  Gateway getGateway(Endpoint endpoint) {
    int index = getEndpoints().indexOf(endpoint);
    if (index < 0) {
      throw new IllegalArgumentException("endpoint " + endpoint + " is not in " + getEndpoints());
    }
    return dispatcher.getGateways().get(index);
  }

  PageSource openPageSource(Endpoint endpoint, ReadLogRequest request) {
    return transport == Transport.HTTP
        ? new PollingPageSource(this, endpoint, request)
        : new StreamingPageSource(
            endpoint,
            credentials,
            getClusterHeader(),
            group.next(),
            SunlogGrpc.getStreamLogMethod(),
            request);
  }

  SeatConnection openSeatConnection(
      Endpoint endpoint,
      EventLoop ioLoop,
      StreamSeatsRequest request,
      SeatConnection.Listener listener) {
    return transport == Transport.HTTP
        ? new HttpSeatConnection(
            endpoint.host(),
            endpoint.port(),
            credentials,
            getClusterHeader(),
            ioLoop,
            request,
            listener)
        : new GrpcSeatConnection(
            endpoint.host(),
            endpoint.port(),
            credentials,
            getClusterHeader(),
            ioLoop,
            request,
            listener);
  }

  PageSource openBackupStream(Endpoint endpoint, BackupRequest request) {
    if (transport == Transport.HTTP) {
      throw new IllegalStateException("a backup needs the transport STREAM or GRPC, not HTTP");
    }
    return new StreamingPageSource(
        endpoint,
        credentials,
        getClusterHeader(),
        group.next(),
        SunlogGrpc.getStreamBackupMethod(),
        request);
  }

  private String getClusterHeader() {
    return dispatcher.getClusterTracker().getHeaderValue();
  }

  /** Starts {@code operation} and waits for its result, which the client timeout bounds. */
  <T> T waitForResult(Supplier<CompletableFuture<T>> operation) {
    requireBlockingAllowed();
    return operation.get().join();
  }

  void requireBlockingAllowed() {
    if (loop.inEventLoop()) {
      throw new IllegalStateException("a blocking call must not run on the client's event loop");
    }
  }

  /** Closes the connections. Unanswered requests end as unknown, with reason client_closed. */
  @Override
  public void close() {
    if (!closed.compareAndSet(false, true) || loop.isShutdown()) {
      return;
    }
    var stopped =
        loop.submit(
            () -> {
              dispatcher.close();
              loop.terminationFuture().removeListener(terminationListener);
            });
    if (!loop.inEventLoop()) {
      stopped.awaitUninterruptibly();
    }
    if (ownsGroup) {
      // The quiet period lets gRPC run the tasks that close its sockets.
      var unused = group.shutdownGracefully(200, 5_000, TimeUnit.MILLISECONDS);
    }
  }
}
