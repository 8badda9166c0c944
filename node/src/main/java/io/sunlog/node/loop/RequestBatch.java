package io.sunlog.node.loop;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Requests that pass from one thread to the protocol thread together. */
final class RequestBatch {
  /** Runs callbacks on the protocol thread. */
  static final Executor DIRECT_EXECUTOR = Runnable::run;

  private final List<Request> requests = new ArrayList<>();
  private final List<Consumer<Outcome>> callbacks = new ArrayList<>();
  private final Executor callbackExecutor;
  private long sizeBytes;

  @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
  private long prefetchedSum;

  RequestBatch(Executor callbackExecutor) {
    this.callbackExecutor = callbackExecutor;
  }

  /** Returns the size of the request's command or query. */
  static int getRequestBytes(Request request) {
    return switch (request) {
      case Request.Write write -> write.command().command().length;
      case Request.Read read -> read.query().length;
      default -> 0;
    };
  }

  void addRequest(Request request, Consumer<Outcome> callback) {
    requests.add(request);
    callbacks.add(callback);
    sizeBytes += getRequestBytes(request);
  }

  /** Loads the requests into this processor's cache. In a short loop the cache misses overlap. */
  void prefetchRequests() {
    long sum = 0;
    for (Request request : requests) {
      sum += getRequestBytes(request);
    }
    prefetchedSum = sum;
  }

  int getRequestCount() {
    return requests.size();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  Request getRequest(int index) {
    return requests.get(index);
  }

  /** Returns the callbacks, in the order of the requests. */
  List<Consumer<Outcome>> getCallbacks() {
    return callbacks;
  }

  Executor getCallbackExecutor() {
    return callbackExecutor;
  }
}
