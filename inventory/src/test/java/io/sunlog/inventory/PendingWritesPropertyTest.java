package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import io.sunlog.statemachine.PendingCommands;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.statistics.Statistics;

/** A query without a conflict has the same answer after every subset and order of a pending set. */
class PendingWritesPropertyTest {
  private static final int SCALE = Integer.getInteger("conflict.scale", 1);
  private static final int MAX_PENDING_COUNT = 4;

  @Property(tries = 300, seed = "1")
  void holdsForAllCommandsAndQueries(@ForAll long seed) {
    Random random = new Random(seed);
    RandomOperations operations = new RandomOperations(random, 6, 16, 30);
    for (int round = 0; round < SCALE; round++) {
      checkRandomHistory(
          random,
          new InventoryDriver(),
          operations::generateCommand,
          index ->
              Stream.generate(() -> operations.generateQuery(index))
                  .filter(query -> query instanceof Query.EventQuery)
                  .limit(30)
                  .toList());
    }
  }

  /** Competing writes on few seats, with every seat read, test how far best available reaches. */
  @Property(tries = 300, seed = "2")
  void holdsForCompetingSeatRequests(@ForAll long seed) {
    Random random = new Random(seed);
    List<Query> queries = new ArrayList<>(List.of(new GetEvent("e")));
    for (int seat = 0; seat < 24; seat++) {
      queries.add(new GetSeat("e", seat));
      queries.add(new GetSeatRange("e", seat, 2 + random.nextInt(3)));
    }
    for (int round = 0; round < SCALE; round++) {
      InventoryDriver driver = new InventoryDriver();
      int firstSize = 4 + random.nextInt(17);
      driver.applyCommand(
          new CreateEvent(
              "e",
              List.of(
                  new Section("a", firstSize, random.nextInt(2) * random.nextInt(8)),
                  new Section("b", 24 - firstSize, 0)),
              0,
              true));
      checkRandomHistory(random, driver, index -> generateSeatCommand(random, index), _ -> queries);
    }
  }

  /** The same with rows, categories and the writes of a box office, and every kind of read. */
  @Property(tries = 300, seed = "3")
  void holdsForBoxOfficeWritesOnMappedSections(@ForAll long seed) {
    Random random = new Random(seed);
    List<Query> queries = new ArrayList<>(List.of(new GetEvent("e"), new Query.GetSeatMap("e", 0)));
    for (int number = 0; number < 30; number++) {
      queries.add(new GetSeat("e", number));
      queries.add(new GetSeatRange("e", number, 2 + random.nextInt(3)));
      queries.add(new Query.GetReservation("e", ReservationKind.ORDER, number));
    }
    for (ReservationKind kind : ReservationKind.values()) {
      queries.add(new Query.ListReservations("e", kind, "", 0, 100));
      queries.add(new Query.ListReservations("e", kind, "b", 0, 100));
    }
    for (int round = 0; round < SCALE; round++) {
      InventoryDriver driver = new InventoryDriver().enableVersion(2);
      driver.applyCommand(
          new CreateEvent(
              "e", RandomSeatPlans.generatePlan(random, List.of("a", "b"), 20, 9), 0, true));
      checkRandomHistory(
          random, driver, _ -> generateBoxOfficeCommand(random, driver), _ -> queries);
    }
  }

  /** A transaction has several slots under one id, and its writes count as independent. */
  @Property(tries = 150, seed = "4")
  void holdsForTransactions(@ForAll long seed) {
    Random random = new Random(seed);
    List<Query> queries = new ArrayList<>(List.of(new GetEvent("e")));
    for (int number = 0; number < 24; number++) {
      queries.add(new GetSeat("e", number));
      queries.add(
          new Query.GetReservation(
              "e", ReservationKind.HOLD, ReservationId.createId(number, number % 2)));
    }
    InventoryDriver driver = new InventoryDriver().enableVersion(3);
    driver.applyCommand(
        new CreateEvent("e", List.of(new Section("a", 12, 0), new Section("b", 12, 0)), 0, true));
    checkRandomHistory(
        random,
        driver,
        index ->
            new Command.Transaction(
                Stream.generate(
                        () -> Command.Transaction.checkWrite(generateSeatCommand(random, index)))
                    .limit(random.nextInt(1, 4))
                    .toList()),
        _ -> queries);
  }

