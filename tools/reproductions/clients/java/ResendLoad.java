import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import io.sunlog.client.security.Credentials;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Orders with duplicate resends and large reads on all transports, checked against the feed. */
public final class ResendLoad {
  static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
  static final Map<String, OrderResult> CONFIRMED = new ConcurrentHashMap<>();
  static final Set<String> WITHOUT_EFFECT = ConcurrentHashMap.newKeySet();
  static final AtomicInteger MAX_SOLD_SEAT = new AtomicInteger(-1);
  static final AtomicLong BUYER_COUNT = new AtomicLong();

  static void addCount(String key) {
    COUNTS.computeIfAbsent(key, _ -> new LongAdder()).increment();
  }

  static void reportViolation(String kind, Object detail) {
    addCount("VIOLATION " + kind);
    if (COUNTS.get("VIOLATION " + kind).sum() < 4)
      System.out.println("violation " + kind + " " + detail);
  }

  static void runWrites(String name, SunlogClient client) {
    Session session =
        ThreadLocalRandom.current().nextBoolean()
            ? client.createSession()
            : client.getDefaultSession();
    Map<String, CompletableFuture<Result<Response>>> pending = new HashMap<>();
    for (int count = 0; count < 30; count++) {
      String buyer = "b" + BUYER_COUNT.incrementAndGet();
      pending.put(
          buyer,
          session.executeRequest(
              Request.newBuilder()
                  .setCreateOrder(
                      CreateOrderRequest.newBuilder().setEventId("e").setBuyer(buyer).setCount(1))
                  .build()));
    }
    List<CompletableFuture<?>> resends = new ArrayList<>();
    pending.forEach(
        (buyer, future) -> {
          Result<Response> result = future.join();
          recordResponse(name + " write", buyer, result.response());
          if (result instanceof Result.Unknown<Response> unknown) {
            if (unknown.getWriteIdentity().isEmpty()
                && ThreadLocalRandom.current().nextInt(4) == 0) {
              WITHOUT_EFFECT.add(buyer);
              return;
            }
            for (Session other :
                List.of(session, client.createSession(), client.getDefaultSession())) {
              resends.add(
                  other
                      .resendWrite(unknown)
                      .thenAccept(
                          resent -> recordResponse(name + " resend", buyer, resent.response())));
            }
          }
        });
    resends.forEach(CompletableFuture::join);
  }

  static void recordResponse(String name, String buyer, Response response) {
    addCount(name + " " + response.getOutcome().name().substring(8) + " " + response.getReason());
    if (response.getOutcome() == Outcome.OUTCOME_OK) {
      OrderResult earlier = CONFIRMED.putIfAbsent(buyer, response.getOrderResult());
      if (earlier != null && !earlier.equals(response.getOrderResult()))
        reportViolation("two results", buyer);
      MAX_SOLD_SEAT.accumulateAndGet(response.getOrderResult().getSeats(0), Math::max);
    } else if (response.getOutcome() != Outcome.OUTCOME_UNKNOWN) {
      WITHOUT_EFFECT.add(buyer);
    }
  }

