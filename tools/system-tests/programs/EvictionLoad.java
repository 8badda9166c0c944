import io.sunlog.api.v1.*;
import io.sunlog.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/**
 * Uses more client ids and result bytes than the cluster keeps, resends writes of all ages, and
 * checks the responses against each replica's change feed. Argument: GRPC_ENDPOINTS
 */
public final class EvictionLoad {
  private static final class Write {
    Request request;
    long index;
    int resultHash;
    boolean expired;

    /** The index of a write that was submitted after this one was reported as expired. */
    long indexAfterExpiry = Long.MAX_VALUE;
  }

  private static final Map<String, Write> WRITES_BY_IDENTITY = new ConcurrentHashMap<>();
  private static final List<Write> WRITES = Collections.synchronizedList(new ArrayList<>());
  private static final Queue<Write> EXPIRED_WRITES = new ConcurrentLinkedQueue<>();
  private static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
  private static final Semaphore PERMITS = new Semaphore(1500);
  private static SunlogClient client;

  public static void main(String[] arguments) throws Exception {
    List<String> endpoints = List.of(arguments[0].split(","));
    client = SunlogClient.connect(new ClientOptions(endpoints).setTimeout(Duration.ofSeconds(2)));
    Inventory setup =
        SunlogClient.connect(new ClientOptions(endpoints).setTimeout(Duration.ofSeconds(60)))
            .getInventory();
    setup
        .createEvent(
            CreateEventRequest.newBuilder()
                .setEventId("e")
                .addSections(Section.newBuilder().setName("floor").setSeats(10_000_000))
                .build())
        .getValueOrThrow();
    IO.println("started");
    Random random = new Random(1);
    for (long count = 0; count % 100 != 0 || System.in.available() == 0; count++) {
      PERMITS.acquire();
      int writeCount = WRITES.size();
      if (writeCount > 0 && random.nextInt(3) == 0) {
        sendWrite(WRITES.get(random.nextInt(writeCount))).thenRun(PERMITS::release);
      } else {
        startSession(random.nextInt(8) == 0 ? 600 : 1).thenRun(PERMITS::release);
      }
      if (count % 2000 == 0) {
        recordExpiryBound();
      }
    }
    PERMITS.acquire(1500);
    long lastIndex = 0;
    // The idle session has been evicted, so its first write is session_expired.
    while (lastIndex == 0) {
      lastIndex = setup.appendRecord(com.google.protobuf.ByteString.EMPTY).getIndex();
    }
    Set<Long> hashes = new HashSet<>();
    for (String endpoint : endpoints) {
      hashes.add(checkFeed(endpoint, lastIndex));
    }
    if (hashes.size() > 1) {
      incrementCount("VIOLATION feeds differ");
    }
    IO.println("finished lastIndex=" + lastIndex + " writes=" + WRITES.size() + " " + COUNTS);
    System.exit(0);
  }

  private static CompletableFuture<Void> startSession(int seatCount) {
    Request create =
        Request.newBuilder().setCreateClient(CreateClientRequest.getDefaultInstance()).build();
    return client
        .getDefaultSession()
        .executeRequest(create)
        .thenCompose(
            result -> {
              String clientId = result.response().getClient().getClientId();
              if (clientId.isEmpty()) {
                return CompletableFuture.completedFuture(null);
              }
              Write write = new Write();
              write.request =
                  Request.newBuilder()
                      .setCreateHold(
                          CreateHoldRequest.newBuilder()
                              .setClientId(clientId)
                              .setSequence(1)
                              .setEventId("e")
                              .setBuyer(clientId)
                              .setCount(seatCount)
                              .setTtlS(1))
                      .build();
              if (WRITES_BY_IDENTITY.put(clientId, write) != null) {
                incrementCount("VIOLATION client id issued twice");
              }
              WRITES.add(write);
              return sendWrite(write);
            });
  }

  private static CompletableFuture<Void> sendWrite(Write write) {
    return client
        .getDefaultSession()
        .executeRequest(write.request)
        .thenAccept(
            result -> {
              incrementCount(result.getClass().getSimpleName() + " " + result.getReason());
              if (result instanceof Result.Ok || result instanceof Result.Rejected) {
                if (write.index != 0 && write.resultHash != hashResult(result.response())) {
                  incrementCount("VIOLATION a resend has another result");
                }
                write.index = result.getIndex();
                write.resultHash = hashResult(result.response());
              } else if (result instanceof Result.Invalid) {
                incrementCount("VIOLATION a valid write is invalid");
              } else if (result.getReason().equals("session_expired") && !write.expired) {
                write.expired = true;
                EXPIRED_WRITES.add(write);
              }
            });
  }

  private static void recordExpiryBound() {
    List<Write> expired = new ArrayList<>();
    for (Write write = EXPIRED_WRITES.poll(); write != null; write = EXPIRED_WRITES.poll()) {
      expired.add(write);
    }
    client
        .getAsyncInventory()
        .appendRecord(com.google.protobuf.ByteString.EMPTY)
        .thenAccept(
            result -> {
              if (result instanceof Result.Ok) {
                expired.forEach(write -> write.indexAfterExpiry = result.getIndex());
              }
            });
  }

  /** Returns a hash of the replica's entries through lastIndex. */
  private static long checkFeed(String endpoint, long lastIndex) throws InterruptedException {
    Set<Write> executed = new HashSet<>();
    long hash = 0;
    var options = new ClientOptions(List.of(endpoint)).setTimeout(Duration.ofSeconds(90));
    try (SunlogClient reader = SunlogClient.connect(options);
        ChangeFeed feed = reader.openChangeFeed(1)) {
      while (feed.getNextIndex() <= lastIndex) {
        for (LogEntry entry : feed.pollEntries(Duration.ofSeconds(1))) {
          hash = entry.getIndex() <= lastIndex ? 31 * hash + entry.hashCode() : hash;
          Write write = WRITES_BY_IDENTITY.get(entry.getWrite().getClientId());
          if (write == null) {
            continue;
          } else if (!executed.add(write)) {
            incrementCount("VIOLATION executed twice");
          } else if (entry.getIndex() > write.indexAfterExpiry) {
            incrementCount("VIOLATION executed after session_expired");
          } else if (write.index != 0
              && write.resultHash != hashResult(entry.getWrite().getResult())) {
            incrementCount("VIOLATION the result differs from the feed");
          }
        }
      }
    }
    if (WRITES.stream().anyMatch(write -> write.index != 0 && !executed.contains(write))) {
      incrementCount("VIOLATION an answered write is not in the feed");
    }
    return hash;
  }

  private static int hashResult(Response response) {
    return Objects.hash(
        response.getIndex(), response.getReason(), response.getHoldResult().getSeatsList());
  }

  private static void incrementCount(String name) {
    COUNTS.computeIfAbsent(name, _ -> new LongAdder()).increment();
  }
}
