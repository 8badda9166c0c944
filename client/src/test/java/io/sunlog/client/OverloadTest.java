package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.client.transport.Responses;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class OverloadTest extends ClientFixture {
  @Test
  void retriesABriefOverloadAndReportsALastingOneAfterOneAttempt() throws Exception {
    Map<Integer, Integer> attemptCountsBySeat = new ConcurrentHashMap<>();
    startReplica("r", 0).handler =
        request -> {
          attemptCountsBySeat.merge(request.getGetSeat().getSeat(), 1, Integer::sum);
          return Responses.createUnknown("overloaded", "");
        };
    AsyncInventory inventory = connectClient().getAsyncInventory();
    CompletableFuture<Result<?>> unretriedResult = new CompletableFuture<>();

    // The load lasts until a request ends after one attempt, or until the fixture's timeout.
    for (int seat = 0; !unretriedResult.isDone(); seat++) {
      int requestedSeat = seat;
      var unused =
          inventory
              .getSeat("e", seat)
              .thenAccept(
                  result -> {
                    if (attemptCountsBySeat.getOrDefault(requestedSeat, 0) == 1) {
                      unretriedResult.complete(result);
                    }
                  });
      Thread.sleep(20);
    }

    assertThat(unretriedResult.get()).isInstanceOf(Result.Unknown.class);
    assertThat(unretriedResult.get().getReason()).isEqualTo("overloaded");
    assertThat(attemptCountsBySeat.get(0)).isGreaterThan(1);
  }
}
