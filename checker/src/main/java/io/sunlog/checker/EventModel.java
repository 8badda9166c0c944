package io.sunlog.checker;

import static io.sunlog.checker.Booking.HOLD_PREFIX;

import io.sunlog.api.v1.CreateEventRequest;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The state of one event in the model. */
final class EventModel {
  private static final int MAX_REMEMBERED_EXPIRIES = 8192;

  final String id;
  final int maxSeatsPerBuyer;

  /** By log index, in ascending order, as are {@link #orders}. */
  final SequencedMap<Long, Booking> holds = new TreeMap<>(Booking.CREATION_ORDER);

  final SequencedMap<Long, Booking> orders = new TreeMap<>(Booking.CREATION_ORDER);
  final ChannelModel channels = new ChannelModel();
  SeatStates seats;
  boolean onSale;
  boolean cancelled;
  @Nullable GroupModel group;

  // The schedule. Each field is empty if it is absent.
  String opensAt;
  String closesAt;
  String region;

  private final SequencedSet<Long> expiredHolds = new LinkedHashSet<>();
  private final Map<String, Integer> seatCountByBuyer = new HashMap<>();
  private final IntConsumer seatChangeListener;
  private long layoutBytes;
  private long bookingBytes;
  private @Nullable List<Runnable> rollbackSteps;

  EventModel(CreateEventRequest request, IntConsumer seatChangeListener) {
    id = request.getEventId();
    maxSeatsPerBuyer = request.getMaxSeatsPerBuyer();
    onSale = request.getOnSale();
    opensAt = request.getOpensAt();
    closesAt = request.getClosesAt();
    region = request.getRegion();
    seats = new SeatStates(new SeatLayout(request.getSectionsList(), request.getCategoriesList()));
    layoutBytes = computeLayoutBytes(seats.layout);
    this.seatChangeListener = seatChangeListener;
  }

  long getModelledBytes() {
    return layoutBytes
        + computeBitmapBytes(seats.layout)
        + 8L * seats.getUsedBlockSeatCount()
        + bookingBytes
        + 16L * expiredHolds.size();
  }

  /** Returns what {@link #extendLayout} would add to the modelled size. */
  long computeGrowthBytes(SeatLayout extended) {
    return computeLayoutBytes(extended)
        + computeBitmapBytes(extended)
        - layoutBytes
        - computeBitmapBytes(seats.layout);
  }

  private long computeBitmapBytes(SeatLayout layout) {
    return (seats.eventCounts.blocked > 0 ? layout.getSeatCount() / 8 : 0)
        + channels.getModelledBytes(layout);
  }

  long getDiskBytes() {
    return getModelledBytes() - 8L * seats.getUsedBlockSeatCount() - 20L * orders.size();
  }

  void extendLayout(SeatLayout extended) {
    seats = seats.copyToLayout(extended);
    layoutBytes = computeLayoutBytes(extended);
  }

  /** Adds to {@code steps} what reverts the changes before {@link #endTransaction}, in reverse. */
  void beginTransaction(List<Runnable> steps) {
    boolean wasOnSale = onSale;
    String previousOpensAt = opensAt;
    steps.add(
        () -> {
          onSale = wasOnSale;
          opensAt = previousOpensAt;
        });
    rollbackSteps = steps;
    seats.rollbackSteps = steps;
  }

  void endTransaction() {
    rollbackSteps = null;
    seats.rollbackSteps = null;
  }

  boolean exceedsBuyerLimit(String buyer, int addedSeatCount) {
    return (maxSeatsPerBuyer != 0 && countSeats(buyer) + addedSeatCount > maxSeatsPerBuyer)
        || (group != null && group.exceedsLimit(buyer, addedSeatCount));
  }

  /** Valid only while the event has a limit or a group. */
  int countSeats(String buyer) {
    return seatCountByBuyer.getOrDefault(buyer, 0);
  }

  void setGroup(@Nullable GroupModel next) {
    if (group != null) {
      group.events.remove(id);
    }
    group = next;
    if (next != null) {
      next.events.put(id, this);
      seatCountByBuyer.clear();
      Stream.concat(holds.values().stream(), orders.values().stream())
          .forEach(
              booking ->
                  seatCountByBuyer.merge(booking.buyer(), booking.seats().length, Integer::sum));
    }
  }

  boolean hasExpired(String holdId) {
    return expiredHolds.contains(Booking.parseId(HOLD_PREFIX, holdId));
  }

  /** Expires and returns the hold if it exists and is due. */
  @Nullable Booking expireHold(String holdId, long logTimeMillis) {
    Booking hold = holds.get(Booking.parseId(HOLD_PREFIX, holdId));
    if (hold == null || hold.deadlineMillis() > logTimeMillis) {
      return null;
    }
    removeBooking(hold);
    expiredHolds.add(hold.index());
    if (expiredHolds.size() > MAX_REMEMBERED_EXPIRIES) {
      expiredHolds.removeFirst();
    }
    return hold;
  }

  /** Adds {@code booking}, or replaces the one with its index. */
  void putBooking(Booking booking) {
    Booking replaced = (booking.isHold() ? holds : orders).put(booking.index(), booking);
    if (replaced != null) {
      setSeatStates(replaced, SeatStates.FREE);
    }
    setSeatStates(booking, booking.isHold() ? SeatStates.HELD : SeatStates.SOLD);
    if (rollbackSteps != null) {
      rollbackSteps.add(
          replaced == null ? () -> removeBooking(booking) : () -> putBooking(replaced));
    }
  }

  void removeBooking(Booking booking) {
    (booking.isHold() ? holds : orders).remove(booking.index());
    setSeatStates(booking, SeatStates.FREE);
    if (rollbackSteps != null) {
      rollbackSteps.add(() -> putBooking(booking));
    }
  }

  private void setSeatStates(Booking booking, byte state) {
    for (int seat : booking.seats()) {
      seats.setState(seat, state, booking.index());
      seatChangeListener.accept(seat);
    }
    int sign = state == SeatStates.FREE ? -1 : 1;
    for (String code : booking.codesBySeat().values()) {
      channels.addUses(code, sign);
    }
    bookingBytes += (long) sign * booking.getModelledBytes();
    if (maxSeatsPerBuyer != 0 || group != null) {
      seatCountByBuyer.merge(booking.buyer(), sign * booking.seats().length, Integer::sum);
    }
  }

  private static long computeLayoutBytes(SeatLayout layout) {
    return 2560
        + 512L * layout.sections.size()
        + layout.getSeatCount() / 3
        + 256L * layout.categories.size()
        + 512 * layout.sections.stream().filter(section -> section.getRowsCount() > 0).count()
        + 128L * SeatLayout.countMapItems(layout.sections);
  }
}
