package io.sunlog.inventory;

import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.EventListing;
import io.sunlog.inventory.Result.EventPage;
import io.sunlog.inventory.Result.EventSummary;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.FoundReservation;
import io.sunlog.inventory.Result.Held;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.ReservationPage;
import io.sunlog.inventory.Result.Seat;
import io.sunlog.inventory.Result.SeatRange;
import io.sunlog.inventory.Result.Sold;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The binary form of a {@link Result}: version, type, then the fields in declaration order. */
public final class ResultCodec {
  private static final int DONE = 1;
  private static final int REJECTED = 2;
  private static final int HELD = 3;
  private static final int SOLD = 4;
  private static final int EXPIRED = 5;
  private static final int SEAT = 6;
  private static final int SEAT_RANGE = 7;
  private static final int EVENT_SUMMARY = 8;
  private static final int EVENT_PAGE = 9;
  private static final int FOUND_RESERVATION = 10;
  private static final int RESERVATION_PAGE = 11;

  private static final byte[] ENCODED_DONE = writeResult(new Done());
  private static final Map<Rejection, byte[]> ENCODED_REJECTIONS = new EnumMap<>(Rejection.class);

  static {
    for (Rejection rejection : Rejection.values()) {
      ENCODED_REJECTIONS.put(rejection, writeResult(new Rejected(rejection)));
    }
  }

  private ResultCodec() {}

  /** Returns the bytes of {@code result}, which the caller must not modify. */
  public static byte[] encodeResult(Result result) {
    return switch (result) {
      case Done _ -> ENCODED_DONE;
      case Rejected rejected ->
          Objects.requireNonNull(ENCODED_REJECTIONS.get(rejected.rejection()));
      default -> writeResult(result);
    };
  }

  private static byte[] writeResult(Result result) {
    ByteWriter writer =
        switch (result) {
          case Done _ -> ByteWriter.startMessage(DONE);
          case Rejected rejected ->
              ByteWriter.startMessage(REJECTED).writeNumber(rejected.rejection().getCode());
          case Held held ->
              ByteWriter.startMessage(HELD)
                  .writeNumber(held.holdId())
                  .writeSeats(held.seats())
                  .writeNumber(held.expiresInSeconds());
          case Sold sold ->
              ByteWriter.startMessage(SOLD).writeNumber(sold.orderId()).writeSeats(sold.seats());
          case Expired expired -> ByteWriter.startMessage(EXPIRED).writeIds(expired.holdIds());
          case Seat seat ->
              ByteWriter.startMessage(SEAT).writeNumber(seat.holdId()).writeNumber(seat.orderId());
          case SeatRange range ->
              ByteWriter.startMessage(SEAT_RANGE)
                  .writeNumber(range.from())
                  .writeBytes(range.states());
          case EventSummary summary -> writeSummary(summary);
          case EventPage page -> writeEventPage(page);
          case FoundReservation found ->
              writeReservation(
                  ByteWriter.startMessage(FOUND_RESERVATION).writeKind(found.kind()),
                  found.reservation());
          case ReservationPage page -> writeReservationPage(page);
        };
    return writer.toByteArray();
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
  public static Result decodeResult(byte[] bytes) {
    ByteReader reader = new ByteReader();
    int type = reader.startMessage(bytes);
    return reader.finishMessage(
        switch (type) {
          case DONE -> new Done();
          case REJECTED -> new Rejected(Rejection.findByCode(reader.readInt()));
          case HELD -> new Held(reader.readNumber(), reader.readSeats(), reader.readInt());
          case SOLD -> new Sold(reader.readNumber(), reader.readSeats());
          case EXPIRED -> new Expired(reader.readIds());
          case SEAT -> new Seat(reader.readNumber(), reader.readNumber());
          case SEAT_RANGE -> new SeatRange(reader.readInt(), reader.readBytes());
          case EVENT_SUMMARY -> new SummaryReader(bytes, reader).readSummary();
          case EVENT_PAGE ->
              new EventPage(
                  reader.readList(
                      () ->
                          new EventListing(
                              reader.readText(), reader.readBoolean(), reader.readInt())),
                  reader.readBoolean());
          case FOUND_RESERVATION ->
              new FoundReservation(reader.readKind(), readReservation(reader));
          case RESERVATION_PAGE ->
              new ReservationPage(
                  reader.readKind(),
                  reader.readList(() -> readReservation(reader)),
                  reader.readBoolean());
          default -> throw new IllegalArgumentException("unknown result type " + type);
        });
  }

  /** Returns a reader of the result {@code bytes}, or null if it is not an {@link EventSummary}. */
  public static @Nullable SummaryReader openSummary(byte[] bytes) {
    ByteReader reader = new ByteReader();
    return reader.startMessage(bytes) == EVENT_SUMMARY ? new SummaryReader(bytes, reader) : null;
  }

  /** The counts follow the layout, so that an event encodes its layout only once. */
  private static ByteWriter writeSummary(EventSummary summary) {
    ByteWriter writer =
        ByteWriter.startMessage(EVENT_SUMMARY)
            .writeText(summary.eventId())
            .writeBoolean(summary.onSale())
            .writeNumber(summary.maxSeatsPerBuyer());
    return SectionSummaries.convertList(summary.sections()).writeTo(writer);
  }

  private static ByteWriter writeEventPage(EventPage page) {
    ByteWriter writer = ByteWriter.startMessage(EVENT_PAGE);
    writer.writeList(
        page.events(),
        item ->
            writer
                .writeText(item.eventId())
                .writeBoolean(item.onSale())
                .writeNumber(item.seatCount()));
    return writer.writeBoolean(page.hasMore());
  }

  private static ByteWriter writeReservationPage(ReservationPage page) {
    ByteWriter writer = ByteWriter.startMessage(RESERVATION_PAGE).writeKind(page.kind());
    writer.writeList(page.reservations(), item -> writeReservation(writer, item));
    return writer.writeBoolean(page.hasMore());
  }

  private static ByteWriter writeReservation(ByteWriter writer, Reservation reservation) {
    reservation.writeBodyTo(writer.writeNumber(reservation.id()));
    return writer;
  }

  private static Reservation readReservation(ByteReader reader) {
    return Reservation.readBodyFrom(reader.readNumber(), reader);
  }
}
