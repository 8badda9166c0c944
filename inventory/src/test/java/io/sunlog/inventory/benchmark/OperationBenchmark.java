package io.sunlog.inventory.benchmark;

import static io.sunlog.inventory.ReservationKind.HOLD;
import static io.sunlog.inventory.ReservationKind.ORDER;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatPlan;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import io.sunlog.inventory.SeatSet;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Times each command, query and conflict test, from bytes to bytes, on small and large events. Each
 * round undoes its commands, so the occupancy stays the same. With the argument {@code mapped}, the
 * sections have rows and categories. docs/reference/costs.md has the command.
 */
public final class OperationBenchmark {
  private static final String EVENT = "event-1";
  private static final int ROUND_COUNT = 20_000;
  private static final int PENDING_COUNT = 200;

  /** Calls that take up to milliseconds run in one round of this many. */
  private static final int SLOW_CALL_PERIOD = 20;

  private enum Occupancy {
    EMPTY,
    /** Every fourth seat is free, so no two free seats are adjacent. */
    FRAGMENTED,
    /** One pair of seats in 50 is free. */
    NEARLY_SOLD_OUT;

    boolean isFree(int seat) {
      return this == EMPTY || (this == FRAGMENTED ? seat % 4 == 3 : seat % 100 >= 98);
    }
  }

  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final PendingCommands pending = inventory.createPendingCommands();
  private final Map<String, List<Long>> nanosByOperation = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private final int seatCount;
  private final SeatPlan plan;
  private final int[] freeSeats;
  private long index;
  private long timeMillis;

  private OperationBenchmark(int seatCount, Occupancy occupancy, boolean mapped) {
    plan =
        mapped
            ? SampleEvents.defineMappedPlan(seatCount)
            : SampleEvents.defineEvent(EVENT, seatCount).plan();
    inventory.enableVersion(2);
    this.seatCount = seatCount;
    applyCommand(null, defineEvent(EVENT));
    freeSeats = IntStream.range(0, seatCount).filter(occupancy::isFree).toArray();
    int[] soldSeats =
        IntStream.range(0, seatCount).filter(seat -> !occupancy.isFree(seat)).toArray();
    for (int start = 0; start < soldSeats.length; start += 3) {
      int[] seats = Arrays.copyOfRange(soldSeats, start, Math.min(start + 3, soldSeats.length));
      applyCommand(null, new CreateOrder(EVENT, "buyer-" + start, new Named(seats), "payment"));
    }
    for (int id = 1; id <= PENDING_COUNT; id++) {
      pending.addCommand(id, CommandCodec.encodeCommand(drawPendingCommand(id)));
    }
  }

  public static void main(String[] arguments) {
    Map<String, StringBuilder> rows = new LinkedHashMap<>();
    for (boolean measured : new boolean[] {false, true}) {
      for (int seatCount : new int[] {100, 1_000_000}) {
        for (Occupancy occupancy : Occupancy.values()) {
          OperationBenchmark benchmark =
              new OperationBenchmark(seatCount, occupancy, List.of(arguments).contains("mapped"));
          for (int round = 0; round < ROUND_COUNT; round++) {
            benchmark.runRound(round);
          }
          if (measured) {
            benchmark.appendMedians(rows);
          }
        }
      }
    }
    System.out.println(
        "Median microseconds: 100 seats, then 1,000,000; empty, fragmented, nearly sold out");
    rows.forEach((operation, cells) -> System.out.println("| " + operation + " |" + cells));
  }

  private void appendMedians(Map<String, StringBuilder> rows) {
    nanosByOperation.forEach(
        (operation, nanos) -> {
          Collections.sort(nanos);
          rows.computeIfAbsent(operation, _ -> new StringBuilder())
              .append(" %.2f |".formatted(nanos.get(nanos.size() / 2) / 1000.0));
        });
  }