  static void runRead(String name, SunlogClient client) {
    int soldSeat = MAX_SOLD_SEAT.get();
    int count = ThreadLocalRandom.current().nextBoolean() ? 100_000 : 10;
    int from = Math.max(0, soldSeat - ThreadLocalRandom.current().nextInt(count));
    var result = client.getInventory().getSeatRange("e", from, count);
    addCount(name + " read " + result.getClass().getSimpleName() + " " + result.getReason());
    if (result instanceof Result.Ok<SeatRange> ok) {
      String states = ok.value().getStates();
      if (ok.value().getFrom() != from || states.length() != count)
        reportViolation("wrong range", from);
      else if (!states.startsWith("s".repeat(soldSeat + 1 - from)))
        reportViolation("stale read", soldSeat);
      else if (states.contains("fs")) reportViolation("torn read", from);
    }
  }

  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        Credentials.readFiles(
            Path.of(arguments[2], "ca.crt"), Path.of(arguments[2], "admin.token"));
    long deadlineMillis = System.currentTimeMillis() + 1000L * Integer.parseInt(arguments[3]);
    List<Thread> workers = new ArrayList<>();
    List<Thread> consumers = new ArrayList<>();
    AtomicLong lastIndex = new AtomicLong(Long.MAX_VALUE);
    SunlogClient lastFeedClient = null;
    for (Transport transport : Transport.values()) {
      List<String> endpoints = List.of(arguments[transport == Transport.HTTP ? 1 : 0].split(","));
      SunlogClient client =
          SunlogClient.connect(
              new ClientOptions(endpoints)
                  .setTransport(transport)
                  .setCredentials(credentials)
                  .setConnectionsPerReplica(transport == Transport.HTTP ? 32 : 2)
                  .setMaxInFlightRequests(100)
                  .setTimeout(Duration.ofMillis(1500)));
      for (int index = 0; index < 8; index++) {
        boolean writes = index < 4;
        workers.add(
            Thread.ofPlatform()
                .start(
                    () -> {
                      while (System.currentTimeMillis() < deadlineMillis) {
                        long startMillis = System.currentTimeMillis();
                        if (writes) runWrites(transport.name(), client);
                        else runRead(transport.name(), client);
                        if (System.currentTimeMillis() - startMillis > 6000)
                          reportViolation("late result", transport);
                        java.util.concurrent.locks.LockSupport.parkNanos(20_000_000);
                      }
                    }));
      }
      SunlogClient feedClient =
          SunlogClient.connect(
              new ClientOptions(endpoints).setTransport(transport).setCredentials(credentials));
      lastFeedClient = feedClient;
      consumers.add(
          Thread.ofPlatform()
              .uncaughtExceptionHandler((_, failure) -> reportViolation("feed failure", failure))
              .start(
                  () -> {
                    Map<String, OrderResult> orders = new HashMap<>();
                    try (ChangeFeed feed =
                        feedClient.openChangeFeed(
                            ReadLogRequest.newBuilder()
                                .setFrom(1)
                                .setEvent(transport == Transport.GRPC ? "e" : "")
                                .build())) {
                      while (feed.getNextIndex() <= lastIndex.get()) {
                        try {
                          for (LogEntry entry : feed.pollEntries(Duration.ofMillis(200))) {
                            if (entry.getWrite().getResult().hasOrderResult()
                                && orders.put(
                                        entry.getWrite().getRequest().getCreateOrder().getBuyer(),
                                        entry.getWrite().getResult().getOrderResult())
                                    != null) {
                              reportViolation("duplicate order", entry);
                            }
                          }
                        } catch (SunlogException failure) {
                          if (!failure
                              .getResponse()
                              .getReason()
                              .equals(ChangeFeed.FEED_UNAVAILABLE)) throw failure;
                          addCount("feed_unavailable");
                        }
                      }
                    } catch (InterruptedException failure) {
                      throw new IllegalStateException(failure);
                    }
                    CONFIRMED.forEach(
                        (buyer, order) -> {
                          if (!order.equals(orders.get(buyer)))
                            reportViolation("lost order", buyer);
                        });
                    WITHOUT_EFFECT.forEach(
                        buyer -> {
                          if (orders.containsKey(buyer))
                            reportViolation("failed write has an effect", buyer);
                        });
                    System.out.println(
                        transport
                            + " feed has "
                            + orders.size()
                            + " orders; confirmed "
                            + CONFIRMED.size());
                  }));
    }
    System.out.println("started");
    for (Thread worker : workers) worker.join();
    Result<Response> barrier;
    do {
      barrier =
          lastFeedClient
              .getDefaultSession()
              .executeRequest(
                  Request.newBuilder()
                      .setAppendRecord(AppendRecordRequest.getDefaultInstance())
                      .build())
              .join();
    } while (!(barrier instanceof Result.Ok));
    lastIndex.set(barrier.response().getIndex());
    for (Thread consumer : consumers) consumer.join();
    COUNTS.forEach((key, count) -> System.out.println(key + ": " + count));
    System.out.println(
        "result " + COUNTS.keySet().stream().filter(key -> key.startsWith("VIOLATION")).toList());
    System.exit(0);
  }
}
