package io.sunlog.checker;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The time, on the clients' clock, before which each live hold must not expire. */
final class HoldLifetimes {
  private final Map<String, Lifetime> lifetimesByHoldId = new HashMap<>();

  /** {@code endNanos} is the invocation of a hold or an extension plus its {@code ttlSeconds}. */
  record Lifetime(String holdId, int ttlSeconds, long endNanos) {}

  /** Updates the lifetimes for a write that took effect and was sent by {@code sender}. */
  void handleWrite(Request write, Response result, @Nullable Operation sender) {
    if (result.hasHoldResult() && sender != null) {
      String holdId = result.getHoldResult().getHoldId();
      int ttlSeconds = Requests.getTtlSeconds(write);
      long endNanos = sender.invokeNanos() + TimeUnit.SECONDS.toNanos(ttlSeconds);
      lifetimesByHoldId.merge(
          holdId,
          new Lifetime(holdId, ttlSeconds, endNanos),
          (first, second) -> first.endNanos() >= second.endNanos() ? first : second);
    } else if (write.hasPurchaseHold()) {
      lifetimesByHoldId.remove(write.getPurchaseHold().getHoldId());
    } else if (write.hasReleaseHold()) {
      lifetimesByHoldId.remove(write.getReleaseHold().getHoldId());
    }
  }

  @Nullable Lifetime removeLifetime(String holdId) {
    return lifetimesByHoldId.remove(holdId);
  }
}
