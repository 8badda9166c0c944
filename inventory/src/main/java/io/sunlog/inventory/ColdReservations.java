package io.sunlog.inventory;

import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.inventory.Query.GetReservation;
import io.sunlog.inventory.Query.ListReservations;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of one hold or order, and short lists of them, from the pages of an event that is
 * not resident. That builds no seat map and no index, and evicts nothing. Any thread may use it.
 */
final class ColdReservations {
  /** Exceeds the loads that a replica has in progress. */
  private static final int MAX_ANSWER_COUNT = 256;

  /** An event with more of the recent reads is in use, and is loaded whole. */
  private static final int MAX_EVENT_ANSWER_COUNT = 8;

  /** The modelled size of about 140 orders. The answers' heap is outside the account. */
  private static final int MAX_LIST_BYTES = 12 << 10;

  /** No event id has this character. */
  private static final char SEPARATOR = '/';

  /** An encoded result, which holds while its event has the bytes of {@code version}. */
  private record Answer(EventEntry version, byte[] result) {}

  private final EventStore store;
  private final SequencedMap<EventQuery, Answer> answers = new LinkedHashMap<>();
  private final Map<String, Integer> answerCountsByEvent = new HashMap<>();

  ColdReservations(EventStore store) {
    this.store = store;
  }

  /** Returns {@code query} if this class can answer its type, or null. */
  static @Nullable EventQuery selectQuery(@Nullable Query query) {
    return query instanceof GetReservation || query instanceof ListReservations
        ? (EventQuery) query
        : null;
  }

  /** Returns the name under which a pager loads the answer to {@code query}. */
  static String formatUnit(EventQuery query) {
    return query.eventId() + SEPARATOR + HexFormat.of().formatHex(QueryCodec.encodeQuery(query));
  }

  /** Returns null if {@code unit} names an event. */
  static @Nullable EventQuery parseUnit(String unit) {
    int start = unit.indexOf(SEPARATOR) + 1;
    return start == 0
        ? null
        : selectQuery(QueryCodec.decodeQuery(HexFormat.of().parseHex(unit, start, unit.length())));
  }

  /** Returns the encoded result of {@code query} if it is loaded and still holds, or null. */
  byte @Nullable [] findAnswer(EventQuery query) {
    EventStore.Source source = store.findEvictedEvent(query.eventId());
    if (source == null) {
      return null;
    }
    EventEntry version = source.getEntry();
    synchronized (this) {
      Answer answer = answers.get(query);
      return answer != null && answer.version().equals(version) ? answer.result() : null;
    }
  }

  /** Loads the answer to {@code query}, or else its whole event. */
  void loadAnswer(EventQuery query) throws IOException {
    if (findAnswer(query) == null && !readAnswer(query)) {
      var _ = store.loadEvent(query.eventId());
    }
  }

  /** A failure returns false, because the load of the whole event reports and repairs damage. */
  private boolean readAnswer(EventQuery query) {
    EventStore.Source source = store.findEvictedEvent(query.eventId());
    if (source == null || countAnswers(query.eventId()) >= MAX_EVENT_ANSWER_COUNT) {
      return false;
    }
    try (InputStream input = source.openStream()) {
      EventReader reader = new EventReader(input);
      Result result =
          query instanceof GetReservation get
              ? EventQueries.getReservation(reader.readPageFor(get.kind(), get.id()), get)
              : readList(reader, (ListReservations) query);
      if (result != null) {
        addAnswer(query, new Answer(source.getEntry(), ResultCodec.encodeResult(result)));
      }
      return result != null;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  /** Returns null if the list exceeds {@link #MAX_LIST_BYTES}. */
  private static @Nullable Result readList(EventReader reader, ListReservations query)
      throws IOException {
    // One match beyond the limit shows that another page follows.
    ArrayDeque<Reservation> matches = new ArrayDeque<>();
    long matchBytes = 0;
    long afterId = query.afterId();
    ReservationTable page = new ReservationTable(query.kind());
    while (page != null && matches.size() <= query.limit()) {
      Reservation match = page.scanForBuyer(query.buyer(), afterId);
      if (match == null) {
        page = reader.readNextPage(query.kind());
        continue;
      }
      matchBytes += MemoryModel.computeReservationBytes(query.kind(), match);
      if (matchBytes > MAX_LIST_BYTES) {
        return null;
      }
      matches.addLast(match);
      afterId = match.id();
    }
    return EventQueries.listReservations(query, _ -> matches.pollFirst());
  }

  private synchronized int countAnswers(String eventId) {
    return answerCountsByEvent.getOrDefault(eventId, 0);
  }

  private synchronized void addAnswer(EventQuery query, Answer answer) {
    if (answers.putLast(query, answer) == null) {
      answerCountsByEvent.merge(query.eventId(), 1, Integer::sum);
    }
    if (answers.size() > MAX_ANSWER_COUNT) {
      answerCountsByEvent.computeIfPresent(
          answers.pollFirstEntry().getKey().eventId(), (_, count) -> count == 1 ? null : count - 1);
    }
  }
}
