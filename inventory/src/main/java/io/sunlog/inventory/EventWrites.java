package io.sunlog.inventory;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The pending writes of one event, indexed by what they name. No index depends on the applied
 * state, so none goes stale. Each list is in ascending order of id.
 */
final class EventWrites {
  /** The best-available writes of one section, or of the whole event. */
  static final class SectionDemand {
    final Map<BestAvailable, Deque<PendingWrite>> writesBySelection = new HashMap<>();
    long seatCount;
  }

  private final String eventId;
  private final NavigableMap<Long, PendingWrite> writes = new TreeMap<>();

  /** The writes that create, delete, open or close the event. */
  private final Deque<PendingWrite> settingWrites = new ArrayDeque<>(1);

  private final Map<Integer, Deque<PendingWrite>> writesByNamedSeat = new HashMap<>();

  /** The writes that act on a reservation, under its value as a seat's owner. */
  private final Map<Long, Deque<PendingWrite>> writesByOwner = new HashMap<>();

  private final Map<String, SectionDemand> demandsBySection = new HashMap<>();
  private long bestAvailableSeatCount;

  EventWrites(String eventId) {
    this.eventId = eventId;
  }

  String getEventId() {
    return eventId;
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  NavigableMap<Long, PendingWrite> getWrites() {
    return writes;
  }

  Deque<PendingWrite> getSettingWrites() {
    return settingWrites;
  }

  @Nullable Deque<PendingWrite> findWritesOfSeat(int seat) {
    return writesByNamedSeat.get(seat);
  }

  /** Returns the writes on {@code owner}: a hold id, or a negated order id. */
  @Nullable Deque<PendingWrite> findWritesOfOwner(long owner) {
    return writesByOwner.get(owner);
  }

  /** Returns the demand for {@code section}, or for any section if that is empty. */
  @Nullable SectionDemand findDemand(String section) {
    return demandsBySection.get(section);
  }

  /** Returns the most seats that best-available writes can take in {@code section}, or in any. */
  long countBestAvailableSeats(String section) {
    return section.isEmpty() ? bestAvailableSeatCount : countDemand(section) + countDemand("");
  }

  void addWrite(PendingWrite write) {
    writes.put(write.id(), write);
    updateIndexes(write, true);
  }

  void removeWrite(long id) {
    updateIndexes(Objects.requireNonNull(writes.remove(id)), false);
  }

  /** Returns the reservations that {@code command} acts on, as a seat's owner values. */
  static long[] getOwners(Command command) {
    return switch (command) {
      case PurchaseHold purchase -> new long[] {purchase.holdId()};
      case ReleaseHold release -> new long[] {release.holdId()};
      case ExtendHold extend -> new long[] {extend.holdId()};
      case RefundOrder refund -> new long[] {-refund.orderId()};
      case ExpireHolds expire -> expire.holdIds();
      default -> new long[0];
    };
  }

  private long countDemand(String section) {
    SectionDemand demand = demandsBySection.get(section);
    return demand == null ? 0 : demand.seatCount;
  }

  private void updateIndexes(PendingWrite write, boolean adding) {
    switch (write.command()) {
      case CreateEvent _, DeleteEvent _, SetOnSale _ -> updateList(settingWrites, write, adding);
      case SeatRequest request -> {
        switch (request.selection()) {
          case Named named -> {
            for (int seat : named.seats()) {
              updateIndex(writesByNamedSeat, seat, write, adding);
            }
          }
          case BestAvailable best -> updateDemand(best, write, adding);
        }
      }
      case PurchaseHold _, ReleaseHold _, ExtendHold _, RefundOrder _, ExpireHolds _ -> {
        for (long owner : getOwners(write.command())) {
          updateIndex(writesByOwner, owner, write, adding);
        }
      }
    }
  }

  private void updateDemand(BestAvailable best, PendingWrite write, boolean adding) {
    SectionDemand demand =
        demandsBySection.computeIfAbsent(best.section(), _ -> new SectionDemand());
    updateIndex(demand.writesBySelection, best, write, adding);
    int change = adding ? best.count() : -best.count();
    demand.seatCount += change;
    bestAvailableSeatCount += change;
    if (demand.seatCount == 0) {
      demandsBySection.remove(best.section());
    }
  }

  private static <K> void updateIndex(
      Map<K, Deque<PendingWrite>> index, K key, PendingWrite write, boolean adding) {
    Deque<PendingWrite> list = index.computeIfAbsent(key, _ -> new ArrayDeque<>(1));
    updateList(list, write, adding);
    if (list.isEmpty()) {
      index.remove(key);
    }
  }

  private static void updateList(Deque<PendingWrite> list, PendingWrite write, boolean adding) {
    if (adding) {
      list.addLast(write);
    } else {
      list.removeFirstOccurrence(write);
    }
  }
}
