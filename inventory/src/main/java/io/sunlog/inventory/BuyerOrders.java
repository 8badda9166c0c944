package io.sunlog.inventory;

import io.sunlog.inventory.Query.ListBuyerOrders;
import io.sunlog.inventory.Result.BuyerOrderPage;
import io.sunlog.inventory.Result.EventOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Answers one query for a buyer's orders in all events. */
record BuyerOrders(EventStore store, ListBuyerOrders query) {
  /**
   * Returns the units to load next: first the index's, and then all of the page's events, so that
   * the resident ones stay while the others are loaded.
   */
  List<String> findLoads() {
    List<String> indexed = store.getOrderIndex().findEvents(createSearch());
    if (indexed == null) {
      return List.of(createSearch().formatUnit());
    }
    List<String> eventIds = selectPageEvents(listCandidates(indexed));
    return eventIds.stream().anyMatch(store::needsLoad) ? eventIds : List.of();
  }

  /** Only the thread that applies commands may call it. */
  Result listOrders() {
    NavigableSet<String> candidates;
    try {
      candidates = listCandidates(store.getOrderIndex().loadEvents(createSearch()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    List<String> eventIds = selectPageEvents(candidates);
    List<EventOrder> page = new ArrayList<>();
    int seatCount = 0;
    for (String eventId : eventIds) {
      Event event = store.findEvent(eventId);
      if (event == null) {
        continue;
      }
      ReservationTable orders = event.getTable(ReservationKind.ORDER);
      orders.prepareSharedReads();
      long afterId = eventId.equals(query.afterEventId()) ? query.afterOrderId() : 0;
      for (Reservation order = orders.findNextOfBuyer(query.buyer(), afterId);
          order != null;
          order = orders.findNextOfBuyer(query.buyer(), order.id())) {
        if (page.size() == query.limit() || seatCount >= Limits.MAX_PAGE_SEATS) {
          return new BuyerOrderPage(page, page.getLast().eventId(), page.getLast().order().id());
        }
        page.add(new EventOrder(eventId, order));
        seatCount += order.seats().length;
      }
    }
    return new BuyerOrderPage(
        page, eventIds.size() < candidates.size() ? eventIds.getLast() : "", 0);
  }

  private OrderIndex.Search createSearch() {
    return new OrderIndex.Search(query.buyer(), query.afterEventId());
  }

  private NavigableSet<String> listCandidates(List<String> indexed) {
    NavigableSet<String> candidates = new TreeSet<>(indexed);
    candidates.addAll(
        store.getBackfill().listUnindexedEvents(query.afterEventId(), Limits.MAX_PAGE_EVENTS + 1));
    if (query.afterOrderId() == 0) {
      candidates.remove(query.afterEventId());
    } else {
      candidates.add(query.afterEventId());
    }
    return candidates;
  }

  /** A page's events must stay in memory together while other events are in use. */
  private List<String> selectPageEvents(NavigableSet<String> candidates) {
    List<String> eventIds = new ArrayList<>();
    long availableBytes = store.getQueryLoadLimit();
    for (String eventId : candidates) {
      EventEntry.Summary event = store.findSummary(eventId);
      availableBytes -= event == null ? 0 : event.modelledBytes();
      if (eventIds.size() == Limits.MAX_PAGE_EVENTS
          || (availableBytes < 0 && !eventIds.isEmpty())) {
        break;
      }
      eventIds.add(eventId);
    }
    return eventIds;
  }
}
