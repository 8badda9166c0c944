package io.sunlog.bench.operation;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.OrderResult;
import io.sunlog.bench.workload.EventLayout;
import io.sunlog.client.AsyncInventory;
import io.sunlog.client.Result;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An event with sections of 1,000 seats, a buyer limit and a periodic pattern of sold seats. A
 * mapped section has 12 uneven rows, 8 aisles and one of three tiers.
 */
record SampleEvent(String id, int seatCount, Occupancy occupancy, boolean mapped) {
  private static final int MAX_PENDING_ORDERS = 512;

  /** In each run of {@code period} seats, one order has the first {@code soldCount}. */
  enum Occupancy {
    EMPTY("empty", 1, 0),
    FRAGMENTED("fragmented", 4, 3),
    NEARLY_SOLD_OUT("nearly sold out", 100, 98);

    final String label;
    final int period;
    final int soldCount;

    Occupancy(String label, int period, int soldCount) {
      this.label = label;
      this.period = period;
      this.soldCount = soldCount;
    }
  }

  CreateEventRequest defineEvent(String eventId) {
    EventLayout layout = mapped ? EventLayout.MAPPED : EventLayout.UNIFORM;
    return layout.defineEvent(seatCount).setEventId(eventId).setMaxSeatsPerBuyer(100).build();
  }

  void createEvent(AsyncInventory inventory) {
    inventory.createEvent(defineEvent(id)).join().getValueOrThrow();
    Queue<CompletableFuture<Result<OrderResult>>> orders = new ArrayDeque<>();
    for (int first = 0; occupancy.soldCount > 0 && first < seatCount; first += occupancy.period) {
      var order = CreateOrderRequest.newBuilder().setEventId(id).setBuyer("buyer-" + first);
      IntStream.range(first, first + occupancy.soldCount).forEach(order::addSeats);
      orders.add(inventory.createOrder(order.build()));
      if (orders.size() == MAX_PENDING_ORDERS) {
        orders.remove().join().getValueOrThrow();
      }
    }
    orders.forEach(order -> order.join().getValueOrThrow());
  }

  int drawFreeSeat(RandomGenerator random) {
    return random.nextInt(seatCount / occupancy.period) * occupancy.period + occupancy.soldCount;
  }
}
