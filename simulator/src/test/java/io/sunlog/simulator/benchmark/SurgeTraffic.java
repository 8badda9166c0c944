package io.sunlog.simulator.benchmark;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log and the queries of workloads/surge.yaml's three sales at 200,000 writes a second. */
final class SurgeTraffic {
  /** One entry covers a millisecond. */
  static final int COMMANDS_PER_ENTRY = 200;

  private static final int CLIENT_COUNT = 30_000;
  private static final int REGION_COUNT = 5;
  private static final double HOT_REGION_SHARE = 0.75;
  private static final int SALE_COUNT = 3;
  private static final int SECTION_SEATS = 1000;
  private static final int BLOCK_SEATS = 100;
  private static final double SALE_SHARE = 0.78;
  private static final int RESPONSE_MILLIS = 40;

  /** The workload, or a variant of it. */
  enum Variant {
    SURGE,
    /** Uniform over events and seats, so that most writes succeed and few hit a cache. */
    UNIFORM,
    /** As {@link #UNIFORM}, but half of the holds are abandoned and expire after 10 s. */
    EXPIRING,
    /** One session with 1,024 writes in flight. */
    PIPELINED,
    /** Each sale has one event. */
    HOT_EVENT
  }

  private record Owned(String eventId, String buyer, long id, long timeMillis) {}

  private record EventSet(
      List<String> eventIds,
      double[] eventShares,
      double[] blockShares,
      ArrayDeque<Owned> holds,
      ArrayDeque<Owned> orders) {}

  private final Variant variant;
  private final int durationMillis;
  private final SplittableRandom random;
  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final List<EventSet> sales = new ArrayList<>();
  private final EventSet catalog;
  private final long[] sequences = new long[CLIENT_COUNT];

  /** For each session, the times of its writes that await their responses. */
  private final List<ArrayDeque<Long>> unansweredTimes =
      Stream.generate(() -> new ArrayDeque<Long>(1)).limit(CLIENT_COUNT).toList();

  private final CommandBatchBuilder batch = new CommandBatchBuilder();
  private final List<LogEntry> entries = new ArrayList<>();
  private long index;
  private long timeMillis;

  SurgeTraffic(Variant variant, int durationMillis, long seed) {
    this.variant = variant;
    this.durationMillis = durationMillis;
    random = new SplittableRandom(seed);
    for (int sale = 0; sale < SALE_COUNT; sale++) {
      sales.add(createEvents("sale" + sale, variant == Variant.HOT_EVENT ? 1 : 120, 60_000));
    }
    catalog = createEvents("catalog", 2000, 2000);
  }

  List<LogEntry> generateEntries() {
    for (; timeMillis < durationMillis; timeMillis++) {
      for (int count = 0; count < COMMANDS_PER_ENTRY; count++) {
        addWrite();
      }
      finishEntry();
      if (timeMillis % 50 == 0) {
        for (byte[] expiry : inventory.getDueCommands(timeMillis)) {
          addPayload(new Payload.ScheduledCommand(expiry));
        }
        finishEntry();
      }
    }
    return entries;
  }

  Query drawQuery(long atMillis) {
    EventSet set = drawEventSet(atMillis);
    String eventId = set.eventIds().get(drawIndex(set.eventShares()));
    int firstSeat = BLOCK_SEATS * drawIndex(set.blockShares());
    double kind = random.nextDouble();
    if (kind < 0.6) {
      return new Query.GetSeat(eventId, firstSeat + random.nextInt(BLOCK_SEATS));
    }
    return kind < 0.95
        ? new Query.GetSeatRange(eventId, firstSeat, BLOCK_SEATS)
        : new Query.GetEvent(eventId);
  }

  private EventSet createEvents(String name, int eventCount, int seatCount) {
    List<String> ids =
        IntStream.range(0, eventCount).mapToObj(i -> "run-1a2b3c." + name + "-" + i).toList();
    List<Section> sections =
        IntStream.range(0, seatCount / SECTION_SEATS)
            .mapToObj(i -> new Section("s" + i, SECTION_SEATS, 0))
            .toList();
    ids.forEach(id -> addCommand(0, new Command.CreateEvent(id, sections, 0, true)));
    finishEntry();
    return new EventSet(
        ids,
        computeShares(eventCount),
        computeShares(seatCount / BLOCK_SEATS),
        new ArrayDeque<>(),
        new ArrayDeque<>());
  }

