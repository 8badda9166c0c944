package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Repeated ReadLog requests, for HTTP, which has no streaming feed. */
final class PollingPageSource implements PageSource {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final int DEFAULT_LIMIT = 1000;

  private final SunlogClient client;
  private final Endpoint endpoint;
  private final int maxLimit;
  private ReadLogRequest nextRequest;
  private long requestNanos;
  private long nextRequestNanos = System.nanoTime();
  private @Nullable CompletableFuture<Result<Response>> pendingResult;

  PollingPageSource(SunlogClient client, Endpoint endpoint, ReadLogRequest request) {
    this.client = client;
    this.endpoint = endpoint;
    this.maxLimit = request.getLimit() == 0 ? DEFAULT_LIMIT : request.getLimit();
    this.nextRequest = request;
  }

  @Override
  public @Nullable Response pollResponse(long timeoutNanos) throws InterruptedException {
    if (pendingResult == null) {
      long delayNanos = nextRequestNanos - System.nanoTime();
      if (delayNanos > 0) {
        NANOSECONDS.sleep(Math.min(delayNanos, timeoutNanos));
        return null;
      }
      Request request = Request.newBuilder().setReadLog(nextRequest).build();
      requestNanos = System.nanoTime();
      pendingResult = client.executeAt(endpoint, request, Function.identity());
    }
    Response response;
    try {
      response = pendingResult.get(timeoutNanos, NANOSECONDS).response();
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      throw new IllegalStateException("the ReadLog request to " + endpoint + " failed", e);
    }
    boolean tooLarge = response.getReason().equals("timeout") && getTransferNanos() > 0;
    pendingResult = null;
    if (tooLarge && nextRequest.getLimit() != 1) {
      nextRequest = nextRequest.toBuilder().setLimit(1).build();
      return null;
    }
    raiseLimitIfFast();
    long nextIndex = Math.max(nextRequest.getFrom(), response.getLogPage().getNextIndex());
    nextRequest = nextRequest.toBuilder().setFrom(nextIndex).build();
    if (nextIndex > response.getIndex()) {
      nextRequestNanos = System.nanoTime() + POLL_INTERVAL_NANOS;
    }
    return response;
  }

  /** Doubles a lowered limit if a page of twice the size fits well within the client timeout. */
  private void raiseLimitIfFast() {
    if (System.nanoTime() - requestNanos < client.getTimeout().toNanos() / 8) {
      int limit = Math.min(maxLimit, 2 * nextRequest.getLimit());
      nextRequest = nextRequest.toBuilder().setLimit(limit).build();
    }
  }

  @Override
  public long getResponseNanos() {
    return requestNanos;
  }

  @Override
  public boolean hasFallenBehind() {
    return false;
  }

  /** The pool's sockets report their bytes together, so the page of another feed counts too. */
  @Override
  public long getTransferNanos() {
    long bytesNanos = client.getGateway(endpoint).partialResponseNanos;
    return pendingResult == null ? 0 : PageSource.measureTransfer(requestNanos, bytesNanos);
  }

  @Override
  public void close() {
    if (pendingResult != null) {
      pendingResult.cancel(false);
    }
    pendingResult = null;
  }
}
