package io.sunlog.inventory;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A write to the inventory. Constructors throw {@link IllegalArgumentException} for a value outside
 * the {@link Limits}. Holds and orders are named by a {@link ReservationId}.
 */
public sealed interface Command {
  /** Returns the distinct ids of the events that this command names. */
  default List<String> listEventIds() {
    return List.of();
  }

  /** A command on one event. */
  sealed interface EventCommand extends Command {
    String eventId();

    @Override
    default List<String> listEventIds() {
      return List.of(eventId());
    }
  }

  /** A command that takes seats. */
  sealed interface SeatRequest extends EventCommand {
    String buyer();

    SeatSelection selection();

    SeatAccess access();

    /** Returns whether the command takes blocked seats instead of free ones. */
    default boolean fromBlocked() {
      return false;
    }
  }

  /** Creates an event. A {@code maxSeatsPerBuyer} of 0 means no limit. */
  record CreateEvent(
      String eventId, SeatPlan plan, int maxSeatsPerBuyer, boolean onSale, SaleTimes times)
      implements EventCommand {
    public CreateEvent {
      Limits.checkEventId(eventId);
      plan.checkRequestLimits();
      Limits.checkRange("max_seats_per_buyer", maxSeatsPerBuyer, 0, Limits.MAX_SEATS_PER_BUYER);
      if (onSale && times.hasOpening()) {
        throw new IllegalArgumentException("opens_at excludes on_sale, but on_sale is true");
      }
      String undeclared = plan.findUndeclaredCategory();
      if (undeclared != null) {
        throw new IllegalArgumentException(
            "category " + Limits.quoteText(undeclared) + " is not declared in categories");
      }
    }

    /** Creates an event without a schedule. */
    public CreateEvent(String eventId, SeatPlan plan, int maxSeatsPerBuyer, boolean onSale) {
      this(eventId, plan, maxSeatsPerBuyer, onSale, SaleTimes.NONE);
    }

    /** Creates an event without categories. */
    public CreateEvent(
        String eventId, List<Section> sections, int maxSeatsPerBuyer, boolean onSale) {
      this(eventId, new SeatPlan(sections, List.of()), maxSeatsPerBuyer, onSale);
    }
  }

  /** Appends sections and categories to an event. */
  record AddSections(String eventId, SeatPlan plan) implements EventCommand {
    public AddSections {
      Limits.checkEventId(eventId);
      plan.checkRequestLimits();
    }
  }

