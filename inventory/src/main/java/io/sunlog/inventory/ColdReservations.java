package io.sunlog.inventory;

import io.sunlog.inventory.Query.GetReservation;
import java.io.IOException;
import java.io.InputStream;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads of one hold or order from the stored pages of an event that is not resident. That
 * builds no seat map and no index, and evicts nothing. Any thread may use it.
 */
final class ColdReservations {
  /** Exceeds the loads that a replica has in progress. */
  private static final int MAX_ANSWER_COUNT = 256;

  /** An event with more of the recent reads is in use, and is loaded whole. */
  private static final int MAX_EVENT_ANSWER_COUNT = 8;

  /** No event id has this character. */
  private static final String SEPARATOR = "/";

  /** An encoded result, which holds while its event has the stored bytes of {@code version}. */
  private record Answer(EventEntry version, byte[] result) {}

  private final EventStore store;
  private final SequencedMap<GetReservation, Answer> answers = new LinkedHashMap<>();

  ColdReservations(EventStore store) {
    this.store = store;
  }

  /** Returns the name under which a pager loads the answer to {@code query}. */
  static String formatUnit(GetReservation query) {
    return query.eventId() + SEPARATOR + query.kind() + SEPARATOR + query.id();
  }

  /** Returns null if {@code unit} names an event. */
  static @Nullable GetReservation parseUnit(String unit) {
    String[] fields = unit.split(SEPARATOR, -1);
    return fields.length == 1
        ? null
        : new GetReservation(
            fields[0], ReservationKind.valueOf(fields[1]), Long.parseLong(fields[2]));
  }

  /** Returns the encoded result of {@code query} if it is loaded and still holds, or null. */
  byte @Nullable [] findAnswer(GetReservation query) {
    Catalog.Location location = store.findUnchangedEvent(query.eventId());
    if (location == null) {
      return null;
    }
    synchronized (this) {
      Answer answer = answers.get(query);
      return answer != null && answer.version().equals(location.entry()) ? answer.result() : null;
    }
  }

  /** Loads the answer to {@code query}, or else its whole event. */
  void loadAnswer(GetReservation query) throws IOException {
    if (findAnswer(query) == null && !readAnswer(query)) {
      var _ = store.loadEvent(query.eventId());
    }
  }

  /** A failure returns false, because the load of the whole event reports and repairs damage. */
  private boolean readAnswer(GetReservation query) {
    Catalog.Location location = store.findUnchangedEvent(query.eventId());
    if (location == null || countAnswers(query.eventId()) >= MAX_EVENT_ANSWER_COUNT) {
      return false;
    }
    try (InputStream input = location.bytes().openStream()) {
      ReservationTable page = new EventReader(input).readPageFor(query.kind(), query.id());
      byte[] result = ResultCodec.encodeResult(EventQueries.getReservation(page, query));
      addAnswer(query, new Answer(location.entry(), result));
      return true;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException _) {
      return false;
    }
  }

  private synchronized long countAnswers(String eventId) {
    return answers.keySet().stream().filter(query -> query.eventId().equals(eventId)).count();
  }

  private synchronized void addAnswer(GetReservation query, Answer answer) {
    answers.putLast(query, answer);
    if (answers.size() > MAX_ANSWER_COUNT) {
      answers.pollFirstEntry();
    }
  }
}