  @Property(tries = 300, seed = "4")
  void holdsForChannelsAndTickets(@ForAll long seed) {
    Random random = new Random(seed);
    List<Query> queries =
        new ArrayList<>(
            List.of(
                new GetEvent("e"),
                new Query.ListChannels("e"),
                new Query.ListAccessCodes("e", "", 0, 9)));
    for (int number = 0; number < 24; number++) {
      queries.add(new GetSeat("e", number));
      queries.add(new GetSeatRange("e", number, 2, number % 2 == 0 ? "fans" : ""));
      queries.add(new Query.GetReservation("e", ReservationKind.ORDER, number));
    }
    for (String buyer : List.of("", "b", "c")) {
      queries.add(new Query.ListReservations("e", ReservationKind.ORDER, buyer, 0, 100));
    }
    for (int round = 0; round < SCALE; round++) {
      InventoryDriver driver = new InventoryDriver().enableVersion(3);
      driver.applyCommand(
          new CreateEvent("e", List.of(new Section("a", 24, 6)), 0, random.nextInt(4) > 0));
      driver.applyCommand(
          new Command.SetChannel(
              "e", "fans", new SeatSet.Interval(random.nextInt(8), 8), "", true, null));
      driver.applyCommand(new Command.SetAccessCodes("e", List.of("code"), "fans", 4));
      checkRandomHistory(random, driver, _ -> generatePresaleCommand(random, driver), _ -> queries);
    }
  }

  private static Command generatePresaleCommand(Random random, InventoryDriver driver) {
    int seat = random.nextInt(12);
    long ownerId = ((Result.Seat) driver.executeQuery(new GetSeat("e", seat))).orderId();
    long orderId = ownerId == 0 ? driver.index + 1 + random.nextInt(2) : ownerId;
    int[] seats = random.nextBoolean() ? new int[0] : new int[] {seat};
    String buyer = random.nextInt(4) == 0 ? "c" : "b";
    SeatAccess access =
        random.nextBoolean() ? new SeatAccess("fans", "") : new SeatAccess("", "code");
    SeatSelection selection =
        random.nextBoolean()
            ? new Named(new int[] {random.nextInt(16)})
            : new BestAvailable(1 + random.nextInt(2), "", random.nextBoolean());
    return switch (random.nextInt(24)) {
      case 0 ->
          new Command.SetChannel(
              "e",
              random.nextBoolean() ? "fans" : "public",
              new SeatSet.Interval(seat, 3),
              "",
              null,
              null);
      case 1 -> new Command.SetAccessCodes("e", List.of("code"), "fans", random.nextInt(6));
      case 2, 3, 4, 5 -> new Command.TransferOrder("e", "b", orderId, buyer, seats);
      case 6, 7, 8 -> new Command.CheckIn("e", orderId, seats, "");
      case 9, 10, 11 -> new RefundOrder("e", buyer, orderId, seats);
      case 12 -> new ExchangeSeats("e", buyer, orderId, seats, selection, "", false, access);
      case 13, 14, 15, 16 -> new CreateOrder("e", "b", selection, "", false, access);
      case 17 -> new CreateHold("e", "b", selection, 1, access);
      case 18, 19 -> new CreateOrder("e", "b", selection, "");
      default -> generateSeatCommand(random, driver.index);
    };
  }

  private static Command generateBoxOfficeCommand(Random random, InventoryDriver driver) {
    int seat = random.nextInt(24);
    long orderId =
        driver.executeQuery(new GetSeat("e", seat / 2)) instanceof Result.Seat found
            ? found.orderId()
            : 0;
    int[] returned = random.nextBoolean() ? new int[0] : new int[] {seat / 2};
    SeatSelection selection =
        random.nextInt(3) == 0
            ? new Named(new int[] {seat, seat + 1})
            : new BestAvailable(
                1 + random.nextInt(3),
                random.nextBoolean() ? "" : "a",
                random.nextInt(4) > 0,
                RandomSeatPlans.pickCategory(random));
    Named blockedSeat = new Named(new int[] {random.nextInt(12)});
    return switch (random.nextInt(18)) {
      case 16 -> new CreateOrder("e", "b", blockedSeat, "", true);
      case 17 -> new ExchangeSeats("e", "b", orderId, returned, blockedSeat, "", true);
      case 0, 1 ->
          new SetBlocked(
              "e", random.nextBoolean(), new SeatSet.Interval(seat / 2, 1 + random.nextInt(3)), "");
      case 2 ->
          random.nextInt(6) == 0
              ? new CancelEvent("e")
              : new AddSections("e", RandomSeatPlans.generatePlan(random, List.of("c"), 6, 6));
      case 3, 4 -> new RefundOrder("e", "b", orderId, returned);
      case 5, 6, 7 -> new ExchangeSeats("e", "b", orderId, returned, selection, "");
      case 8, 9, 10, 11, 12 -> new CreateOrder("e", "b", selection, "");
      default -> generateSeatCommand(random, driver.index);
    };
  }

