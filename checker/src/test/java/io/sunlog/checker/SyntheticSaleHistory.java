package io.sunlog.checker;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Section;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * Writes a valid history shaped like three consecutive sales, to measure the checker. Arguments:
 * the output directory, the operation count, and optionally the operations a second (40,000) and
 * the events of a sale (24).
 */
final class SyntheticSaleHistory {
  private static final int CATALOG_EVENTS = 2000;
  private static final int TTL_SECONDS = 30;

  private final SplittableRandom random = new SplittableRandom(1);
  private final long stepNanos;
  private final int eventsPerSale;
  private final int saleEventCount;
  private final SequentialServer server;
  private final HistoryWriter<Operation> part;
  private final long[] sequences = new long[30_000];
  private final Queue<Operation> inFlight =
      new PriorityQueue<>(Comparator.comparingLong(Operation::completeNanos));
  private final Queue<Reservation> holds = new ArrayDeque<>();
  private final Queue<Reservation> abandonedHolds = new ArrayDeque<>();
  private final Queue<Reservation> orders = new ArrayDeque<>();
  private long nowNanos;

  private record Reservation(String eventId, String id, long createdNanos) {}

  private SyntheticSaleHistory(
      HistoryWriter<Operation> part, HistoryWriter<LogEntry> feed, int rate, int eventsPerSale) {
    stepNanos = 1_000_000_000L / rate;
    this.eventsPerSale = eventsPerSale;
    saleEventCount = 3 * eventsPerSale;
    this.part = part;
    server = new SequentialServer(feed::append);
  }

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    int rate = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 40_000;
    int eventsPerSale = arguments.length > 3 ? Integer.parseInt(arguments[3]) : 24;
    try (HistoryWriter<Operation> part = HistoryWriter.createPart(directory, "synthetic");
        HistoryWriter<LogEntry> feed = HistoryWriter.createFeed(directory)) {
      new SyntheticSaleHistory(part, feed, rate, eventsPerSale)
          .writeOperations(Long.parseLong(arguments[1]));
      System.out.println("append blocked for " + part.getBlockedNanos() / 1_000_000 + " ms");
    }
  }

  private void writeOperations(long operationCount) {
    for (int event = 0; event < saleEventCount + CATALOG_EVENTS; event++) {
      Request.Builder request = Request.newBuilder();
      for (int section = 0; section < getSeatCount(event) / 1000; section++) {
        request
            .getCreateEventBuilder()
            .setEventId("event-" + event)
            .addSections(Section.newBuilder().setName("s" + section).setSeats(1000));
      }
      executeRequest(request.build());
    }
    for (long i = (long) saleEventCount + CATALOG_EVENTS; i < operationCount; i++) {
      int sale = (int) (3 * i / operationCount);
      int event =
          random.nextDouble() < 0.78
              ? eventsPerSale * sale + drawZipf(eventsPerSale)
              : saleEventCount + drawZipf(CATALOG_EVENTS);
      int block = 100 * drawZipf(getSeatCount(event) / 100);
      executeRequest(
          random.nextInt(5) == 0
              ? drawWrite("event-" + event, block)
              : drawRead("event-" + event, block));
      Reservation hold = abandonedHolds.peek();
      if (hold != null && nowNanos - hold.createdNanos() > (TTL_SECONDS + 1) * 1_000_000_000L) {
        server.expireHold(hold.eventId(), abandonedHolds.remove().id(), nowNanos / 1_000_000);
      }
    }
    inFlight.forEach(part::append);
  }

  private int getSeatCount(int event) {
    return event < saleEventCount ? 60_000 : 2000;
  }

  private int drawZipf(int bound) {
    return (int) Math.pow(bound + 1, random.nextDouble()) - 1;
  }

  private Request drawRead(String eventId, int block) {
    Request.Builder request = Request.newBuilder();
    double kind = random.nextDouble();
    if (kind < 0.6) {
      request.getGetSeatBuilder().setEventId(eventId).setSeat(block + random.nextInt(100));
    } else if (kind < 0.95) {
      request.getGetSeatRangeBuilder().setEventId(eventId).setFrom(block).setCount(100);
    } else {
      request.getGetEventBuilder().setEventId(eventId);
    }
    return request.build();
  }

  private Request drawWrite(String eventId, int block) {
    Request.Builder request = Request.newBuilder();
    double kind = random.nextDouble();
    Reservation target = kind < 0.48 ? holds.poll() : kind < 0.5 ? orders.poll() : null;
    if (target == null) {
      var hold =
          request.getCreateHoldBuilder().setEventId(eventId).setBuyer("buyer").setTtlS(TTL_SECONDS);
      if (random.nextBoolean()) {
        hold.setCount(random.nextInt(1, 5)).setSection("s" + block / 1000);
      } else {
        hold.addSeats(block + random.nextInt(100));
      }
    } else if (kind < 0.35) {
      request
          .getPurchaseHoldBuilder()
          .setEventId(target.eventId())
          .setBuyer("buyer")
          .setHoldId(target.id());
    } else if (kind < 0.48) {
      request
          .getReleaseHoldBuilder()
          .setEventId(target.eventId())
          .setBuyer("buyer")
          .setHoldId(target.id());
    } else {
      request
          .getRefundOrderBuilder()
          .setEventId(target.eventId())
          .setBuyer("buyer")
          .setOrderId(target.id());
    }
    return request.build();
  }

  private void executeRequest(Request body) {
    nowNanos += stepNanos;
    Request request = body;
    if (WriteIdentity.isWrite(body)) {
      int client = random.nextInt(sequences.length);
      request = new WriteIdentity("client-id-" + client, ++sequences[client], 0).applyTo(body);
    }
    Response response = server.executeRequest(request, nowNanos / 1_000_000);
    String eventId = Requests.getEventId(request);
    if (response.hasHoldResult()) {
      (random.nextInt(20) == 0 ? abandonedHolds : holds)
          .add(new Reservation(eventId, response.getHoldResult().getHoldId(), nowNanos));
    } else if (response.hasOrderResult()) {
      orders.add(new Reservation(eventId, response.getOrderResult().getOrderId(), nowNanos));
    }
    inFlight.add(
        new Operation(request, response, nowNanos - drawDelayNanos(), nowNanos + drawDelayNanos()));
    while (inFlight.element().completeNanos() < nowNanos) {
      part.append(inFlight.remove());
    }
  }

  /** Mostly up to 100 ms; one delay in 1,000 is up to 15 s. */
  private long drawDelayNanos() {
    return random.nextLong(random.nextInt(1000) == 0 ? 15_000_000_000L : 100_000_000L);
  }
}
