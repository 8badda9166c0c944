package io.sunlog.simulator.scenario;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.SeatAccess;
import io.sunlog.inventory.SeatPlan;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import io.sunlog.inventory.Section;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws from all of the inventory's operations, often at their largest sizes. */
final class LargeOperations {
  static final int EVENT_COUNT = 48;

  private static final String LONGEST_TEXT = "t".repeat(Limits.MAX_TEXT_BYTES);
  private static final int[] ALL_SEATS = {};

  private record Sale(String eventId, String buyer, long id) {}

  private final SplittableRandom random;
  private final List<Sale> holds = new ArrayList<>(List.of(new Sale("e", "b", 1)));
  private final List<Sale> orders = new ArrayList<>(holds);

  LargeOperations(SplittableRandom random) {
    this.random = random;
  }

  /** Lets later operations name the hold or the order of {@code result}. */
  void recordResult(Command command, Result result) {
    if (command instanceof Command.SeatRequest request) {
      if (result instanceof Result.Held held) {
        holds.add(new Sale(request.eventId(), request.buyer(), held.holdId()));
      } else if (result instanceof Result.Sold sold) {
        orders.add(new Sale(request.eventId(), request.buyer(), sold.orderId()));
      }
    }
  }

  static Command createEvent(int number) {
    int sectionCount = number % 8 == 7 ? Limits.MAX_SECTIONS - 96 : 1;
    List<Section> sections = createSections("s", sectionCount, getSeatCount(number) / sectionCount);
    return new Command.CreateEvent(formatEventId(number), sections, 0, true);
  }

  /** Returns the write that changes the most bytes for its own size. */
  Command createBitmapWrite(int number) {
    SeatSet seats = new SeatSet.Interval(random.nextInt(50_000), 1);
    return getSeatCount(number) > Limits.MAX_CHANNEL_SEATS
        ? new Command.SetBlocked(formatEventId(number), true, seats, "")
        : new Command.SetChannel(formatEventId(number), "c0", seats, "", null, null);
  }

  Command drawCommand() {
    int number = random.nextInt(EVENT_COUNT);
    String eventId = formatEventId(number);
    String group = "g" + random.nextInt(2);
    return switch (random.nextInt(24)) {
      case 0 -> createEvent(number);
      case 1 ->
          random.nextInt(4) == 0
              ? new Command.DeleteEvent(eventId, true)
              : new Command.UpdateEvent(
                  eventId, null, 1L << 43, null, number % 4 == 2 ? group : "");
      case 2 ->
          new Command.AddSections(
              eventId, new SeatPlan(createSections("a" + random.nextInt(9), 32, 1024), List.of()));
      case 3, 4 ->
          new Command.SetChannel(
              eventId, "c" + random.nextInt(9), new SeatSet.Interval(0, 500), "", null, null);
      case 5 -> new Command.SetAccessCodes(eventId, drawCodes(), "c0", 1);
      case 6 ->
          new Command.SetBlocked(
              eventId, random.nextInt(3) == 0, new SeatSet.Interval(0, getSeatCount(number)), "");
      case 7, 8 -> createBitmapWrite(number);
      case 9, 10 ->
          new Command.Transaction(
              Stream.generate(() -> drawSale(Limits.MAX_TRANSACTION_SEATS / 10))
                  .limit(random.nextInt(2, 11))
                  .toList());
      case 11 ->
          switch (random.nextInt(6)) {
            case 0 -> new Command.CreateGroup(group, Limits.MAX_GROUP_SEATS_PER_BUYER);
            case 1 -> new Command.UpdateGroup(group, random.nextInt(1000));
            case 2 -> new Command.DeleteGroup(group);
            case 3 -> new Command.AppendRecord(new byte[Limits.MAX_RECORD_BYTES]);
            case 4 -> new Command.CancelEvent(formatEventId(number % 2));
            default -> new Command.AppendToStream(eventId, null, false, new byte[100]);
          };
      default -> drawSale(Limits.MAX_SEATS_PER_WRITE);
    };
  }

