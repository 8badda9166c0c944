package io.sunlog.inventory;

import io.sunlog.inventory.Result.AlreadyPurchased;
import io.sunlog.inventory.Result.BlockChanged;
import io.sunlog.inventory.Result.Done;
import io.sunlog.inventory.Result.EventListing;
import io.sunlog.inventory.Result.EventPage;
import io.sunlog.inventory.Result.EventSummary;
import io.sunlog.inventory.Result.Exchanged;
import io.sunlog.inventory.Result.Expired;
import io.sunlog.inventory.Result.ExpiredSeats;
import io.sunlog.inventory.Result.FoundReservation;
import io.sunlog.inventory.Result.Held;
import io.sunlog.inventory.Result.Refunded;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.Result.Released;
import io.sunlog.inventory.Result.ReservationPage;
import io.sunlog.inventory.Result.Seat;
import io.sunlog.inventory.Result.SeatDescription;
import io.sunlog.inventory.Result.SeatMapPage;
import io.sunlog.inventory.Result.SeatRange;
import io.sunlog.inventory.Result.SectionsAdded;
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
  private static final int EXPIRED_SEATS = 12;
  private static final int RELEASED = 13;
  private static final int REFUNDED = 14;
  private static final int EXCHANGED = 15;
  private static final int ALREADY_PURCHASED = 16;
  private static final int SECTIONS_ADDED = 17;
  private static final int BLOCK_CHANGED = 18;
  private static final int SEAT_MAP_PAGE = 19;
  private static final int SCHEDULED_EVENT_SUMMARY = 20;
  private static final int EVENT_COUNTS = 21;
  private static final int COMMITTED = 22;
  private static final int ABORTED = 23;
  private static final int GROUP_SUMMARY = 24;
  private static final int BUYER_ORDER_PAGE = 25;
  private static final int TRANSFERRED = 32;
  private static final int CHECKED_IN = 33;
  private static final int CHANNEL_CHANGED = 34;
  private static final int ACCESS_CODES_SET = 35;
  private static final int CHANNEL_LIST = 36;
  private static final int ACCESS_CODE_PAGE = 37;
  private static final int SEAT_IN_CHANNEL = 38;
  private static final int APPENDED = 52;
  private static final int INDEX_MISMATCH = 53;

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
      case Held held -> writeHeld(ByteWriter.getShared(), held).copyBytes();
      case Sold sold -> writeSold(ByteWriter.getShared(), sold).copyBytes();
      case Released released ->
          writeReleased(ByteWriter.getShared().writeHeader(RELEASED), released).copyBytes();
      default -> writeResult(result);
    };
  }

  private static ByteWriter writeHeld(ByteWriter writer, Held held) {
    return writer
        .writeHeader(HELD)
        .writeNumber(held.holdId())
        .writeSeats(held.seats())
        .writeNumber(held.expiresInSeconds());
  }

  private static ByteWriter writeSold(ByteWriter writer, Sold sold) {
    return writer.writeHeader(SOLD).writeNumber(sold.orderId()).writeSeats(sold.seats());
  }

  private static byte[] writeResult(Result result) {
    ByteWriter writer =
        switch (result) {
          case Done _ -> ByteWriter.startMessage(DONE);
          case Rejected rejected ->
              ByteWriter.startMessage(REJECTED).writeNumber(rejected.rejection().getCode());
          case Result.Committed committed -> {
            ByteWriter header = ByteWriter.startMessage(COMMITTED);
            yield header.writeList(
                committed.results(), item -> header.writeBytes(encodeResult(item)));
          }
          case Result.GroupSummary group -> {
            ByteWriter header =
                ByteWriter.startMessage(GROUP_SUMMARY)
                    .writeText(group.groupId())
                    .writeNumber(group.maxSeatsPerBuyer());
            yield header.writeList(group.eventIds(), header::writeText);
          }
          case Result.BuyerOrderPage page -> {
            ByteWriter header = ByteWriter.startMessage(BUYER_ORDER_PAGE);
            header.writeList(
                page.orders(),
                item -> writeReservation(header.writeText(item.eventId()), item.order()));
            yield header.writeText(page.lastEventId()).writeNumber(page.lastOrderId());
          }
          case Result.Aborted aborted ->
              ByteWriter.startMessage(ABORTED)
                  .writeNumber(aborted.failedWrite())
                  .writeBytes(encodeResult(aborted.rejection()));
          case Held held -> writeHeld(new ByteWriter(), held);
          case Sold sold -> writeSold(new ByteWriter(), sold);
          case Result.Appended appended ->
              ByteWriter.startMessage(APPENDED).writeNumber(appended.lastIndex());
          case Result.IndexMismatch mismatch ->
              ByteWriter.startMessage(INDEX_MISMATCH).writeNumber(mismatch.lastIndex());
          case Expired expired -> ByteWriter.startMessage(EXPIRED).writeIds(expired.holdIds());
          case Seat seat -> writeSeat(seat);
          case SeatRange range ->
              ByteWriter.startMessage(SEAT_RANGE)
                  .writeNumber(range.from())
                  .writeBytes(range.states());
          case EventSummary summary -> {
            boolean scheduled = !summary.times().equals(SaleTimes.NONE);
            yield writeSummary(
                scheduled ? SCHEDULED_EVENT_SUMMARY : EVENT_SUMMARY, summary, scheduled);
          }
          case Result.EventCounts counts ->
              writeSummary(EVENT_COUNTS, counts.settings(), true)
                  .writeNumber(counts.seatCount())
                  .writeNumber(counts.heldCount())
                  .writeNumber(counts.soldCount())
                  .writeNumber(counts.blockedCount())
                  .writeTrailingNumber(counts.creationIndex());
          case Released released -> writeReleased(ByteWriter.startMessage(RELEASED), released);
          case Refunded refunded ->
              ByteWriter.startMessage(REFUNDED)
                  .writeNumber(refunded.orderId())
                  .writeSeats(refunded.seats())
                  .writeSeats(refunded.remainingSeats())
                  .writeText(refunded.paymentReference());
          case EventPage page -> writeEventPage(page);
          case FoundReservation found ->
              writeReservation(
                  ByteWriter.startMessage(FOUND_RESERVATION).writeKind(found.kind()),
                  found.reservation());
          case ReservationPage page -> writeReservationPage(page);
          case ExpiredSeats expired -> {
            ByteWriter header = ByteWriter.startMessage(EXPIRED_SEATS);
            yield header.writeList(expired.holds(), hold -> writeReleased(header, hold));
          }
          case Exchanged exchanged ->
              ByteWriter.startMessage(EXCHANGED)
                  .writeNumber(exchanged.orderId())
                  .writeSeats(exchanged.seats())
                  .writeSeats(exchanged.freedSeats())
                  .writeSeats(exchanged.soldSeats())
                  .writeText(exchanged.paymentReference());
          case AlreadyPurchased purchased ->
              writeReservation(ByteWriter.startMessage(ALREADY_PURCHASED), purchased.order());
          case Result.Transferred moved ->
              ByteWriter.startMessage(TRANSFERRED)
                  .writeNumber(moved.orderId())
                  .writeSeats(moved.seats())
                  .writeNumber(moved.fromOrderId())
                  .writeSeats(moved.remainingSeats())
                  .writeText(moved.paymentReference());
          case Result.CheckedIn admitted ->
              ByteWriter.startMessage(CHECKED_IN)
                  .writeNumber(admitted.orderId())
                  .writeSeats(admitted.seats());
          case Result.ChannelChanged changed ->
              ByteWriter.startMessage(CHANNEL_CHANGED).writeNumber(changed.changedCount());
          case Result.AccessCodesSet set ->
              ByteWriter.startMessage(ACCESS_CODES_SET).writeNumber(set.createdCount());
          case Result.ChannelList list ->
              ChannelCodec.writeChannels(ByteWriter.startMessage(CHANNEL_LIST), list);
          case Result.AccessCodePage page ->
              ChannelCodec.writeCodePage(ByteWriter.startMessage(ACCESS_CODE_PAGE), page);
          case SectionsAdded added ->
              ByteWriter.startMessage(SECTIONS_ADDED)
                  .writeNumber(added.firstSeat())
                  .writeNumber(added.seatCount());
          case BlockChanged changed ->
              ByteWriter.startMessage(BLOCK_CHANGED).writeNumber(changed.changedCount());
          case SeatMapPage page ->
              page.plan()
                  .writeTo(ByteWriter.startMessage(SEAT_MAP_PAGE).writeNumber(page.firstSeat()))
                  .writeNumber(page.nextSection());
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
          case COMMITTED -> new Result.Committed(reader.readList(() -> readWriteResult(reader)));
          case GROUP_SUMMARY ->
              new Result.GroupSummary(
                  reader.readText(), reader.readInt(), reader.readList(reader::readText));
          case BUYER_ORDER_PAGE ->
              new Result.BuyerOrderPage(
                  reader.readList(
                      () ->
                          new Result.EventOrder(
                              reader.readText(), readReservation(ReservationKind.ORDER, reader))),
                  reader.readText(),
                  reader.readNumber());
          case ABORTED -> new Result.Aborted(reader.readInt(), readWriteResult(reader));
          case HELD -> new Held(reader.readNumber(), reader.readSeats(), reader.readInt());
          case SOLD -> new Sold(reader.readNumber(), reader.readSeats());
          case APPENDED -> new Result.Appended(reader.readNumber());
          case INDEX_MISMATCH -> new Result.IndexMismatch(reader.readNumber());
          case EXPIRED -> new Expired(reader.readIds());
          case SEAT, SEAT_IN_CHANNEL -> readSeat(reader, type != SEAT);
          case SEAT_RANGE -> new SeatRange(reader.readInt(), reader.readBytes());
          case EVENT_SUMMARY, SCHEDULED_EVENT_SUMMARY ->
              new SummaryReader(bytes, reader, type != EVENT_SUMMARY).readSummary();
          case EVENT_COUNTS ->
              new Result.EventCounts(
                  new SummaryReader(bytes, reader, true).readSummary(),
                  reader.readInt(),
                  reader.readInt(),
                  reader.readInt(),
                  reader.readInt(),
                  reader.readTrailingNumber());
          case EVENT_PAGE ->
              new EventPage(
                  reader.readList(
                      () ->
                          new EventListing(
                              reader.readText(),
                              reader.readBoolean(),
                              reader.readBoolean(),
                              reader.readInt())),
                  reader.readBoolean());
          case FOUND_RESERVATION -> {
            ReservationKind kind = reader.readKind();
            yield new FoundReservation(kind, readReservation(kind, reader));
          }
          case RESERVATION_PAGE -> {
            ReservationKind kind = reader.readKind();
            yield new ReservationPage(
                kind, reader.readList(() -> readReservation(kind, reader)), reader.readBoolean());
          }
          case EXPIRED_SEATS -> new ExpiredSeats(reader.readList(() -> readReleased(reader)));
          case RELEASED -> readReleased(reader);
          case REFUNDED ->
              new Refunded(
                  reader.readNumber(), reader.readSeats(), reader.readSeats(), reader.readText());
          case EXCHANGED ->
              new Exchanged(
                  reader.readNumber(),
                  reader.readSeats(),
                  reader.readSeats(),
                  reader.readSeats(),
                  reader.readText());
          case ALREADY_PURCHASED ->
              new AlreadyPurchased(readReservation(ReservationKind.ORDER, reader));
          case TRANSFERRED ->
              new Result.Transferred(
                  reader.readNumber(),
                  reader.readSeats(),
                  reader.readNumber(),
                  reader.readSeats(),
                  reader.readText());
          case CHECKED_IN -> new Result.CheckedIn(reader.readNumber(), reader.readSeats());
          case CHANNEL_CHANGED -> new Result.ChannelChanged(reader.readInt());
          case ACCESS_CODES_SET -> new Result.AccessCodesSet(reader.readInt());
          case CHANNEL_LIST -> ChannelCodec.readChannels(reader);
          case ACCESS_CODE_PAGE -> ChannelCodec.readCodePage(reader);
          case SECTIONS_ADDED -> new SectionsAdded(reader.readInt(), reader.readInt());
          case BLOCK_CHANGED -> new BlockChanged(reader.readInt());
          case SEAT_MAP_PAGE ->
              new SeatMapPage(reader.readInt(), SeatPlan.readFrom(reader), reader.readInt());
          default -> throw new IllegalArgumentException("unknown result type " + type);
        });
  }

  /** Returns a reader of the result {@code bytes}, or null if it is not an {@link EventSummary}. */
  public static @Nullable SummaryReader openSummary(byte[] bytes) {
    ByteReader reader = new ByteReader();
    int type = reader.startMessage(bytes);
    return type == EVENT_SUMMARY || type == SCHEDULED_EVENT_SUMMARY
        ? new SummaryReader(bytes, reader, type != EVENT_SUMMARY)
        : null;
  }

  /** The counts follow the layout, so that an event encodes its layout only once. */
  private static ByteWriter writeSummary(int type, EventSummary summary, boolean withTimes) {
    ByteWriter writer =
        ByteWriter.startMessage(type)
            .writeText(summary.eventId())
            .writeBoolean(summary.onSale())
            .writeBoolean(summary.cancelled())
            .writeNumber(summary.maxSeatsPerBuyer());
    if (withTimes) {
      summary.times().writeTo(writer);
    }
    writer.writeNumber(summary.categories().size());
    for (Result.CategorySummary item : summary.categories()) {
      item.category()
          .writeTo(writer)
          .writeNumber(item.seatCount())
          .writeNumber(item.heldCount())
          .writeNumber(item.soldCount())
          .writeNumber(item.blockedCount());
    }
    return SectionSummaries.convertList(summary.sections()).writeTo(writer);
  }

  private static Result readWriteResult(ByteReader reader) {
    byte[] bytes = reader.readBytes();
    int type = new ByteReader().startMessage(bytes);
    if (type == COMMITTED || type == ABORTED) {
      throw new IllegalArgumentException("a write of a transaction has the result type " + type);
    }
    return decodeResult(bytes);
  }

  private static ByteWriter writeEventPage(EventPage page) {
    ByteWriter writer = ByteWriter.startMessage(EVENT_PAGE);
    writer.writeList(
        page.events(),
        item ->
            writer
                .writeText(item.eventId())
                .writeBoolean(item.onSale())
                .writeBoolean(item.cancelled())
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

  private static Reservation readReservation(ReservationKind kind, ByteReader reader) {
    return Reservation.readBodyFrom(kind, reader.readNumber(), reader);
  }

  private static ByteWriter writeSeat(Seat seat) {
    SeatDescription names = seat.description();
    ByteWriter writer =
        ByteWriter.startMessage(seat.channel().isEmpty() ? SEAT : SEAT_IN_CHANNEL)
            .writeNumber(seat.holdId())
            .writeNumber(seat.orderId())
            .writeBoolean(seat.blocked())
            .writeBoolean(names != null);
    if (names != null) {
      writer
          .writeText(names.section())
          .writeText(names.row())
          .writeText(names.label())
          .writeText(names.category());
    }
    return seat.channel().isEmpty() ? writer : writer.writeText(seat.channel());
  }

  private static Seat readSeat(ByteReader reader, boolean inChannel) {
    return new Seat(
        reader.readNumber(),
        reader.readNumber(),
        reader.readBoolean(),
        reader.readBoolean()
            ? new SeatDescription(
                reader.readText(), reader.readText(), reader.readText(), reader.readText())
            : null,
        inChannel ? reader.readText() : "");
  }

  private static ByteWriter writeReleased(ByteWriter writer, Released hold) {
    return writer.writeNumber(hold.holdId()).writeSeats(hold.seats());
  }

  private static Released readReleased(ByteReader reader) {
    return new Released(reader.readNumber(), reader.readSeats());
  }
}
