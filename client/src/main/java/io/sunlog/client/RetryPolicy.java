package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sunlog.api.ChangeFields;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.concurrent.ThreadLocalRandom;

/** Decides which responses are retried, when, and which result the caller gets. */
final class RetryPolicy {
  private static final long FIRST_BACKOFF_NANOS = MILLISECONDS.toNanos(100);
  private static final long MAX_BACKOFF_NANOS = MILLISECONDS.toNanos(2_000);

  private RetryPolicy() {}

  static boolean isRetryable(Response response) {
    return switch (response.getOutcome()) {
      case OUTCOME_OK, OUTCOME_REJECTED, OUTCOME_INVALID -> false;
      default -> !response.getReason().equals("session_expired");
    };
  }

  static boolean isOverloaded(Response response) {
    return response.getReason().equals(Responses.OVERLOADED);
  }

  /**
   * Returns a random delay in the upper half of a limit that doubles with each attempt. A first
   * attempt that reached no replica is repeated without a delay.
   */
  static long drawBackoffNanos(int attemptCount, Response response) {
    if (attemptCount == 1 && response.getReason().equals("unreachable")) {
      return 0;
    }
    long limitNanos =
        Math.min(MAX_BACKOFF_NANOS, FIRST_BACKOFF_NANOS << Math.min(attemptCount - 1, 16));
    return ThreadLocalRandom.current().nextLong(limitNanos / 2, limitNanos);
  }

  /**
   * Returns the response to report for {@code call}. If an earlier attempt may take effect, a
   * refusal that did not come from the log says nothing about the write, which stays unknown. It
   * keeps the reason {@code invalid_client_id}: after a restore, no resend can run the write. An
   * operator's change that is {@code refused} has that result in every attempt.
   */
  static Response getFinalResponse(Call call, Response response) {
    if (call.uncertain
        && response.getOutcome() == Outcome.OUTCOME_INVALID
        && !response.getReason().equals("sequence_reused")
        && !(ChangeFields.isChange(call.request) && response.getReason().equals("refused"))) {
      return Responses.createUnknown(
          response.getReason().equals("invalid_client_id") ? response.getReason() : "unconfirmed",
          "an earlier attempt may take effect; the last was "
              + new SunlogException(response).getMessage());
    }
    return response;
  }
}
