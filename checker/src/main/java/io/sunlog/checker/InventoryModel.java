package io.sunlog.checker;

import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.AddedSections;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.Category;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateGroupRequest;
import io.sunlog.api.v1.ExpiryEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.Section;
import io.sunlog.api.v1.TransactionResult;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A sequential model of the ticket inventory, written from docs/reference/inventory.md and sharing
 * no code with the inventory. Not thread-safe.
 *
 * <p>Requests must have passed validation. Session fields are ignored. A returned response sets
 * only {@code outcome}, {@code reason} and the result; compare it with {@link #hasSameResult}.
 */
public final class InventoryModel {
  /** The highest inventory version that the model implements. */
  public static final int LATEST_VERSION = 4;

  static final String BUDGET_REASON = "memory_budget_exceeded";
  private static final long MAX_OVERSHOOT_BYTES = 12 << 20;

  private static final long MAX_SEATS_PER_EVENT = 10_000_000;
  private static final int MAX_GROUPS = 100_000;
  private static final int MAX_FREED_SEATS = 10_000;
  private static final int MAX_TRANSACTION_WRITES = 100;
  private static final int MAX_SECTIONS_PER_EVENT = 4096;
  private static final int MAX_CATEGORIES_PER_EVENT = 60;
  private static final int MAX_MAP_ITEMS_PER_EVENT = 100_000;

  private final Map<String, EventModel> events = new HashMap<>();
  private final StreamModel streams = new StreamModel();
  private final Map<String, GroupModel> groups = new HashMap<>();
  private final IntConsumer seatChangeListener;
  private int version = 1;
  private long totalSeatCount;
  private ModelledSize size = ModelledSize.ZERO;
  private long memoryBudgetBytes = Long.MAX_VALUE;
  private long diskBudgetBytes;

  /** From version 4 on, the events that the running transaction needs; otherwise empty. */
  private Set<String> transactionEventIds = Set.of();

  public InventoryModel() {
    this(seat -> {});
  }

  /** Creates a model that reports each seat that joins or leaves a hold or an order. */
  InventoryModel(IntConsumer seatChangeListener) {
    this.seatChangeListener = seatChangeListener;
  }

  /** Returns whether two responses have the same outcome, reason and result. */
  public static boolean hasSameResult(Response first, Response second) {
    return Responses.hasSameResult(first, second);
  }

  /** Returns whether a transaction can contain the operation of {@code write}. */
  public static boolean isTransactional(Request write) {
    return Requests.isTransactional(write);
  }

  /** Executes {@code write} at log index {@code index} and log time {@code logTimeMillis}. */
  public Response applyWrite(long index, long logTimeMillis, Request write) {
    return applyNormalizedWrite(index, logTimeMillis, Requests.normalizeWrite(write));
  }

  /** Executes a {@code memory_budget} entry. */
  public void setMemoryBudget(long budgetBytes) {
    memoryBudgetBytes = budgetBytes;
  }

  /** Takes the {@code inventory_disk_bytes} of a {@code memory_budget} entry. */
  public void setDiskBudget(long budgetBytes) {
    diskBudgetBytes = budgetBytes;
  }

  /** Selects the rules of an inventory version. It is 1 before the first call. */
  public void setVersion(int version) {
    this.version = version;
  }

  /** Returns the size that the memory budget limits. */
  public long getModelledBytes() {
    return diskBudgetBytes == 0 ? size.totalBytes() : size.diskBytes();
  }

  ModelledSize getSize() {
    return size;
  }

  /** Returns 0 for an event that does not exist. */
  long getEventBytes(String eventId) {
    EventModel event = events.get(eventId);
    return event == null ? 0 : event.getModelledBytes();
  }

  private boolean isBudgetReached(long eventBytes) {
    long neededBytes =
        transactionEventIds.isEmpty() ? eventBytes : sumEventBytes(transactionEventIds);
    return size.reachesBudget(neededBytes, memoryBudgetBytes, diskBudgetBytes);
  }

  private long sumEventBytes(Set<String> eventIds) {
    return eventIds.stream().mapToLong(this::getEventBytes).sum();
  }

  /** Executes an expiry of {@code holdIds}, and returns its entry of the change feed. */
  public ExpiryEntry applyExpiry(long logTimeMillis, String eventId, List<String> holdIds) {
    ExpiryEntry.Builder expiry =
        ExpiryEntry.newBuilder().setEventId(eventId).addAllHoldIds(holdIds);
    EventModel event = events.get(eventId);
    if (event == null) {
      return expiry.build();
    }
    ModelledSize previous = ModelledSize.measureEvent(event);
    for (String holdId : holdIds) {
      Booking hold = event.expireHold(holdId, logTimeMillis);
      if (hold != null) {
        expiry.addExpiredHoldIds(holdId);
        if (version >= 2) {
          expiry.addExpiredHolds(hold.toReleasedHold());
        }
      }
    }
    size = size.subtractSize(previous).addSize(ModelledSize.measureEvent(event));
    return expiry.build();
  }

  /** Executes an opening or closing that was scheduled for {@code dueMillis}. */
  public Response applyScheduledWrite(Request write, long dueMillis) {
    EventModel event = events.get(Requests.getEventId(write));
    if (event == null) {
      return createRejection("event_not_found");
    }
    String pendingTime = write.hasOpenEvent() ? event.opensAt : event.closesAt;
    if (!pendingTime.equals(Instant.ofEpochMilli(dueMillis).toString())) {
      return createRejection("schedule_changed");
    }
    ModelledSize previous = ModelledSize.measureEvent(event);
    event.onSale = write.hasOpenEvent();
    event.opensAt = "";
    if (write.hasCloseEvent()) {
      event.closesAt = "";
    }
    size = size.subtractSize(previous).addSize(ModelledSize.measureEvent(event));
    return createOk().build();
  }

  /** Answers an inventory read from the current state. */
  public Response executeRead(Request read) {
    return executeRead(read, Response.getDefaultInstance());
  }

  /** Where the rules leave a choice, it makes that of {@code observed}. */
  public Response executeRead(Request read, Response observed) {
    if (!Requests.isInventoryRead(read)) {
      throw new IllegalArgumentException(read.getOperationCase() + " is not an inventory read");
    }
    if (read.hasListBuyerOrders()) {
      return ModelReads.listBuyerOrders(
          events.values(), read.getListBuyerOrders(), observed.getOrderPage().getNextPageToken());
    }
    if (read.hasGetGroup()) {
      GroupModel group = groups.get(read.getGetGroup().getGroupId());
      return group == null ? createRejection("group_not_found") : group.describeGroup();
    }
    if (read.hasListEvents()) {
      return ModelReads.listEvents(events.values(), read.getListEvents());
    }
    EventModel event = events.get(Requests.getEventId(read));
    return event == null ? createRejection("event_not_found") : ModelReads.readEvent(event, read);
  }

  static boolean isWithinCapacity(int version, long eventCount, long seatCount) {
    return version < 3
        ? eventCount <= 100_000 && seatCount <= 500_000_000
        : eventCount <= 2_000_000 && seatCount <= 10_000_000_000L;
  }

  @Nullable EventModel findEvent(String eventId) {
    return events.get(eventId);
  }

  Response applyNormalizedWrite(long index, long logTimeMillis, Request write) {
    if (write.hasAppendRecord()) {
      return appendRecord(index, write.getAppendRecord());
    }
    if (write.hasExecuteTransaction()) {
      try {
        return executeTransaction(index, logTimeMillis, Requests.listWrites(write));
      } finally {
        transactionEventIds = Set.of();
      }
    }
    if (Requests.isGroupWrite(write)) {
      return applyGroupWrite(write);
    }
    if (write.hasCreateEvent()) {
      return createEvent(write.getCreateEvent());
    }
    EventModel event = events.get(Requests.getEventId(write));
    if (event == null) {
      return createRejection("event_not_found");
    }
    if (write.hasDeleteEvent()) {
      if (!write.getDeleteEvent().getForce() && event.holds.size() + event.orders.size() > 0) {
        return createRejection("event_not_empty");
      }
      size = size.subtractSize(ModelledSize.measureEvent(event));
      events.remove(event.id);
      event.setGroup(null);
      totalSeatCount -= event.seats.getSeatCount();
      return createOk().build();
    }
    String groupId = write.getUpdateEvent().getGroup();
    Response rejection =
        groupId.isEmpty() ? null : GroupModel.findJoinRejection(groups.get(groupId), event.id);
    if (rejection != null) {
      return rejection;
    }
    if (event.group != null && exceedsMemory(listNeededEvents(write), size.indexBytes())) {
      return createRejection(BUDGET_REASON);
    }
    ModelledSize previous = ModelledSize.measureEvent(event);
    Response response =
        write.hasAddSections()
            ? addSections(event, write.getAddSections())
            : new EventWrite(
                    event,
                    index,
                    logTimeMillis,
                    isBudgetReached(previous.totalBytes())
                        && (version >= 4 || !write.hasUpdateEvent()),
                    version >= 2)
                .applyWrite(write);
    if (write.getUpdateEvent().hasGroup() && Responses.isOk(response)) {
      event.setGroup(groups.get(groupId));
    }
    size = size.subtractSize(previous).addSize(ModelledSize.measureEvent(event));
    return response;
  }

  private Response applyGroupWrite(Request write) {
    if (write.hasCreateGroup()) {
      return createGroup(write.getCreateGroup());
    }
    GroupModel group =
        groups.get(
            write.hasUpdateGroup()
                ? write.getUpdateGroup().getGroupId()
                : write.getDeleteGroup().getGroupId());
    if (group == null) {
      return createRejection("group_not_found");
    }
    if (write.hasUpdateGroup()) {
      group.maxSeatsPerBuyer = write.getUpdateGroup().getMaxSeatsPerBuyer();
    } else if (group.events.isEmpty()) {
      groups.remove(group.id);
      size = size.subtractSize(group.getSize());
    } else {
      return createRejection("group_not_empty");
    }
    return createOk().build();
  }

  private Response createGroup(CreateGroupRequest request) {
    if (groups.containsKey(request.getGroupId())) {
      return createRejection("group_exists");
    }
    if (groups.size() >= MAX_GROUPS) {
      return createRejection("capacity_exceeded");
    }
    if (isBudgetReached(0)) {
      return createRejection(BUDGET_REASON);
    }
    GroupModel group = new GroupModel(request.getGroupId(), request.getMaxSeatsPerBuyer());
    groups.put(group.id, group);
    size = size.addSize(group.getSize());
    return createOk().build();
  }

  /** Returns the write's event, or all events of its group if that can limit the write. */
  private Set<String> listNeededEvents(Request write) {
    EventModel event = events.get(Requests.getEventId(write));
    return addsSeats(write)
            && event != null
            && event.group != null
            && event.group.maxSeatsPerBuyer != 0
        ? event.group.events.keySet()
        : Set.of(Requests.getEventId(write));
  }

  private static boolean addsSeats(Request write) {
    return write.hasCreateHold()
        || write.hasCreateOrder()
        || write.hasExchangeSeats()
        || write.hasTransferOrder();
  }

  private boolean exceedsMemory(Set<String> eventIds, long addedBytes) {
    return eventIds.size() > 1
        && diskBudgetBytes != 0
        && addedBytes + sumEventBytes(eventIds) >= memoryBudgetBytes;
  }

  private Response executeTransaction(long index, long logTimeMillis, List<Request> writes) {
    if (writes.isEmpty()
        || writes.size() > MAX_TRANSACTION_WRITES
        || !writes.stream().allMatch(Requests::isTransactional)) {
      throw new IllegalArgumentException(
          "writes must be 1 to 100 writes that a transaction allows");
    }
    boolean isExempt =
        version >= 4
            && writes.stream().noneMatch(write -> addsSeats(write) || write.hasBlockSeats());
    Set<String> neededIds = new HashSet<>();
    for (int ordinal = 0; ordinal < writes.size(); ordinal++) {
      neededIds.addAll(listNeededEvents(writes.get(ordinal)));
      if (exceedsMemory(neededIds, isExempt ? -MAX_OVERSHOOT_BYTES : size.indexBytes())) {
        return createAbort(ordinal, createRejection(BUDGET_REASON));
      }
    }
    transactionEventIds = version >= 4 ? neededIds : Set.of();
    List<EventModel> touched =
        writes.stream()
            .map(Requests::getEventId)
            .distinct()
            .map(events::get)
            .filter(Objects::nonNull)
            .toList();
    ModelledSize previousSize = size;
    List<Runnable> rollbackSteps = new ArrayList<>();
    touched.forEach(each -> each.beginTransaction(rollbackSteps));
    TransactionResult.Builder result = TransactionResult.newBuilder();
    long searchedSeatCount = 0;
    int freedSeatCount = 0;
    for (Request write : writes) {
      int ordinal = result.getResultsCount();
      EventModel event = events.get(Requests.getEventId(write));
      if (event != null
          && write.getCreateHold().getCount()
                  + write.getCreateOrder().getCount()
                  + write.getExchangeSeats().getCount()
              > 0) {
        searchedSeatCount += event.seats.getSeatCount();
      }
      Response response =
          searchedSeatCount > MAX_SEATS_PER_EVENT
              ? createRejection("capacity_exceeded")
              : applyNormalizedWrite(index + ordinal * Booking.ORDINAL_UNIT, logTimeMillis, write);
      freedSeatCount +=
          response.getReleasedHold().getSeatsCount()
              + response.getRefundResult().getSeatsCount()
              + response.getExchangeResult().getFreedSeatsCount();
      if (freedSeatCount > MAX_FREED_SEATS) {
        response = createRejection("capacity_exceeded");
      }
      if (!Responses.isOk(response)) {
        touched.forEach(EventModel::endTransaction);
        rollbackSteps.reversed().forEach(Runnable::run);
        size = previousSize;
        return createAbort(ordinal, response);
      }
      result.addResults(response);
    }
    touched.forEach(EventModel::endTransaction);
    return createOk().setTransactionResult(result).build();
  }

  private static Response createAbort(int failedWrite, Response rejection) {
    TransactionResult.Builder result = TransactionResult.newBuilder().setFailedWrite(failedWrite);
    if (rejection.hasOrder()) {
      result.setPurchasedOrder(rejection.getOrder());
    }
    return rejection.toBuilder().setTransactionResult(result).build();
  }

  StreamModel getStreams() {
    return streams;
  }

  private Response appendRecord(long index, AppendRecordRequest append) {
    if (append.getStream().isEmpty()) {
      return createOk().build();
    }
    ModelledSize previous = streams.measureStream(append.getStream());
    Response response = streams.appendRecord(index, append, isBudgetReached(0));
    size = size.subtractSize(previous).addSize(streams.measureStream(append.getStream()));
    return response;
  }

  private static long countValidSeats(List<Section> sections) {
    long seatCount = 0;
    for (Section section : sections) {
      seatCount += section.getSeats();
      if (section.getSeats() < 1 || section.getRowLength() < 0 || seatCount > MAX_SEATS_PER_EVENT) {
        throw new IllegalArgumentException(
            "a section has seats "
                + section.getSeats()
                + " and row_length "
                + section.getRowLength()
                + ", which is outside the limits");
      }
    }
    return seatCount;
  }

  private Response addSections(EventModel event, AddSectionsRequest request) {
    long seatCount = countValidSeats(request.getSectionsList());
    SeatLayout layout = event.seats.layout;
    if (event.cancelled) {
      return createRejection("event_cancelled");
    }
    List<Section> sections = new ArrayList<>(layout.sections);
    sections.addAll(request.getSectionsList());
    if (sections.stream().map(Section::getName).distinct().count() < sections.size()) {
      return createRejection("section_exists");
    }
    List<Category> categories = layout.mergeCategories(request.getCategoriesList());
    List<String> categoryNames = categories.stream().map(Category::getName).distinct().toList();
    if (categoryNames.size() < categories.size()) {
      return createRejection("category_exists");
    }
    if (!categoryNames.containsAll(SeatLayout.collectCategoryNames(request.getSectionsList()))) {
      return createRejection("category_not_found");
    }
    if (sections.size() > MAX_SECTIONS_PER_EVENT
        || layout.getSeatCount() + seatCount > MAX_SEATS_PER_EVENT
        || categories.size() > MAX_CATEGORIES_PER_EVENT
        || SeatLayout.countMapItems(sections) > MAX_MAP_ITEMS_PER_EVENT
        || !isWithinCapacity(version, events.size(), totalSeatCount + seatCount)) {
      return createRejection("capacity_exceeded");
    }
    if (isBudgetReached(event.getModelledBytes())) {
      return createRejection(BUDGET_REASON);
    }
    SeatLayout extended = new SeatLayout(sections, categories);
    long excessBytes = event.computeGrowthBytes(extended) - MAX_OVERSHOOT_BYTES;
    if (version >= 4
        && size.addSize(new ModelledSize(excessBytes, excessBytes, excessBytes))
            .reachesBudget(event.getModelledBytes(), memoryBudgetBytes, diskBudgetBytes)) {
      return createRejection(BUDGET_REASON);
    }
    event.extendLayout(extended);
    totalSeatCount += seatCount;
    return createOk()
        .setAddedSections(
            AddedSections.newBuilder()
                .setFirstSeat(layout.getSeatCount())
                .setSeats((int) seatCount))
        .build();
  }

  private Response createEvent(CreateEventRequest request) {
    long seatCount = countValidSeats(request.getSectionsList());
    if (events.containsKey(request.getEventId())) {
      return createRejection("event_exists");
    }
    GroupModel group = groups.get(request.getGroup());
    Response rejection =
        request.getGroup().isEmpty()
            ? null
            : GroupModel.findJoinRejection(group, request.getEventId());
    if (rejection != null) {
      return rejection;
    }
    if (!isWithinCapacity(version, events.size() + 1L, totalSeatCount + seatCount)) {
      return createRejection("capacity_exceeded");
    }
    if (isBudgetReached(0)) {
      return createRejection(BUDGET_REASON);
    }
    EventModel event = new EventModel(request, seatChangeListener);
    events.put(event.id, event);
    event.setGroup(group);
    size = size.addSize(ModelledSize.measureEvent(event));
    totalSeatCount += seatCount;
    return createOk().build();
  }
}