  private void runRound(int round) {
    String buyer = "client-" + random.nextInt(30_000);
    int seat = random.nextInt(seatCount);
    timeHoldAndOrder(buyer);
    String section = SampleEvents.getSectionName(seat);
    timeBestAvailable("1 in a section", buyer, new BestAvailable(1, section, true));
    timeBestAvailable("4 adjacent in a section", buyer, new BestAvailable(4, section, true));
    timeBestAvailable("4 adjacent anywhere", buyer, new BestAvailable(4, "", true));
    timeBestAvailable("2 anywhere", buyer, new BestAvailable(2, "", false));
    timeExpiry(buyer);
    timeBestAvailable("1 anywhere", buyer, new BestAvailable(1, "", true));
    if (!plan.categories().isEmpty()) {
      timeBestAvailable("2 in a category", buyer, new BestAvailable(2, "", true, "P0"));
    }
    applyCommand("`OpenEvent`, `CloseEvent`", new Command.SetOnSale(EVENT, true));
    applyCommand("`AppendRecord`, 100 bytes", new Command.AppendRecord(new byte[100]));
    timeQuery("`GetSeat`", new Query.GetSeat(EVENT, seat));
    timeQuery("`GetSeatRange`, 100", new Query.GetSeatRange(EVENT, seat / 100 * 100, 100));
    timeQuery("`GetEvent`", new Query.GetEvent(EVENT));
    executeQuery("`ListEvents`", new Query.ListEvents("", 100));
    if (round % SLOW_CALL_PERIOD == 0) {
      timeQuery("`GetSeatRange`, 100,000", new Query.GetSeatRange(EVENT, seat / 2, 100_000));
      applyCommand("`CreateEvent`", defineEvent("other"));
      timeEventChanges();
      applyCommand("`DeleteEvent`", new Command.DeleteEvent("other", true));
      timeCall("Capture a snapshot", inventory::captureSnapshot);
    }
    byte[] added = CommandCodec.encodeCommand(drawPendingCommand(round));
    long id = PENDING_COUNT + 1L + round;
    timeCall(
        "Add and remove a pending command",
        () -> {
          pending.addCommand(id, added);
          pending.removeCommand(id);
          return id;
        });
  }

  /** Times the rare operations, those on all seats in the new event "other". */
  private void timeEventChanges() {
    SeatSet one = new Named(new int[] {freeSeats[random.nextInt(freeSeats.length)]});
    applyCommand("`BlockSeats`, the first seat", new Command.SetBlocked(EVENT, true, one, ""));
    applyCommand("`UnblockSeats`, 1", new Command.SetBlocked(EVENT, false, one, ""));
    executeQuery("`GetSeatMap`", new Query.GetSeatMap(EVENT, 0));
    timeQuery(
        "`ListOrders`, 100 of all buyers", new Query.ListReservations(EVENT, ORDER, "", 0, 100));
    SeatSet all = new SeatSet.Interval(0, seatCount);
    applyCommand("`BlockSeats`, all", new Command.SetBlocked("other", true, all, ""));
    applyCommand("`UnblockSeats`, all", new Command.SetBlocked("other", false, all, ""));
    SeatPlan added = new SeatPlan(List.of(new Section("added", 100, 0)), List.of());
    applyCommand("`AddSections`", new Command.AddSections("other", added));
    applyCommand("`CancelEvent`", new Command.CancelEvent("other"));
  }

