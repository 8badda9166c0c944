package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.EventLoop;
import io.sunlog.api.ClockFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ReplicaStatus;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import io.sunlog.client.transport.Responses;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** A replica of a {@link SimulatedClient}. */
final class SimulatedReplica {
  static final Response OVERLOADED = Responses.createUnknown("overloaded", "");

  Response answer = FakeReplica.OK;

  /** Delays every response. */
  LongSupplier extraDelayMillis = () -> 0;

  /** Delays every response except those to probes. */
  long executionMillis;

  boolean hasLeader = true;
  boolean suspectsLeader;
  boolean lagging;
  long term;
  String id = "replica";
  String leaderId = "";

  /** Attempts beyond this many pending ones are refused as overloaded, without execution. */
  int creditLimit = Integer.MAX_VALUE;

  /** Returns the immediate response to a request, or null for the usual handling. */
  Function<Request, Response> interceptor = request -> null;

  /** The time to read one attempt. Later requests and probes wait in the connection. */
  long readNanos;

  /** The upload time of a byte. Later requests on the same connection wait for it. */
  long uploadNanosPerByte;

  /** Whether the open connections fall silent during the next AppendRecord request. */
  boolean silencesAtNextRecord;

  int openConnectionCount;

  /** How long the connection has taken no input. */
  long sendDelayMillis;

  String clusterId = "sales";
  boolean restored;

  /** The requests that are neither probes, nor reads or writes of the inventory. */
  final List<Request> controlRequests = new ArrayList<>();

  int attemptCount;
  int probeCount;
  int flushCount;

  private final EventLoop loop;
  private final String role;
  private final long roundTripMillis;
  private final List<Runnable> heldResponses = new ArrayList<>();
  private final List<BooleanSupplier> discardedRequests = new ArrayList<>();
  private int usedCreditCount;
  private long readEndNanos;
  private int connectionGeneration;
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

  /** Makes the open connections discard their requests. New connections work. */
  void silenceConnections() {
    connectionGeneration++;
  }

  /** Returns how many requests that silent connections discarded are still awaited. */
  long countPendingDiscardedRequests() {
    return discardedRequests.stream().filter(BooleanSupplier::getAsBoolean).count();
  }

  Connection openConnection(Connection.Listener listener) {
    openConnectionCount++;
    return new Connection() {
      private final int generation = connectionGeneration;
      private long uploadEndNanos = loop.ticker().nanoTime();

      @Override
      public void sendRequest(long requestId, Request request) {
        if (silencesAtNextRecord && request.hasAppendRecord()) {
          silencesAtNextRecord = false;
          silenceConnections();
        }
        if (generation != connectionGeneration) {
          discardedRequests.add(() -> listener.isPending(requestId));
          return;
        }
        long delayMillis = roundTripMillis + extraDelayMillis.getAsLong();
        Runnable reply;
        if (request.hasGetStatus()) {
          probeCount++;
          reply = () -> sendResponse(listener, requestId, SimulatedReplica.this::createStatus);
        } else if (interceptor.apply(request) != null) {
          attemptCount++;
          reply = () -> sendResponse(listener, requestId, () -> interceptor.apply(request));
        } else if (usedCreditCount >= creditLimit) {
          attemptCount++;
          reply = () -> sendResponse(listener, requestId, () -> OVERLOADED);
        } else {
          attemptCount++;
          if (!ClockFields.isInventoryRead(request) && !WriteIdentity.isWrite(request)) {
            controlRequests.add(request);
          }
          usedCreditCount++;
          delayMillis += executionMillis;
          reply =
              () -> {
                usedCreditCount--;
                sendResponse(listener, requestId, () -> answer);
              };
        }
        long nowNanos = loop.ticker().nanoTime();
        readEndNanos = Math.max(readEndNanos, nowNanos) + readNanos;
        uploadEndNanos =
            Math.max(uploadEndNanos, nowNanos) + uploadNanosPerByte * request.getSerializedSize();
        var unused =
            loop.schedule(
                reply,
                Math.max(readEndNanos, uploadEndNanos)
                    - nowNanos
                    + MILLISECONDS.toNanos(delayMillis),
                NANOSECONDS);
      }

      @Override
      public void flushRequests() {
        flushCount++;
      }

      @Override
      public long getSendDelayNanos(long nowNanos) {
        return MILLISECONDS.toNanos(sendDelayMillis);
      }

      @Override
      public void close() {
        openConnectionCount--;
      }
    };
  }

  private void sendResponse(
      Connection.Listener listener, long requestId, Supplier<Response> response) {
    if (killed) {
      listener.onFailure("Connection refused");
    } else if (paused) {
      heldResponses.add(() -> sendResponse(listener, requestId, response));
    } else {
      listener.onResponse(requestId, response.get());
    }
  }

  private Response createStatus() {
    var status = ReplicaStatus.newBuilder().setRole(role).setReady(hasLeader && !lagging);
    status.setClusterId(clusterId).setRestored(restored).setTerm(term);
    status.setSuspectsLeader(suspectsLeader).setId(id).setLeader(leaderId);
    return FakeReplica.OK.toBuilder()
        .setStatus(status.setNotReadyReason(hasLeader ? (lagging ? "lagging" : "") : "no_leader"))
        .build();
  }
}
