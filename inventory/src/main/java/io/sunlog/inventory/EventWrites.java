package io.sunlog.inventory;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetBlocked;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.Command.SetOnSaleAsScheduled;
import io.sunlog.inventory.Command.UpdateEvent;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one event, in {@link WriteLists} by what they name. No list depends on the
 * applied state, so none goes stale.
 */
final class EventWrites {
  /** The lists of all events of one pending set. */
  record Tables(
      WriteLists lists, WriteListTable bySeatWord, WriteListTable byHold, WriteListTable byOrder) {
    Tables(WriteLists lists) {
      this(lists, new WriteListTable(lists), new WriteListTable(lists), new WriteListTable(lists));
    }
  }

  private final String eventId;
  private final Tables tables;

  /** The key of this event's first word of seats in {@link Tables#bySeatWord}. */
  private final long firstWordKey;

  private final Map<String, SectionDemand> demandsBySection = new HashMap<>(4);
  private @Nullable SectionDemand eventDemand;
  private long bestAvailableSeatCount;
  private int writeCount;
  private long allWrites = WriteLists.EMPTY;
  private long settingWrites = WriteLists.EMPTY;
  private long refunds = WriteLists.EMPTY;
  private long blockWrites = WriteLists.EMPTY;
  private long sectionWrites = WriteLists.EMPTY;
  private long channelSearches = WriteLists.EMPTY;

  /** {@code eventNumber} distinguishes the events that share {@code tables}. */
  EventWrites(String eventId, long eventNumber, Tables tables) {
    this.eventId = eventId;
    this.tables = tables;
    firstWordKey = eventNumber * (Integer.MAX_VALUE / Long.SIZE + 1);
  }

  String getEventId() {
    return eventId;
  }

  boolean isEmpty() {
    return writeCount == 0;
  }

  WriteLists getLists() {
    return tables.lists();
  }

  long getAllWrites() {
    return allWrites;
  }

  /**
   * Returns the writes that create, update, delete, open, close or cancel the event, or change a
   * channel.
   */
  long getSettingWrites() {
    return settingWrites;
  }

  /** Returns the writes that block or unblock seats, or sell blocked ones. */
  long getBlockWrites() {
    return blockWrites;
  }

  /** Returns the writes that add sections. */
  long getSectionWrites() {
    return sectionWrites;
  }

  /** Returns the best-available writes in a channel. They are in no {@link SectionDemand}. */
  long getChannelSearches() {
    return channelSearches;
  }

  /** Returns whether a write on an order is pending. */
  boolean hasRefunds() {
    return !getLists().isEmpty(refunds);
  }

  /** Returns the writes that name a seat of {@code word}, each with the bits of those seats. */
  long findWritesOfWord(int word) {
    return tables.bySeatWord().getList(firstWordKey + word);
  }

  /** Returns the writes of any event on {@code owner}: a hold id, or a negated order id. */
  long findWritesOfOwner(long owner) {
    return owner > 0 ? tables.byHold().getList(owner) : tables.byOrder().getList(-owner);
  }

  /** Returns the demand for {@code section}, or for any section if that is empty. */
  @Nullable SectionDemand findDemand(String section) {
    if (bestAvailableSeatCount == 0) {
      return null;
    }
    return section.isEmpty() ? eventDemand : demandsBySection.get(section);
  }

  /** Returns the most seats that best-available writes can take where {@code demand} searches. */
  long countCompetingSeats(SectionDemand demand) {
    if (eventDemand == null) {
      return demand.getSeatCount();
    }
    return demand.equals(eventDemand)
        ? bestAvailableSeatCount
        : demand.getSeatCount() + eventDemand.getSeatCount();
  }

  PendingWrite addWrite(long number, EventCommand command) {
    writeCount++;
    allWrites = getLists().prependWrite(allWrites, number);
    switch (command) {
      case SeatRequest request -> {
        if (request instanceof ExchangeSeats exchange) {
          addOrderWrite(number, exchange.orderId());
        }
        switch (request.selection()) {
          case Named _ when request.fromBlocked() ->
              blockWrites = getLists().prependWrite(blockWrites, number);
          case Named named -> addNamedSeats(number, Named.sortSeats(named.seats()));
          case BestAvailable _ when !request.access().isPublic() ->
              channelSearches = getLists().prependWrite(channelSearches, number);
          case BestAvailable best -> {
            return new PendingWrite(command, this, addDemand(number, best), best.count());
          }
        }
      }
      case PurchaseHold _, ReleaseHold _, ExtendHold _, ExpireHolds _ -> {
        for (long holdId : getHoldIds(command)) {
          tables.byHold().prependWrite(holdId, number, -1L);
        }
      }
      case RefundOrder refund -> addOrderWrite(number, refund.orderId());
      case Command.TransferOrder transfer -> addOrderWrite(number, transfer.orderId());
      case Command.CheckIn checkIn -> addOrderWrite(number, checkIn.orderId());
      case Command.SetAccessCodes _ -> {}
      case SetBlocked _ -> blockWrites = getLists().prependWrite(blockWrites, number);
      case AddSections _ -> sectionWrites = getLists().prependWrite(sectionWrites, number);
      case CreateEvent _,
          DeleteEvent _,
          SetOnSale _,
          SetOnSaleAsScheduled _,
          UpdateEvent _,
          Command.SetChannel _,
          CancelEvent _ ->
          settingWrites = getLists().prependWrite(settingWrites, number);
    }
    return new PendingWrite(command, this, null, 0);
  }

  /** Updates the counts. The lists lose {@code write} by {@link WriteLists#removeWritesBelow}. */
  void removeWrite(PendingWrite write) {
    writeCount--;
    SectionDemand demand = write.demand();
    if (demand != null) {
      bestAvailableSeatCount -= write.demandedSeatCount();
      demand.removeSeats(write.demandedSeatCount());
      if (demand.getSeatCount() == 0) {
        demandsBySection.remove(demand.getSection());
      }
    }
  }

  /** Returns the holds that {@code command} acts on. */
  static long[] getHoldIds(Command command) {
    return switch (command) {
      case PurchaseHold purchase -> new long[] {purchase.holdId()};
      case ReleaseHold release -> new long[] {release.holdId()};
      case ExtendHold extend -> new long[] {extend.holdId()};
      case ExpireHolds expire -> expire.holdIds();
      default -> new long[0];
    };
  }

  private void addOrderWrite(long number, long orderId) {
    refunds = getLists().prependWrite(refunds, number);
    tables.byOrder().prependWrite(orderId, number, -1L);
  }

  private void addNamedSeats(long number, int[] sortedSeats) {
    long seatBits = 0;
    for (int i = 0; i < sortedSeats.length; i++) {
      int word = sortedSeats[i] / Long.SIZE;
      seatBits |= 1L << sortedSeats[i];
      if (i + 1 == sortedSeats.length || sortedSeats[i + 1] / Long.SIZE != word) {
        tables.bySeatWord().prependWrite(firstWordKey + word, number, seatBits);
        seatBits = 0;
      }
    }
  }

  private SectionDemand addDemand(long number, BestAvailable best) {
    SectionDemand demand;
    if (best.section().isEmpty()) {
      demand = eventDemand == null ? new SectionDemand("") : eventDemand;
      eventDemand = demand;
    } else {
      demand = demandsBySection.computeIfAbsent(best.section(), SectionDemand::new);
    }
    demand.addWrite(best, number, getLists());
    bestAvailableSeatCount += best.count();
    return demand;
  }
}