  private void timeHoldAndOrder(String buyer) {
    Named seats = new Named(new int[] {freeSeats[random.nextInt(freeSeats.length)]});
    CreateHold create = new CreateHold(EVENT, buyer, seats, 30);
    long holdId = ((Result.Held) applyCommand("`CreateHold`, named", create)).holdId();
    applyCommand("`CreateHold`, taken", create);
    applyCommand("`ExtendHold`", new Command.ExtendHold(EVENT, buyer, holdId, 60));
    executeQuery("`GetHold`", new Query.GetReservation(EVENT, HOLD, holdId));
    executeQuery("`ListHolds`", new Query.ListReservations(EVENT, HOLD, buyer, 0, 100));
    Command purchase = new Command.PurchaseHold(EVENT, buyer, holdId, "payment");
    long orderId = ((Result.Sold) applyCommand("`PurchaseHold`", purchase)).orderId();
    applyCommand("`PurchaseHold`, repeated", purchase);
    timeQuery(
        "`GetOrder`", new Query.GetReservation(EVENT, ORDER, 2 + random.nextInt(seatCount / 4)));
    timeQuery("`ListOrders`", new Query.ListReservations(EVENT, ORDER, buyer, 0, 100));
    Command exchange =
        new Command.ExchangeSeats(
            EVENT, buyer, orderId, new int[0], new Named(Arrays.copyOf(freeSeats, 2)), "");
    applyCommand("`ExchangeSeats`", exchange);
    applyCommand(
        "`RefundOrder`, partial",
        new Command.RefundOrder(EVENT, buyer, orderId, new int[] {freeSeats[0]}));
    applyCommand("`RefundOrder`", new Command.RefundOrder(EVENT, buyer, orderId));
    applyCommand("`CreateOrder`, named", new CreateOrder(EVENT, buyer, seats, "payment"));
    applyCommand(null, new Command.RefundOrder(EVENT, buyer, index));
    applyCommand(null, create);
    applyCommand("`ReleaseHold`", new Command.ReleaseHold(EVENT, buyer, index));
  }

  private void timeBestAvailable(String description, String buyer, SeatSelection selection) {
    if (applyCommand(
            "`CreateHold`, best " + description, new CreateHold(EVENT, buyer, selection, 30))
        instanceof Result.Held held) {
      applyCommand(null, new Command.ReleaseHold(EVENT, buyer, held.holdId()));
    }
  }

  private void timeExpiry(String buyer) {
    applyCommand(null, new CreateHold(EVENT, buyer, new Named(new int[] {freeSeats[0]}), 1));
    timeMillis += 1000;
    timeCall(
        "Find and expire a hold",
        () ->
            inventory.apply(++index, timeMillis, inventory.getDueCommands(timeMillis).getFirst()));
  }

  private Command drawPendingCommand(int number) {
    int seat = random.nextInt(seatCount);
    SeatSelection best =
        new BestAvailable(1 + random.nextInt(4), SampleEvents.getSectionName(seat), true);
    return switch (number % 4) {
      case 0 -> new CreateHold(EVENT, "other", best, 30);
      case 1 -> new CreateHold(EVENT, "other", new Named(new int[] {seat}), 30);
      case 2 -> new Command.RefundOrder(EVENT, "other", 2 + seat / 4);
      default -> new Command.PurchaseHold(EVENT, "other", 2 + seat / 4, "payment");
    };
  }

  private CreateEvent defineEvent(String eventId) {
    return new CreateEvent(eventId, plan, 8, true);
  }

  private Result applyCommand(String operation, Command command) {
    byte[] bytes = CommandCodec.encodeCommand(command);
    return ResultCodec.decodeResult(
        timeCall(operation, () -> inventory.apply(++index, timeMillis, bytes)));
  }

  /** Times {@code query} and then its conflict test. */
  private void timeQuery(String operation, Query query) {
    executeQuery(operation, query);
    byte[] bytes = QueryCodec.encodeQuery(query);
    timeCall("Conflict test: " + operation, () -> pending.canChangeAnswer(bytes));
  }

  private void executeQuery(String operation, Query query) {
    byte[] bytes = QueryCodec.encodeQuery(query);
    ResultCodec.decodeResult(timeCall(operation, () -> inventory.executeQuery(bytes)));
  }

  /** Records the duration of {@code call} under {@code operation}, unless that is null. */
  private <T> T timeCall(String operation, Supplier<T> call) {
    long startNanos = System.nanoTime();
    T result = call.get();
    long nanos = System.nanoTime() - startNanos;
    if (operation != null) {
      nanosByOperation.computeIfAbsent(operation, _ -> new ArrayList<>()).add(nanos);
    }
    return result;
  }
}
