package io.sunlog.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.api.v1.Hold;
import io.sunlog.api.v1.Order;
import io.sunlog.api.v1.ReleasedHold;
import io.sunlog.api.v1.SeatList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A hold or an order in the model.
 *
 * @param index the log index of its creation, plus {@link #ORDINAL_UNIT} for each earlier write of
 *     its transaction
 * @param seats in ascending order
 * @param deadlineMillis 0 for an order
 * @param paymentReference empty for a hold
 * @param holdIndex the index of the hold that an order was purchased from, or 0
 * @param codesBySeat the access code of each seat that one took
 */
record Booking(
    long index,
    String buyer,
    int[] seats,
    long deadlineMillis,
    String paymentReference,
    long holdIndex,
    Map<Integer, String> codesBySeat,
    Set<Integer> checkedInSeats) {
  static final String HOLD_PREFIX = "h";
  static final String ORDER_PREFIX = "o";

  /** It exceeds every log index. */
  static final long ORDINAL_UNIT = 1L << 55;

  static final Comparator<Long> CREATION_ORDER =
      Comparator.<Long>comparingLong(index -> index % ORDINAL_UNIT)
          .thenComparingLong(index -> index);

  private static final int MAX_ORDINAL = 99;

  Booking(
      long index,
      String buyer,
      int[] seats,
      long deadlineMillis,
      String paymentReference,
      long holdIndex) {
    this(index, buyer, seats, deadlineMillis, paymentReference, holdIndex, Map.of(), Set.of());
  }

  /** Returns the {@link #index} that {@code id} names, or 0 if it has another form. */
  static long parseId(String prefix, String id) {
    if (!id.startsWith(prefix)) {
      return 0;
    }
    int end = id.contains("-") ? id.indexOf('-') : id.length();
    try {
      long index = Long.parseLong(id, prefix.length(), end, 10);
      int ordinal = end == id.length() ? 0 : Integer.parseInt(id, end + 1, id.length(), 10);
      if (index < 1 || index >= ORDINAL_UNIT || ordinal < 0 || ordinal > MAX_ORDINAL) {
        return 0;
      }
      index += ordinal * ORDINAL_UNIT;
      return id.equals(formatId(prefix, index)) ? index : 0;
    } catch (NumberFormatException e) {
      return 0;
    }
  }

  static String formatId(String prefix, long index) {
    return index < ORDINAL_UNIT
        ? prefix + index
        : prefix + index % ORDINAL_UNIT + "-" + index / ORDINAL_UNIT;
  }

  boolean isCreatedAfter(long otherIndex) {
    return CREATION_ORDER.compare(index, otherIndex) > 0;
  }

  static int[] toArray(List<Integer> seats) {
    int[] array = new int[seats.size()];
    Arrays.setAll(array, seats::get);
    return array;
  }

  boolean isHold() {
    return deadlineMillis != 0;
  }

  Booking withSeats(List<Integer> newSeats) {
    return new Booking(index, buyer, toArray(newSeats), deadlineMillis, paymentReference, holdIndex)
        .withTicketsOf(this);
  }

  /** Returns a copy with the codes and check-ins that its seats have in {@code source}. */
  Booking withTicketsOf(Booking source) {
    return source.hasTicketStates() ? withTickets(source.codesBySeat, source.checkedInSeats) : this;
  }

  /**
   * Returns a copy in which {@code code}, unless it is empty, took the seats not in {@code
   * earlierSeats}.
   */
  Booking withCode(String code, List<Integer> earlierSeats) {
    if (code.isEmpty()) {
      return this;
    }
    Map<Integer, String> codes = new HashMap<>(codesBySeat);
    listSeats().stream()
        .filter(seat -> !earlierSeats.contains(seat))
        .forEach(seat -> codes.put(seat, code));
    return withTickets(codes, checkedInSeats);
  }

  Booking withCheckIns(List<Integer> admittedSeats) {
    Set<Integer> checkedIn = new HashSet<>(checkedInSeats);
    checkedIn.addAll(admittedSeats);
    return withTickets(codesBySeat, checkedIn);
  }

  boolean hasCheckIn(List<Integer> someSeats) {
    return someSeats.stream().anyMatch(checkedInSeats::contains);
  }

  private boolean hasTicketStates() {
    return !codesBySeat.isEmpty() || !checkedInSeats.isEmpty();
  }

  private Booking withTickets(Map<Integer, String> codes, Set<Integer> checkedIn) {
    Set<Integer> ownSeats = new HashSet<>(listSeats());
    Map<Integer, String> ownCodes = new HashMap<>(codes);
    ownCodes.keySet().retainAll(ownSeats);
    ownSeats.retainAll(checkedIn);
    return new Booking(
        index, buyer, seats, deadlineMillis, paymentReference, holdIndex, ownCodes, ownSeats);
  }

  int getModelledBytes() {
    int referenceBytes = isHold() ? 256 : paymentReference.getBytes(UTF_8).length;
    return 40
        + (hasTicketStates() ? 6 : 3) * seats.length
        + buyer.getBytes(UTF_8).length
        + referenceBytes;
  }

  List<Integer> listSeats() {
    List<Integer> list = new ArrayList<>(seats.length);
    for (int seat : seats) {
      list.add(seat);
    }
    return list;
  }

  Hold toHold() {
    return Hold.newBuilder()
        .setHoldId(formatId(HOLD_PREFIX, index))
        .setBuyer(buyer)
        .addAllSeats(listSeats())
        .setDeadlineLogTimeMs(deadlineMillis)
        .build();
  }

  ReleasedHold toReleasedHold() {
    return ReleasedHold.newBuilder()
        .setHoldId(formatId(HOLD_PREFIX, index))
        .addAllSeats(listSeats())
        .build();
  }

  Order toOrder() {
    Order.Builder order = Order.newBuilder();
    if (!checkedInSeats.isEmpty()) {
      order.setCheckedInSeats(
          SeatList.newBuilder().addAllNumbers(checkedInSeats.stream().sorted().toList()));
    }
    return order
        .setOrderId(formatId(ORDER_PREFIX, index))
        .setBuyer(buyer)
        .addAllSeats(listSeats())
        .setPaymentReference(paymentReference)
        .build();
  }
}