  /** Blocks or unblocks seats. The {@code note} is for readers of the log. */
  record SetBlocked(String eventId, boolean blocked, SeatSet seats, String note)
      implements EventCommand {
    public SetBlocked {
      Limits.checkEventId(eventId);
      Limits.checkText("note", note, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /** Ends the sale permanently, purchases of existing holds included. */
  record CancelEvent(String eventId) implements EventCommand {
    public CancelEvent {
      Limits.checkEventId(eventId);
    }
  }

  /** Opens or closes the sale. */
  record SetOnSale(String eventId, boolean onSale) implements EventCommand {
    public SetOnSale {
      Limits.checkEventId(eventId);
    }
  }

  /** Replaces those fields of the event's {@link SaleTimes} that are not null. */
  record UpdateEvent(
      String eventId,
      @Nullable Long opensAtMillis,
      @Nullable Long closesAtMillis,
      @Nullable String region,
      @Nullable String group)
      implements EventCommand {
    public UpdateEvent(
        String eventId,
        @Nullable Long opensAtMillis,
        @Nullable Long closesAtMillis,
        @Nullable String region) {
      this(eventId, opensAtMillis, closesAtMillis, region, null);
    }

    public UpdateEvent {
      Limits.checkEventId(eventId);
      if (opensAtMillis == null && closesAtMillis == null && region == null && group == null) {
        throw new IllegalArgumentException(
            "one of opens_at, closes_at, region and group is required");
      }
      var _ =
          new SaleTimes(
              Objects.requireNonNullElse(opensAtMillis, SaleTimes.NO_TIME),
              Objects.requireNonNullElse(closesAtMillis, SaleTimes.NO_TIME),
              Objects.requireNonNullElse(region, ""),
              Objects.requireNonNullElse(group, ""));
    }
  }

  /**
   * Opens or closes the sale, if that is still pending for {@code dueMillis}. Only the leader
   * proposes it.
   */
  record SetOnSaleAsScheduled(String eventId, boolean onSale, long dueMillis)
      implements EventCommand {
    public SetOnSaleAsScheduled {
      Limits.checkEventId(eventId);
      Limits.checkRange("the due time", dueMillis, 1, SaleTimes.MAX_TIME_MILLIS);
    }
  }

  /**
   * Removes an event. One that has holds or orders is removed, with them, only by {@code force}.
   */
  record DeleteEvent(String eventId, boolean force) implements EventCommand {
    public DeleteEvent {
      Limits.checkEventId(eventId);
    }
  }

  /** Holds seats for at least {@code ttlSeconds}. */
  record CreateHold(
      String eventId, String buyer, SeatSelection selection, int ttlSeconds, SeatAccess access)
      implements SeatRequest {
    public CreateHold(String eventId, String buyer, SeatSelection selection, int ttlSeconds) {
      this(eventId, buyer, selection, ttlSeconds, SeatAccess.PUBLIC);
    }

    public CreateHold {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkRange("ttl_s", ttlSeconds, 1, Limits.MAX_TTL_SECONDS);
    }
  }

  /** Sells seats without a hold. */
  record CreateOrder(
      String eventId,
      String buyer,
      SeatSelection selection,
      String paymentReference,
      boolean fromBlocked,
      SeatAccess access)
      implements SeatRequest {
    public CreateOrder(
        String eventId,
        String buyer,
        SeatSelection selection,
        String paymentReference,
        boolean fromBlocked) {
      this(eventId, buyer, selection, paymentReference, fromBlocked, SeatAccess.PUBLIC);
    }

    public CreateOrder(
        String eventId, String buyer, SeatSelection selection, String paymentReference) {
      this(eventId, buyer, selection, paymentReference, false);
    }

    public CreateOrder {
      checkBlockedSelection(fromBlocked, selection);
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkText("payment_reference", paymentReference, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /** Turns a hold into an order. */
  record PurchaseHold(String eventId, String buyer, long holdId, String paymentReference)
      implements EventCommand {
    public PurchaseHold {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkText("payment_reference", paymentReference, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /** Removes a hold and frees its seats. */
  record ReleaseHold(String eventId, String buyer, long holdId) implements EventCommand {
    public ReleaseHold {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
    }
  }

  /** Keeps a hold for at least {@code ttlSeconds} more. */
  record ExtendHold(String eventId, String buyer, long holdId, int ttlSeconds)
      implements EventCommand {
    public ExtendHold {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkRange("ttl_s", ttlSeconds, 1, Limits.MAX_TTL_SECONDS);
    }
  }

  /**
   * Frees {@code seats} of an order, or all if that is empty. An order without seats is removed.
   */
  record RefundOrder(String eventId, String buyer, long orderId, int[] seats)
      implements EventCommand {
    public RefundOrder {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkSeats("seats", seats);
    }

    public RefundOrder(String eventId, String buyer, long orderId) {
      this(eventId, buyer, orderId, SortedSeats.NONE);
    }
  }

  /**
   * Replaces {@code returnedSeats} of an order, or all if that is empty, with {@code selection}.
   * The {@code paymentReference} is for readers of the log.
   */
  record ExchangeSeats(
      String eventId,
      String buyer,
      long orderId,
      int[] returnedSeats,
      SeatSelection selection,
      String paymentReference,
      boolean fromBlocked,
      SeatAccess access)
      implements SeatRequest {
    public ExchangeSeats(
        String eventId,
        String buyer,
        long orderId,
        int[] returnedSeats,
        SeatSelection selection,
        String paymentReference,
        boolean fromBlocked) {
      this(
          eventId,
          buyer,
          orderId,
          returnedSeats,
          selection,
          paymentReference,
          fromBlocked,
          SeatAccess.PUBLIC);
    }

    public ExchangeSeats(
        String eventId,
        String buyer,
        long orderId,
        int[] returnedSeats,
        SeatSelection selection,
        String paymentReference) {
      this(eventId, buyer, orderId, returnedSeats, selection, paymentReference, false);
    }

    public ExchangeSeats {
      checkBlockedSelection(fromBlocked, selection);
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkSeats("returned_seats", returnedSeats);
      Limits.checkText("payment_reference", paymentReference, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /**
   * Moves {@code seats} of an order, or all if that is empty, to a new order of {@code toBuyer}.
   */
  record TransferOrder(String eventId, String buyer, long orderId, String toBuyer, int[] seats)
      implements EventCommand {
    public TransferOrder {
      Limits.checkEventId(eventId);
      Limits.checkBuyer(buyer);
      Limits.checkText("to_buyer", toBuyer, 1, Limits.MAX_TEXT_BYTES);
      Limits.checkSeats("seats", seats);
    }
  }

  /**
   * Admits {@code seats} of an order, or all if that is empty. The {@code gate} is for readers of
   * the log.
   */
  record CheckIn(String eventId, long orderId, int[] seats, String gate) implements EventCommand {
    public CheckIn {
      Limits.checkEventId(eventId);
      Limits.checkSeats("seats", seats);
      Limits.checkText("gate", gate, 0, Limits.MAX_TEXT_BYTES);
    }
  }

  /**
   * Creates or changes a channel, and moves {@code seats}, or those of {@code fromChannel}, to it.
   * A null setting keeps its value.
   */
  record SetChannel(
      String eventId,
      String name,
      @Nullable SeatSet seats,
      String fromChannel,
      @Nullable Boolean presale,
      @Nullable Boolean codeRequired)
      implements EventCommand {
    public SetChannel {
      Limits.checkEventId(eventId);
      Limits.checkEventId("name", name);
      if (name.equals(SeatAccess.PUBLIC_CHANNEL) && (presale != null || codeRequired != null)) {
        throw new IllegalArgumentException("name \"public\" excludes presale and code_required");
      }
      if (!fromChannel.isEmpty()) {
        checkPrivateChannel("from_channel", fromChannel);
      }
      if (seats != null) {
        checkChannelSeats(seats, fromChannel);
      }
    }
  }

  /** Creates or replaces access codes, each of which may have {@code maxUses} seats at a time. */
  record SetAccessCodes(String eventId, List<String> codes, String channel, int maxUses)
      implements EventCommand {
    public SetAccessCodes {
      Limits.checkEventId(eventId);
      Limits.checkRange("the number of codes", codes.size(), 1, Limits.MAX_REQUEST_ACCESS_CODES);
      for (String code : codes) {
        Limits.checkText("codes", code, 1, Limits.MAX_ACCESS_CODE_BYTES);
      }
      Limits.checkDistinctNames("codes", codes, code -> code);
      checkPrivateChannel("channel", channel);
      Limits.checkRange("max_uses", maxUses, 0, Limits.MAX_CHANNEL_SEATS);
    }
  }

  /** Expires those of {@code holdIds} whose deadline has passed. Only the leader proposes it. */
  record ExpireHolds(String eventId, long[] holdIds) implements EventCommand {
    public ExpireHolds {
      Limits.checkEventId(eventId);
    }
  }

  /** Creates a group of events. A {@code maxSeatsPerBuyer} of 0 means no limit. */
  record CreateGroup(String groupId, int maxSeatsPerBuyer) implements Command {
    public CreateGroup {
      checkGroupSettings(groupId, maxSeatsPerBuyer);
    }
  }

  /** Changes a group's limit. */
  record UpdateGroup(String groupId, int maxSeatsPerBuyer) implements Command {
    public UpdateGroup {
      checkGroupSettings(groupId, maxSeatsPerBuyer);
    }
  }

  /** Removes a group that has no events. */
  record DeleteGroup(String groupId) implements Command {
    public DeleteGroup {
      Limits.checkEventId("group_id", groupId);
    }
  }

  /**
   * Makes orders from before inventory version 3 findable by buyer. Only the leader proposes it.
   */
  record IndexOrders(String eventId) implements Command {
    public IndexOrders {
      Limits.checkEventId(eventId);
    }
  }

  /** Executes {@code writes} in order, all or none. */
  record Transaction(List<EventCommand> writes) implements Command {
    public Transaction {
      Limits.checkRange("the number of writes", writes.size(), 1, Limits.MAX_TRANSACTION_WRITES);
      writes.forEach(Transaction::checkWrite);
      Limits.checkRange(
          "the number of seats that writes take, block or unblock",
          writes.stream().mapToLong(Transaction::countRequestedSeats).sum(),
          0,
          Limits.MAX_TRANSACTION_SEATS);
    }

    @Override
    public List<String> listEventIds() {
      Set<String> eventIds = LinkedHashSet.newLinkedHashSet(writes.size());
      for (EventCommand write : writes) {
        eventIds.add(write.eventId());
      }
      return List.copyOf(eventIds);
    }

    /** Throws {@link IllegalArgumentException} unless a transaction can contain {@code write}. */
    public static EventCommand checkWrite(Command write) {
      if (write instanceof SetBlocked set && set.seats() instanceof SeatSet.Interval interval) {
        Limits.checkRange(
            "count in a transaction", interval.count(), 1, Limits.MAX_SEATS_PER_WRITE);
      }
      if (!isAllowed(write)) {
        throw new IllegalArgumentException(
            "a transaction contains " + write.getClass().getSimpleName());
      }
      return (EventCommand) write;
    }

    private static long countRequestedSeats(EventCommand write) {
      if (write instanceof SetBlocked set) {
        return (long) set.seats().getIntervalStarts().length * set.seats().getIntervalLength();
      }
      return write instanceof SeatRequest request ? request.selection().count() : 0;
    }

    /** The effects of these writes can be undone, and their cost is bounded. */
    public static boolean isAllowed(Command write) {
      return write instanceof SeatRequest
          || write instanceof PurchaseHold
          || write instanceof ReleaseHold
          || write instanceof ExtendHold
          || write instanceof RefundOrder
          || write instanceof TransferOrder
          || write instanceof CheckIn
          || write instanceof SetBlocked
          || write instanceof SetOnSale;
    }
  }

  /**
   * A record of a named stream.
   *
   * @param expectedIndex null to append whatever the stream's last index is
   */
  record AppendToStream(
      String stream, @Nullable Long expectedIndex, boolean deletesStream, byte[] data)
      implements Command {
    public AppendToStream {
      Limits.checkEventId("stream", stream);
      if (expectedIndex != null) {
        Limits.checkRange("expected_index", expectedIndex, 0, Long.MAX_VALUE);
      }
      Limits.checkRange("the length of data", data.length, 0, Limits.MAX_RECORD_BYTES);
    }

    /** Returns the key of {@code stream} in the change feed's index. It is no valid event id. */
    public static String formatFeedKey(String stream) {
      return "/" + stream;
    }
  }

  /** An opaque record, with no effect on the inventory. */
  record AppendRecord(byte[] data) implements Command {
    public AppendRecord {
      Limits.checkRange("the length of data", data.length, 0, Limits.MAX_RECORD_BYTES);
    }
  }

  private static void checkPrivateChannel(String field, String name) {
    Limits.checkEventId(field, name);
    if (name.equals(SeatAccess.PUBLIC_CHANNEL)) {
      throw new IllegalArgumentException(field + " must not be \"public\"");
    }
  }

  private static void checkChannelSeats(SeatSet seats, String fromChannel) {
    if (!fromChannel.isEmpty()) {
      throw new IllegalArgumentException(
          "seats and count exclude from_channel, but from_channel is "
              + Limits.quoteText(fromChannel));
    }
    String field = seats instanceof SeatSet.Interval ? "from + count - 1" : "seats";
    for (long start : seats.getIntervalStarts()) {
      Limits.checkRange(
          field, start + seats.getIntervalLength() - 1, 0, Limits.MAX_CHANNEL_SEATS - 1);
    }
  }

  private static void checkGroupSettings(String groupId, int maxSeatsPerBuyer) {
    Limits.checkEventId("group_id", groupId);
    Limits.checkRange("max_seats_per_buyer", maxSeatsPerBuyer, 0, Limits.MAX_GROUP_SEATS_PER_BUYER);
  }

  private static void checkBlockedSelection(boolean fromBlocked, SeatSelection selection) {
    if (fromBlocked && selection instanceof SeatSelection.BestAvailable) {
      throw new IllegalArgumentException(
          "from_blocked needs seats, but count is " + selection.count());
    }
  }
}
