package io.sunlog.inventory;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.AppendRecord;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Query.GetEvent;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.GetSeat;
import io.sunlog.inventory.Query.GetSeatMap;
import io.sunlog.inventory.Query.GetSeatRange;
import io.sunlog.inventory.Query.ListEvents;
import io.sunlog.inventory.Query.ListReservations;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Generates commands and queries over few events, buyers and seats, so that they interact. */
final class RandomOperations {
  private final Random random;
  private final int maxSectionSeats;
  private final int idWindow;
  private final int commandsPerDeletion;

  RandomOperations(Random random, int maxSectionSeats, int idWindow, int commandsPerDeletion) {
    this.random = random;
    this.maxSectionSeats = maxSectionSeats;
    this.idWindow = idWindow;
    this.commandsPerDeletion = commandsPerDeletion;
  }

  Command generateCommand(long lastIndex) {
    String event = pickEvent();
    if (random.nextInt(commandsPerDeletion) == 0) {
      return random.nextInt(3) == 0
          ? new CancelEvent(event)
          : new DeleteEvent(event, random.nextBoolean());
    }
    return switch (random.nextInt(32)) {
      case 26 ->
          new Command.SetChannel(
              event, random.nextBoolean() ? "fans" : "public", pickSeatSet(), "", null, null);
      case 27 ->
          new Command.SetAccessCodes(
              event, List.of("c" + random.nextInt(3)), "fans", random.nextInt(500));
      case 28, 29 ->
          new CreateHold(
              event,
              pickBuyer(),
              pickSelection(),
              1,
              new SeatAccess("fans", "c" + random.nextInt(3)));
      case 30 ->
          new Command.TransferOrder(event, pickBuyer(), pickId(lastIndex), pickBuyer(), new int[0]);
      case 31 -> new Command.CheckIn(event, pickId(lastIndex), new int[0], "gate");
      case 0, 1 -> generateEvent(event);
      case 2 -> new SetOnSale(event, random.nextInt(4) > 0);
      case 3, 4, 5, 6 -> new CreateHold(event, pickBuyer(), pickSelection(), 1 + random.nextInt(3));
      case 7, 8 -> new CreateOrder(event, pickBuyer(), pickSelection(), "p" + lastIndex);
      case 9, 10, 11 -> new PurchaseHold(event, pickBuyer(), pickId(lastIndex), "");
      case 12, 13 -> new ReleaseHold(event, pickBuyer(), pickId(lastIndex));
      case 14 -> new ExtendHold(event, pickBuyer(), pickId(lastIndex), 1 + random.nextInt(500));
      case 15, 16, 17 -> new RefundOrder(event, pickBuyer(), pickId(lastIndex));
      case 18 ->
          new ExpireHolds(
              event, new long[] {pickId(lastIndex), pickId(lastIndex), pickId(lastIndex)});
      case 19, 20 -> new SetBlocked(event, random.nextBoolean(), pickSeatSet(), "");
      case 21 -> new RefundOrder(event, pickBuyer(), pickId(lastIndex), new int[] {pickSeat()});
      case 22, 23 ->
          new ExchangeSeats(
              event,
              pickBuyer(),
              pickId(lastIndex),
              random.nextInt(3) == 0 ? new int[] {pickSeat()} : new int[0],
              pickSelection(),
              "");
      case 24 ->
          new AddSections(
              event, RandomSeatPlans.generatePlan(random, List.of("d"), maxSectionSeats, 6));
      default -> new AppendRecord(new byte[] {1, 2});
    };
  }

  Query generateQuery(long lastIndex) {
    ReservationKind kind = random.nextBoolean() ? ReservationKind.HOLD : ReservationKind.ORDER;
    return switch (random.nextInt(14)) {
      case 12 -> new Query.ListChannels(pickEvent());
      case 13 -> new Query.ListAccessCodes(pickEvent(), "", random.nextInt(2), 2);
      case 0, 1 -> new GetSeat(pickEvent(), pickSeat());
      case 2, 3 -> new GetSeatRange(pickEvent(), pickSeat(), 1 + random.nextInt(maxSectionSeats));
      case 4, 5 -> new GetEvent(pickEvent());
      case 6, 7 -> new GetReservation(pickEvent(), kind, pickId(lastIndex));
      case 8, 9 ->
          new ListReservations(
              pickEvent(),
              kind,
              random.nextInt(3) == 0 ? "" : pickBuyer(),
              random.nextBoolean() ? 0 : pickId(lastIndex),
              1 + random.nextInt(5));
      case 10 -> new GetSeatMap(pickEvent(), random.nextInt(5));
      default -> new ListEvents("", 5);
    };
  }

  private CreateEvent generateEvent(String event) {
    if (random.nextBoolean()) {
      SeatPlan plan =
          RandomSeatPlans.generatePlan(random, List.of("a", "b", "c"), maxSectionSeats, 6);
      return new CreateEvent(event, plan, random.nextInt(3) == 0 ? maxSectionSeats : 0, true);
    }
    List<Section> sections = new ArrayList<>();
    for (String name : List.of("a", "b", "c")) {
      sections.add(new Section(name, 1 + random.nextInt(maxSectionSeats), random.nextInt(5)));
    }
    Collections.shuffle(sections, random);
    return new CreateEvent(event, sections, random.nextInt(3) == 0 ? maxSectionSeats : 0, true);
  }

  private SeatSelection pickSelection() {
    if (random.nextBoolean()) {
      return new Named(
          IntStream.generate(this::pickSeat).limit(1L + random.nextInt(2)).distinct().toArray());
    }
    return new BestAvailable(
        1 + random.nextInt(3),
        List.of("", "a", "b", "c", "d").get(random.nextInt(5)),
        random.nextBoolean(),
        RandomSeatPlans.pickCategory(random));
  }

  private SeatSet pickSeatSet() {
    return pickSelection() instanceof Named named
        ? named
        : new SeatSet.Interval(pickSeat(), 1 + random.nextInt(maxSectionSeats));
  }

  private String pickEvent() {
    return random.nextInt(8) == 0 ? "other" : "main";
  }

  private String pickBuyer() {
    return random.nextInt(4) == 0 ? "ben" : "ana";
  }

  private int pickSeat() {
    return random.nextInt(2 * maxSectionSeats);
  }

  /** Includes ids that pending commands may yet create. */
  private long pickId(long lastIndex) {
    return Math.max(0, lastIndex + 4 - random.nextInt(idWindow));
  }
}
