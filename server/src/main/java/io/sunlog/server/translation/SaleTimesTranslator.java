package io.sunlog.server.translation;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.EventSummary;
import io.sunlog.api.v1.UpdateEventRequest;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.SaleTimes;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Converts {@code opens_at}, {@code closes_at}, {@code region} and {@code group} to and from the
 * inventory's.
 */
final class SaleTimesTranslator {
  private SaleTimesTranslator() {}

  static SaleTimes parseTimes(CreateEventRequest create) {
    return new SaleTimes(
        parseTime("opens_at", create.getOpensAt()),
        parseTime("closes_at", create.getClosesAt()),
        create.getRegion(),
        create.getGroup());
  }

  static Command parseUpdate(UpdateEventRequest update) {
    return new Command.UpdateEvent(
        update.getEventId(),
        update.hasOpensAt() ? parseTime("opens_at", update.getOpensAt()) : null,
        update.hasClosesAt() ? parseTime("closes_at", update.getClosesAt()) : null,
        update.hasRegion() ? update.getRegion() : null,
        update.hasGroup() ? update.getGroup() : null);
  }

  static UpdateEventRequest.Builder formatUpdate(Command.UpdateEvent update) {
    UpdateEventRequest.Builder request =
        UpdateEventRequest.newBuilder().setEventId(update.eventId());
    Optional.ofNullable(update.opensAtMillis())
        .ifPresent(timeMillis -> request.setOpensAt(formatTime(timeMillis)));
    Optional.ofNullable(update.closesAtMillis())
        .ifPresent(timeMillis -> request.setClosesAt(formatTime(timeMillis)));
    Optional.ofNullable(update.region()).ifPresent(request::setRegion);
    Optional.ofNullable(update.group()).ifPresent(request::setGroup);
    return request;
  }

  static CreateEventRequest.Builder formatCreation(SaleTimes times) {
    CreateEventRequest.Builder request = CreateEventRequest.newBuilder();
    setFields(
        times, request::setOpensAt, request::setClosesAt, request::setRegion, request::setGroup);
    return request;
  }

  static EventSummary.Builder formatSummary(SaleTimes times) {
    EventSummary.Builder summary = EventSummary.newBuilder();
    setFields(
        times, summary::setOpensAt, summary::setClosesAt, summary::setRegion, summary::setGroup);
    return summary;
  }

  private static void setFields(
      SaleTimes times,
      Consumer<String> setOpensAt,
      Consumer<String> setClosesAt,
      Consumer<String> setRegion,
      Consumer<String> setGroup) {
    if (times.opensAtMillis() != SaleTimes.NO_TIME) {
      setOpensAt.accept(formatTime(times.opensAtMillis()));
    }
    if (times.closesAtMillis() != SaleTimes.NO_TIME) {
      setClosesAt.accept(formatTime(times.closesAtMillis()));
    }
    if (!times.group().isEmpty()) {
      setGroup.accept(times.group());
    }
    if (!times.region().isEmpty()) {
      setRegion.accept(times.region());
    }
  }

  private static String formatTime(long timeMillis) {
    return timeMillis == SaleTimes.NO_TIME ? "" : Instant.ofEpochMilli(timeMillis).toString();
  }

  /** Rounds up to a millisecond, so that nothing happens before {@code text}. */
  private static long parseTime(String field, String text) {
    if (text.isEmpty()) {
      return SaleTimes.NO_TIME;
    }
    long timeMillis;
    try {
      timeMillis = OffsetDateTime.parse(text).toInstant().plusNanos(999_999).toEpochMilli();
    } catch (DateTimeException | ArithmeticException e) {
      throw new IllegalArgumentException(
          field
              + " must be an RFC 3339 time such as 2030-05-01T10:00:00+09:00, but is "
              + Limits.quoteText(text),
          e);
    }
    if (timeMillis <= SaleTimes.NO_TIME || timeMillis > SaleTimes.MAX_TIME_MILLIS) {
      throw new IllegalArgumentException(
          field
              + " must be after 1970-01-01T00:00:00Z and before the year 10000, but is "
              + Limits.quoteText(text));
    }
    return timeMillis;
  }
}
