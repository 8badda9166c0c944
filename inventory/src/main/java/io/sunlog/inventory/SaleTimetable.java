package io.sunlog.inventory;

import io.sunlog.statemachine.Timetable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The pending openings and closings of all events, resident or not. It is derived state. */
final class SaleTimetable {
  private static final int MAX_DUE_COMMANDS = 32_768;

  /** No hold expires until the commands of one call are applied, and these wait for loads. */
  private static final int MAX_DUE_LOADS = 1024;

  private record Item(String eventId, SaleTimes times) {}

  private static final Comparator<Item> ORDER =
      Comparator.comparingLong((Item item) -> item.times().getNextMillis())
          .thenComparing(Item::eventId);

  private final NavigableSet<Item> items = new TreeSet<>(ORDER);
  private final Map<String, NavigableSet<Item>> openingsByRegion = new TreeMap<>();

  /** Null after a change. */
  private @Nullable Timetable summary = Timetable.EMPTY;

  void replaceTimes(String eventId, SaleTimes previous, SaleTimes next) {
    if (previous.equals(next)) {
      return;
    }
    summary = null;
    Item removed = new Item(eventId, previous);
    if (items.remove(removed) && isAnnounced(previous)) {
      NavigableSet<Item> openings = Objects.requireNonNull(openingsByRegion.get(previous.region()));
      openings.remove(removed);
      if (openings.isEmpty()) {
        openingsByRegion.remove(previous.region());
      }
    }
    if (next.getNextMillis() != SaleTimes.NO_TIME) {
      // An item's modelled size covers no copy of the region or the group.
      Item added =
          new Item(
              eventId,
              new SaleTimes(next.opensAtMillis(), next.closesAtMillis(), next.region().intern()));
      items.add(added);
      if (isAnnounced(next)) {
        openingsByRegion.computeIfAbsent(next.region(), _ -> new TreeSet<>(ORDER)).add(added);
      }
    }
  }

  int getEventCount() {
    return items.size();
  }

  Timetable getSummary() {
    if (summary == null) {
      List<Timetable.Announcement> announcements = new ArrayList<>();
      openingsByRegion.forEach(
          (region, openings) ->
              announcements.add(
                  new Timetable.Announcement(region, openings.first().times().opensAtMillis())));
      summary =
          new Timetable(
              items.isEmpty() ? Long.MAX_VALUE : items.first().times().getNextMillis(),
              announcements);
    }
    return summary;
  }

  /** Returns the earliest due commands that fail {@code isOmitted}, one for each event. */
  List<byte[]> getDueCommands(
      long wallTimeMillis, Predicate<byte[]> isOmitted, Predicate<String> isResident) {
    List<byte[]> commands = new ArrayList<>();
    int loadCount = 0;
    for (Item item : items) {
      if (item.times().getNextMillis() > wallTimeMillis
          || commands.size() == MAX_DUE_COMMANDS
          || loadCount == MAX_DUE_LOADS) {
        break;
      }
      byte[] command = CommandCodec.encodeCommand(createCommand(item, wallTimeMillis));
      if (!isOmitted.test(command)) {
        commands.add(command);
        loadCount += isResident.test(item.eventId()) ? 0 : 1;
      }
    }
    return commands;
  }

  /** A sale whose closing is due as well never opens. */
  private static Command createCommand(Item item, long wallTimeMillis) {
    long closesAtMillis = item.times().closesAtMillis();
    return closesAtMillis != SaleTimes.NO_TIME && closesAtMillis <= wallTimeMillis
        ? new Command.SetOnSaleAsScheduled(item.eventId(), false, closesAtMillis)
        : new Command.SetOnSaleAsScheduled(item.eventId(), true, item.times().opensAtMillis());
  }

  private static boolean isAnnounced(SaleTimes times) {
    return times.hasOpening() && !times.region().isEmpty();
  }
}