  private void addWrite() {
    EventSet set = drawEventSet(timeMillis);
    int region =
        random.nextDouble() < HOT_REGION_SHARE
            ? (int) (SALE_COUNT * timeMillis / durationMillis)
            : random.nextInt(REGION_COUNT);
    int client = region + REGION_COUNT * random.nextInt(CLIENT_COUNT / REGION_COUNT);
    double kind = random.nextDouble();
    Owned owned = kind < 0.5 ? null : takeOldest(kind < 0.98 ? set.holds() : set.orders());
    if (owned == null) {
      addHold(client, set);
    } else if (kind < 0.85) {
      Command purchase = new Command.PurchaseHold(owned.eventId(), owned.buyer(), owned.id(), "");
      if (addCommand(client, purchase) instanceof Result.Sold) {
        set.orders().addLast(new Owned(owned.eventId(), owned.buyer(), index, timeMillis));
      }
    } else if (kind < 0.98) {
      addCommand(client, new Command.ReleaseHold(owned.eventId(), owned.buyer(), owned.id()));
    } else {
      addCommand(client, new Command.RefundOrder(owned.eventId(), owned.buyer(), owned.id()));
    }
  }

  private void addHold(int client, EventSet set) {
    String eventId = set.eventIds().get(drawIndex(set.eventShares()));
    int firstSeat = BLOCK_SEATS * drawIndex(set.blockShares());
    int count = 1 + random.nextInt(4);
    int start = firstSeat + random.nextInt(BLOCK_SEATS - count + 1);
    SeatSelection selection =
        random.nextBoolean()
            ? new SeatSelection.BestAvailable(count, "s" + firstSeat / SECTION_SEATS, true)
            : new SeatSelection.Named(IntStream.range(start, start + count).toArray());
    String buyer = "buyer-0-" + client;
    boolean expiring = variant == Variant.EXPIRING;
    Result result =
        addCommand(client, new Command.CreateHold(eventId, buyer, selection, expiring ? 10 : 30));
    if (result instanceof Result.Held && !(expiring && random.nextBoolean())) {
      set.holds().addLast(new Owned(eventId, buyer, index, timeMillis));
    }
  }

  private @Nullable Owned takeOldest(ArrayDeque<Owned> pool) {
    return pool.isEmpty() || pool.getFirst().timeMillis() + RESPONSE_MILLIS > timeMillis
        ? null
        : pool.removeFirst();
  }

  private Result addCommand(int client, Command command) {
    int session = variant == Variant.PIPELINED ? 0 : client;
    long sequence = ++sequences[session];
    ArrayDeque<Long> unanswered = unansweredTimes.get(session);
    while (!unanswered.isEmpty()
        && (unanswered.size() == 1024 || unanswered.getFirst() + RESPONSE_MILLIS <= timeMillis)) {
      unanswered.removeFirst();
    }
    unanswered.addLast(timeMillis);
    return addPayload(
        new Payload.ClientCommand(
            new ClientId(0, new SplittableRandom(session).nextLong()),
            sequence,
            sequence + 1 - unanswered.size(),
            CommandCodec.encodeCommand(command)));
  }

  private Result addPayload(Payload.Command payload) {
    if (!batch.hasCapacityFor(payload.command().length)) {
      finishEntry();
    }
    batch.addCommand(payload, inventory.getCommandScope(payload.command()));
    return ResultCodec.decodeResult(inventory.apply(++index, timeMillis, payload.command()));
  }

  private void finishEntry() {
    if (!batch.isEmpty()) {
      long firstIndex = index - batch.getCommandCount() + 1;
      entries.add(
          LogEntry.create(
              firstIndex, 1, timeMillis, batch.build(new BatchOrigin(0, 1, index)), null));
    }
  }

  private EventSet drawEventSet(long atMillis) {
    return random.nextDouble() < SALE_SHARE
        ? sales.get((int) (SALE_COUNT * atMillis / durationMillis))
        : catalog;
  }

  private int drawIndex(double[] cumulativeShares) {
    int position = Arrays.binarySearch(cumulativeShares, random.nextDouble());
    return Math.min(position >= 0 ? position : -position - 1, cumulativeShares.length - 1);
  }

  private double[] computeShares(int count) {
    double exponent = variant == Variant.UNIFORM || variant == Variant.EXPIRING ? 0 : -0.99;
    double[] sums =
        IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, exponent)).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    return Arrays.stream(sums).map(sum -> sum / sums[count - 1]).toArray();
  }
}
