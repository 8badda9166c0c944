package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The client's dispatcher on a simulated clock, with the replicas {@link #leader} and {@link
 * #neighbor} 1 ms away and {@link #far} 30 ms away. All have been ready for 10 s.
 */
final class SimulatedClient {
  record Completion(Response response, long latencyMillis) {}

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final EventLoop loop = channel.eventLoop();

  final SimulatedReplica leader = new SimulatedReplica(loop, "leader", 1);
  final SimulatedReplica neighbor = new SimulatedReplica(loop, "follower", 1);
  final SimulatedReplica far = new SimulatedReplica(loop, "follower", 30);
  final List<Completion> completions = new ArrayList<>();
  int submittedCount;

  /** If set, the load consists of this request alone. */
  @Nullable Request onlyRequest;

  private final List<SimulatedReplica> replicas = List.of(leader, neighbor, far);
  private final List<Session> sessions = new ArrayList<>();
  private final Dispatcher dispatcher;
  private long nowMillis;

  SimulatedClient() {
    this(UnaryOperator.identity());
  }

  SimulatedClient(UnaryOperator<ClientOptions> customizer) {
    this(customizer, 10_000);
  }

  /** The client has run without load for {@code ageMillis}. */
  SimulatedClient(UnaryOperator<ClientOptions> customizer, long ageMillis) {
    channel.freezeTime();
    ClientOptions options =
        customizer.apply(new ClientOptions(List.of("leader:1", "neighbor:2", "far:3")));
    dispatcher =
        new Dispatcher(
            options,
            new ConnectionFactory(
                options.getTransport(),
                options.getConnectionLimits(),
                loop,
                loop,
                null,
                false,
                false),
            (endpoint, listener) -> replicas.get(endpoint.port() - 1).openConnection(listener));
    for (int routingKey = 0; routingKey < 2; routingKey++) {
      var state = new SessionState("client-" + routingKey, 1);
      sessions.add(new Session(null, dispatcher, new Sequencer(dispatcher, routingKey, state)));
    }
    dispatcher.startTicks();
    runLoad(ageMillis, 0);
  }

  /** Replaces the sessions with ones that have no client id yet. */
  void useNewSessions() {
    sessions.replaceAll(old -> new Session(null, dispatcher, new Sequencer(dispatcher, 0, null)));
  }

  /** Submits {@code requestsPerMillisecond}, of which every fifth is a write. */
  void runLoad(long durationMillis, int requestsPerMillisecond) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++) {
      for (int count = 0; count < requestsPerMillisecond; count++) {
        submitRequest();
      }
      channel.runPendingTasks();
      nowMillis++;
      channel.advanceTimeBy(1, MILLISECONDS);
      channel.runPendingTasks();
    }
  }

  private void submitRequest() {
    Request.Builder request = Request.newBuilder();
    boolean write = submittedCount++ % 5 == 0;
    if (onlyRequest != null) {
      request.mergeFrom(onlyRequest);
    } else if (write) {
      request.getOpenEventBuilder().setEventId("e");
    } else {
      request.getGetSeatBuilder().setEventId("e");
    }
    long startMillis = nowMillis;
    sessions
        .get(submittedCount % sessions.size())
        .submitRequest(
            request.build(),
            (sent, response) -> completions.add(new Completion(response, nowMillis - startMillis)));
  }

  void forwardRequest(Request request, ResponseCallback callback) {
    new Forwarder(dispatcher).forwardRequest(request, callback);
  }

  int countAttempts() {
    return replicas.stream().mapToInt(replica -> replica.attemptCount).sum();
  }

  long getMaxLatencyMillis() {
    return completions.stream().mapToLong(Completion::latencyMillis).max().orElseThrow();
  }

  void resetCounts() {
    completions.clear();
    submittedCount = 0;
    for (SimulatedReplica replica : replicas) {
      replica.attemptCount = 0;
      replica.probeCount = 0;
    }
  }
}
