package io.sunlog.server.stream;

import io.sunlog.api.v1.Response;
import io.sunlog.server.translation.Responses;
import org.jspecify.annotations.Nullable;

/** Bounds the seats of all watched events, each of which takes about 8 bytes. It is thread-safe. */
final class SeatBudget {
  private final long maxSeatCount;
  private final Runnable overloadRecorder;
  private long seatCount;

  SeatBudget(long maxSeatCount, Runnable overloadRecorder) {
    this.maxSeatCount = maxSeatCount;
    this.overloadRecorder = overloadRecorder;
  }

  /** Adds {@code addedCount}, which may be negative, and returns null; or returns the refusal. */
  synchronized @Nullable Response reserveSeats(int addedCount) {
    if (seatCount + addedCount <= maxSeatCount) {
      seatCount += addedCount;
      return null;
    }
    overloadRecorder.run();
    return Responses.createUnknown(
            Responses.OVERLOADED,
            "the watched events may have %d seats in all, but would have %d"
                .formatted(maxSeatCount, seatCount + addedCount))
        .build();
  }
}
