package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.Response;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The recent clock tokens of one gateway. A read may use a lease only if it returns one. They come
 * from the status probes, so that every connection, an idle client and a failover's target have
 * one. Owned by the event loop.
 */
final class ClockTokens {
  /** Covers the longest minimum age at the shortest probe interval. */
  private static final int MAX_WAITING_TOKEN_COUNT = 64;

  /** A token is replaced this long before its expiry, even by one with a longer round trip. */
  private static final long REPLACEMENT_MARGIN_MILLIS = 1_000;

  /** The share of a token's age that a gateway deducts from a lease for clock drift. */
  private static final double DRIFT_SHARE = 0.1;

  /** The monotonic clock stops while the machine is suspended; the wall clock can be set back. */
  record Timestamp(long monotonicNanos, long wallMillis) {
    static Timestamp readClocks() {
      return new Timestamp(System.nanoTime(), System.currentTimeMillis());
    }

    /** Returns the time since {@code start} on the clock that advanced most, rounded up. */
    long getMillisSince(Timestamp start) {
      long monotonicMillis = NANOSECONDS.toMillis(monotonicNanos - start.monotonicNanos);
      return Math.max(monotonicMillis, wallMillis - start.wallMillis) + 1;
    }
  }

  private record Token(String text, Timestamp requestTime, long roundTripNanos, long usableNanos) {
    /** A token shortens a lease by up to its round trip, and by the drift over its age. */
    boolean shortensLeaseLessThan(Token older) {
      long ageDifferenceNanos = requestTime.monotonicNanos - older.requestTime.monotonicNanos;
      return (double) (roundTripNanos - older.roundTripNanos) <= DRIFT_SHARE * ageDifferenceNanos;
    }
  }

  /** The tokens that have not reached their minimum age, oldest first. */
  private final ArrayDeque<Token> waitingTokens = new ArrayDeque<>();

  private @Nullable Token selectedToken;

  /** Keeps the token of {@code response}, whose request was sent after {@code requestTime}. */
  void recordResponse(Response response, Timestamp requestTime, Timestamp now) {
    updateSelection(now);
    if (!response.getClockToken().isEmpty() && waitingTokens.size() < MAX_WAITING_TOKEN_COUNT) {
      waitingTokens.add(
          new Token(
              response.getClockToken(),
              requestTime,
              now.monotonicNanos - requestTime.monotonicNanos,
              now.monotonicNanos + MILLISECONDS.toNanos(response.getClockMinAgeMs())));
    }
  }

  /** Returns the fields for reads that are sent at {@code now}, or null if no token is usable. */
  @Nullable ClockFields selectFields(Timestamp now) {
    updateSelection(now);
    if (selectedToken == null) {
      return null;
    }
    long elapsedMillis = now.getMillisSince(selectedToken.requestTime);
    return elapsedMillis > ClockFields.MAX_ELAPSED_MILLIS
        ? null
        : new ClockFields(selectedToken.text, elapsedMillis);
  }

  private void updateSelection(Timestamp now) {
    while (!waitingTokens.isEmpty()
        && now.monotonicNanos - waitingTokens.element().usableNanos >= 0) {
      Token token = waitingTokens.remove();
      if (selectedToken == null
          || token.shortensLeaseLessThan(selectedToken)
          || now.getMillisSince(selectedToken.requestTime)
              > ClockFields.MAX_ELAPSED_MILLIS - REPLACEMENT_MARGIN_MILLIS) {
        selectedToken = token;
      }
    }
  }
}
