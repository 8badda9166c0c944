package io.sunlog.bench.load;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Bounds the concurrency of requests that precede the load, all of which must succeed. */
final class SetupRequests {
  private static final int MAX_IN_FLIGHT = 512;

  private final String purpose;
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
  private volatile @Nullable Response failure;

  SetupRequests(String purpose) {
    this.purpose = purpose;
  }

  /** Waits until another request may be sent. */
  void beginRequest() throws IOException, InterruptedException {
    permits.acquire();
    requireSuccess();
  }

  void endRequest(Response response) {
    if (response.getOutcome() != Outcome.OUTCOME_OK) {
      failure = response;
    }
    permits.release();
  }

  /** Waits for all responses, which the client timeout bounds. */
  void awaitAll() throws IOException, InterruptedException {
    permits.acquire(MAX_IN_FLIGHT);
    permits.release(MAX_IN_FLIGHT);
    requireSuccess();
  }

  private void requireSuccess() throws IOException {
    Response response = failure;
    if (response != null) {
      throw new IOException(
          "%s failed: %s %s".formatted(purpose, response.getReason(), response.getMessage()));
    }
  }
}