  Query drawQuery() {
    String eventId = formatEventId(random.nextInt(EVENT_COUNT));
    Sale order = drawElement(orders);
    return switch (random.nextInt(11)) {
      case 0 -> new Query.GetSeat(eventId, 0);
      case 1 -> new Query.GetSeatRange(eventId, 0, Limits.MAX_RANGE_SEATS);
      case 2 -> new Query.GetEvent(eventId);
      case 3 -> new Query.GetSeatMap(eventId, 0);
      case 4 -> new Query.ListChannels(eventId);
      case 5 -> new Query.ListAccessCodes(eventId, "", 0, Limits.MAX_PAGE_ITEMS);
      case 6 -> new Query.GetReservation(order.eventId(), ReservationKind.ORDER, order.id());
      case 7 -> new Query.ListReservations(eventId, ReservationKind.HOLD, "", 0, 1000);
      case 8 -> new Query.GetGroup("g0");
      case 9 -> new Query.ListBuyerOrders(order.buyer(), "", 0, Limits.MAX_PAGE_ITEMS);
      default -> new Query.ListEvents("", Limits.MAX_PAGE_ITEMS);
    };
  }

  /** Returns a write that a transaction can contain. */
  private Command.EventCommand drawSale(int maxSeatCount) {
    int number = random.nextInt(EVENT_COUNT);
    String eventId = formatEventId(number);
    String buyer = random.nextInt(10) + LONGEST_TEXT.substring(1);
    SeatSelection seats = drawSeats(number, maxSeatCount);
    Sale hold = drawElement(holds);
    Sale order = drawElement(orders);
    return switch (random.nextInt(16)) {
      case 0 -> new Command.PurchaseHold(hold.eventId(), hold.buyer(), hold.id(), LONGEST_TEXT);
      case 1 -> new Command.ReleaseHold(hold.eventId(), hold.buyer(), hold.id());
      case 2 -> new Command.ExtendHold(hold.eventId(), hold.buyer(), hold.id(), 60);
      case 3 -> new Command.RefundOrder(order.eventId(), order.buyer(), order.id());
      case 4 ->
          new Command.ExchangeSeats(
              order.eventId(), order.buyer(), order.id(), ALL_SEATS, seats, "");
      case 5 ->
          new Command.TransferOrder(order.eventId(), order.buyer(), order.id(), buyer, ALL_SEATS);
      case 6 -> new Command.CheckIn(order.eventId(), order.id(), ALL_SEATS, "");
      case 7 -> new Command.SetOnSale(eventId, random.nextInt(8) > 0);
      case 8, 9, 10 -> new Command.CreateHold(eventId, buyer, seats, random.nextInt(1, 30));
      case 11 ->
          new Command.CreateOrder(
              eventId,
              buyer,
              new SeatSelection.BestAvailable(1, "", true),
              "",
              false,
              new SeatAccess("c0", ""));
      default -> new Command.CreateOrder(eventId, buyer, seats, LONGEST_TEXT);
    };
  }

  /** Each of the scattered seats takes a block of owners. */
  private SeatSelection drawSeats(int number, int maxCount) {
    int count = random.nextInt(4) == 0 ? maxCount : 2;
    if (random.nextBoolean()) {
      return new SeatSelection.BestAvailable(count, "", false);
    }
    int step = getSeatCount(number) / count;
    int first = random.nextInt(step);
    return new SeatSelection.Named(IntStream.range(0, count).map(i -> first + i * step).toArray());
  }

  private List<String> drawCodes() {
    return random
        .longs(Limits.MAX_REQUEST_ACCESS_CODES)
        .mapToObj(value -> "%064x".formatted(value))
        .toList();
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static List<Section> createSections(String prefix, int count, int seatCount) {
    return IntStream.range(0, count)
        .mapToObj(index -> new Section(prefix + "-" + index, seatCount, 0))
        .toList();
  }

  private static int getSeatCount(int number) {
    return switch (number % 4) {
      case 0 -> Limits.MAX_EVENT_SEATS;
      case 2 -> 60_000;
      default -> Limits.MAX_CHANNEL_SEATS;
    };
  }

  private static String formatEventId(int number) {
    return ("%0" + Limits.MAX_EVENT_ID_LENGTH + "d").formatted(number);
  }
}
