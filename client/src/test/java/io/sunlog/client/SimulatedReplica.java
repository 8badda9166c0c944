package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;

/** A replica of a {@link SimulatedClient}. */
final class SimulatedReplica {
  Response answer = FakeReplica.OK;

  /** Delays every response. */
  LongSupplier extraDelayMillis = () -> 0;

  /** Delays every response except those to probes. */
  long executionMillis;

  boolean hasLeader = true;
  int attemptCount;
  int probeCount;

  private final EventLoop loop;
  private final String role;
  private final long roundTripMillis;
  private final List<Runnable> heldResponses = new ArrayList<>();
  private boolean paused;
  private boolean killed;

  SimulatedReplica(EventLoop loop, String role, long roundTripMillis) {
    this.loop = loop;
    this.role = role;
    this.roundTripMillis = roundTripMillis;
  }

  void pauseProcess() {
    paused = true;
  }

  void resumeProcess() {
    paused = false;
    heldResponses.forEach(loop::execute);
    heldResponses.clear();
  }

  void killProcess() {
    killed = true;
  }

  Connection openConnection(Connection.Listener listener) {
    return new Connection() {
      @Override
      public void sendRequest(long requestId, Request request) {
        long delayMillis = roundTripMillis + extraDelayMillis.getAsLong();
        if (request.hasGetStatus()) {
          probeCount++;
        } else {
          attemptCount++;
          delayMillis += executionMillis;
        }
        var unused =
            loop.schedule(
                () -> sendResponse(listener, requestId, request), delayMillis, MILLISECONDS);
      }

      @Override
      public void flushRequests() {}

      @Override
      public void close() {}
    };
  }

  private void sendResponse(Connection.Listener listener, long requestId, Request request) {
    if (killed) {
      listener.onFailure("Connection refused");
    } else if (paused) {
      heldResponses.add(() -> sendResponse(listener, requestId, request));
    } else {
      listener.onResponse(requestId, request.hasGetStatus() ? createStatus() : answer);
    }
  }

  private Response createStatus() {
    var status = ReplicaStatus.newBuilder().setRole(role).setReady(hasLeader);
    return FakeReplica.OK.toBuilder()
        .setStatus(status.setNotReadyReason(hasLeader ? "" : "no_leader"))
        .build();
  }
}