  private static Command generateSeatCommand(Random random, long lastIndex) {
    long id = lastIndex + 3 - random.nextInt(10);
    return switch (random.nextInt(16)) {
      case 0, 1, 2 -> new ReleaseHold("e", "b", id);
      case 3 -> new PurchaseHold("e", "b", id, "");
      case 4 -> new RefundOrder("e", "b", id);
      case 5 -> new SetOnSale("e", random.nextInt(4) > 0);
      case 6, 7, 8, 9 -> {
        int first = random.nextInt(22);
        int[] seats = IntStream.rangeClosed(first, first + random.nextInt(3)).toArray();
        yield new CreateHold("e", "b", new Named(seats), 1);
      }
      default -> {
        String section = List.of("", "a", "a", "b").get(random.nextInt(4));
        yield new CreateHold(
            "e", "b", new BestAvailable(1 + random.nextInt(3), section, random.nextInt(3) > 0), 1);
      }
    };
  }

  /** Keeps one set while commands from inside and outside it are applied, and others dropped. */
  private static void checkRandomHistory(
      Random random,
      InventoryDriver driver,
      LongFunction<Command> commands,
      Function<Long, List<Query>> queries) {
    PendingCommands set = driver.machine.createPendingCommands();
    NavigableMap<Long, Command> pending = new TreeMap<>();
    for (long id = 1; id <= 24; id++) {
      driver.timeMillis += random.nextInt(200);
      pending.put(id, commands.apply(driver.index));
      set.addCommand(id, CommandCodec.encodeCommand(pending.get(id)));
      if (pending.size() > MAX_PENDING_COUNT || random.nextInt(4) == 0) {
        long removedId = List.copyOf(pending.keySet()).get(random.nextInt(pending.size()));
        Command removed = pending.remove(removedId);
        if (random.nextInt(4) > 0) {
          driver.applyCommand(removed);
        }
        set.removeCommand(removedId);
      }
      if (random.nextBoolean()) {
        driver.applyCommand(commands.apply(driver.index));
      }
      long throughId = id - (random.nextInt(4) == 0 ? random.nextInt(3) : 0);
      NavigableMap<Long, Command> considered = pending.headMap(throughId, true);
      // A verdict at the budget must survive a budget entry, or another event's refund.
      boolean atBudget = id % 3 == 0;
      if (atBudget) {
        driver.setMemoryBudget(driver.machine.getModelledBytes() + id % 2);
      }
      Map<Query, byte[]> answers = new LinkedHashMap<>();
      for (Query query : queries.apply(driver.index)) {
        byte[] bytes = QueryCodec.encodeQuery(query);
        long conflictId = set.findConflict(bytes, throughId);
        if (conflictId == PendingCommands.NO_CONFLICT) {
          answers.put(query, driver.machine.executeQuery(bytes));
        } else if (!considered.containsKey(conflictId)) {
          throw new AssertionError(conflictId + " is not among " + considered);
        }
      }
      Statistics.collect(answers.size() >= 10 && considered.size() == MAX_PENDING_COUNT);
      checkEveryOrder(driver, List.copyOf(considered.values()), answers, considered);
      if (atBudget) {
        driver.setMemoryBudget(Long.MAX_VALUE);
        checkEveryOrder(driver, List.copyOf(considered.values()), answers, considered);
      }
    }
    Statistics.coverage(coverage -> coverage.check(true).percentage(percent -> percent > 10));
  }

  private static void checkEveryOrder(
      InventoryDriver driver, List<Command> remaining, Map<Query, byte[]> answers, Object pending) {
    for (int next = 0; next < remaining.size() && !answers.isEmpty(); next++) {
      InventoryDriver future = driver.copyThroughSnapshot();
      future.timeMillis += 1000;
      List<Command> rest = new ArrayList<>(remaining);
      Command command = rest.remove(next);
      // A rejection changes nothing but the next id, which other orders and seeds vary too.
      if (future.applyCommand(command).isRejection()) {
        continue;
      }
      answers.forEach(
          (query, expected) ->
              assertThat(future.machine.executeQuery(QueryCodec.encodeQuery(query)))
                  .as(() -> query + " after " + command + " of " + pending)
                  .isEqualTo(expected));
      checkEveryOrder(future, rest, answers, pending);
    }
  }
}
