package io.sunlog.inventory;

import io.sunlog.inventory.Command.AddSections;
import io.sunlog.inventory.Command.AppendRecord;
import io.sunlog.inventory.Command.CancelEvent;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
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
import io.sunlog.inventory.SeatSet.Interval;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a {@link Command}: version, type, the event id (empty without one), then the
 * other fields in declaration order. A command that inventory version 1 can express keeps that
 * version's type and bytes, because a session compares the bytes of a resend.
 */
public final class CommandCodec {
  private static final int CREATE_EVENT = 1;
  private static final int SET_ON_SALE = 2;
  private static final int FORCE_DELETE_EVENT = 3;
  private static final int CREATE_HOLD = 4;
  private static final int CREATE_ORDER = 5;
  private static final int PURCHASE_HOLD = 6;
  private static final int RELEASE_HOLD = 7;
  private static final int EXTEND_HOLD = 8;
  private static final int REFUND_ORDER = 9;
  private static final int EXPIRE_HOLDS = 10;
  private static final int APPEND_RECORD = 11;
  private static final int DELETE_EMPTY_EVENT = 12;

  // The types of inventory version 2.
  private static final int CREATE_MAPPED_EVENT = 13;
  private static final int CREATE_HOLD_IN_CATEGORY = 14;
  private static final int CREATE_ORDER_IN_CATEGORY = 15;
  private static final int REFUND_SEATS = 16;
  private static final int EXCHANGE_SEATS = 17;
  private static final int ADD_SECTIONS = 18;
  private static final int SET_BLOCKED = 19;
  private static final int CANCEL_EVENT = 20;
  private static final int CREATE_ORDER_FROM_BLOCKED = 21;
  private static final int EXCHANGE_FROM_BLOCKED = 22;

  // The types of inventory version 3.
  private static final int CREATE_SCHEDULED_EVENT = 23;
  private static final int UPDATE_EVENT = 24;
  private static final int SET_ON_SALE_AS_SCHEDULED = 25;
  private static final int TRANSACTION = 26;
  private static final int CREATE_GROUP = 27;
  private static final int UPDATE_GROUP = 28;
  private static final int DELETE_GROUP = 29;
  private static final int INDEX_ORDERS = 30;
  private static final int APPEND_TO_STREAM = 56;

  // The types of inventory version 3 for channels and tickets.
  static final int CREATE_HOLD_IN_CHANNEL = 36;
  static final int CREATE_ORDER_IN_CHANNEL = 37;
  private static final int EXCHANGE_IN_CHANNEL = 38;
  private static final int SET_CHANNEL = 39;
  private static final int SET_ACCESS_CODES = 40;
  private static final int TRANSFER_ORDER = 41;
  private static final int CHECK_IN = 42;

  /** A longer command names many seats. */
  private static final int MAX_SMALL_COMMAND_BYTES = 512;

  private CommandCodec() {}

  /**
   * Returns whether {@code bytes} are a buyer's command of the usual size. It reads only the type.
   */
  static boolean isSmallSaleCommand(byte[] bytes) {
    return bytes.length > 1
        && bytes.length <= MAX_SMALL_COMMAND_BYTES
        && switch (bytes[1]) {
          case CREATE_HOLD,
              CREATE_ORDER,
              PURCHASE_HOLD,
              RELEASE_HOLD,
              EXTEND_HOLD,
              REFUND_ORDER,
              CREATE_HOLD_IN_CATEGORY,
              CREATE_ORDER_IN_CATEGORY,
              REFUND_SEATS,
              CREATE_HOLD_IN_CHANNEL,
              CREATE_ORDER_IN_CHANNEL,
              EXCHANGE_IN_CHANNEL,
              TRANSFER_ORDER,
              CHECK_IN,
              EXCHANGE_SEATS ->
              true;
          default -> false;
        };
  }

  /** Returns the bytes of {@code command}. */
  public static byte[] encodeCommand(Command command) {
    ByteWriter writer =
        switch (command) {
          case CreateEvent create -> writeCreation(create);
          case UpdateEvent update -> writeUpdate(update);
          case SetOnSaleAsScheduled set ->
              startCommand(SET_ON_SALE_AS_SCHEDULED, set)
                  .writeBoolean(set.onSale())
                  .writeNumber(set.dueMillis());
          case SetOnSale set -> startCommand(SET_ON_SALE, set).writeBoolean(set.onSale());
          case DeleteEvent delete ->
              startCommand(delete.force() ? FORCE_DELETE_EVENT : DELETE_EMPTY_EVENT, delete);
          case CreateHold hold when !hold.access().isPublic() ->
              ChannelCodec.writeRequest(startCommand(CREATE_HOLD_IN_CHANNEL, hold), hold);
          case CreateHold hold ->
              startSeatRequest(CREATE_HOLD, CREATE_HOLD_IN_CATEGORY, hold)
                  .writeNumber(hold.ttlSeconds());
          case CreateOrder order when !order.access().isPublic() ->
              ChannelCodec.writeRequest(startCommand(CREATE_ORDER_IN_CHANNEL, order), order);
          case CreateOrder order ->
              startSeatRequest(
                      order.fromBlocked() ? CREATE_ORDER_FROM_BLOCKED : CREATE_ORDER,
                      CREATE_ORDER_IN_CATEGORY,
                      order)
                  .writeText(order.paymentReference());
          case PurchaseHold purchase ->
              startCommand(PURCHASE_HOLD, purchase)
                  .writeText(purchase.buyer())
                  .writeNumber(purchase.holdId())
                  .writeText(purchase.paymentReference());
          case ReleaseHold release ->
              startCommand(RELEASE_HOLD, release)
                  .writeText(release.buyer())
                  .writeNumber(release.holdId());
          case ExtendHold extend ->
              startCommand(EXTEND_HOLD, extend)
                  .writeText(extend.buyer())
                  .writeNumber(extend.holdId())
                  .writeNumber(extend.ttlSeconds());
          case RefundOrder refund -> writeRefund(refund);
          case ExchangeSeats exchange when !exchange.access().isPublic() ->
              ChannelCodec.writeRequest(startCommand(EXCHANGE_IN_CHANNEL, exchange), exchange);
          case ExchangeSeats exchange -> writeExchange(exchange);
          case AddSections add -> add.plan().writeTo(startCommand(ADD_SECTIONS, add));
          case SetBlocked set ->
              writeSeatSet(startCommand(SET_BLOCKED, set).writeBoolean(set.blocked()), set.seats())
                  .writeText(set.note());
          case Command.SetChannel set ->
              ChannelCodec.writeChannel(startCommand(SET_CHANNEL, set), set);
          case Command.SetAccessCodes set ->
              ChannelCodec.writeCodes(startCommand(SET_ACCESS_CODES, set), set);
          case Command.TransferOrder transfer ->
              startCommand(TRANSFER_ORDER, transfer)
                  .writeText(transfer.buyer())
                  .writeNumber(transfer.orderId())
                  .writeText(transfer.toBuyer())
                  .writeSeats(transfer.seats());
          case Command.CheckIn checkIn ->
              startCommand(CHECK_IN, checkIn)
                  .writeNumber(checkIn.orderId())
                  .writeSeats(checkIn.seats())
                  .writeText(checkIn.gate());
          case CancelEvent cancel -> startCommand(CANCEL_EVENT, cancel);
          case ExpireHolds expire -> startCommand(EXPIRE_HOLDS, expire).writeIds(expire.holdIds());
          case Command.CreateGroup create ->
              startGroupCommand(CREATE_GROUP, create.groupId())
                  .writeNumber(create.maxSeatsPerBuyer());
          case Command.UpdateGroup update ->
              startGroupCommand(UPDATE_GROUP, update.groupId())
                  .writeNumber(update.maxSeatsPerBuyer());
          case Command.DeleteGroup delete -> startGroupCommand(DELETE_GROUP, delete.groupId());
          case Command.IndexOrders step ->
              ByteWriter.startMessage(INDEX_ORDERS).writeText(step.eventId());
          case Command.Transaction transaction -> writeTransaction(transaction);
          case Command.AppendToStream append -> writeAppend(append);
          case AppendRecord append ->
              ByteWriter.startMessage(APPEND_RECORD).writeText("").writeBytes(append.data());
        };
    return writer.toByteArray();
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
  public static Command decodeCommand(byte[] bytes) {
    return decodeCommand(bytes, new ByteReader(), "");
  }

  /** The result shares the string {@code expectedEventId} if that is its event id. */
  static Command decodeCommand(byte[] bytes, ByteReader reader, String expectedEventId) {
    int type = reader.startMessage(bytes);
    String eventId = reader.readText(expectedEventId);
    return reader.finishMessage(
        switch (type) {
          case CREATE_EVENT ->
              new CreateEvent(
                  eventId,
                  reader.readList(() -> Section.readOutlineFrom(reader)),
                  reader.readInt(),
                  reader.readBoolean());
          case SET_ON_SALE -> new SetOnSale(eventId, reader.readBoolean());
          case FORCE_DELETE_EVENT -> new DeleteEvent(eventId, true);
          case DELETE_EMPTY_EVENT -> new DeleteEvent(eventId, false);
          case CREATE_HOLD, CREATE_HOLD_IN_CATEGORY ->
              new CreateHold(
                  eventId,
                  reader.readText(),
                  readSelection(reader, type != CREATE_HOLD),
                  reader.readInt());
          case CREATE_ORDER, CREATE_ORDER_IN_CATEGORY, CREATE_ORDER_FROM_BLOCKED ->
              new CreateOrder(
                  eventId,
                  reader.readText(),
                  readSelection(reader, type == CREATE_ORDER_IN_CATEGORY),
                  reader.readText(),
                  type == CREATE_ORDER_FROM_BLOCKED);
          case PURCHASE_HOLD ->
              new PurchaseHold(eventId, reader.readText(), reader.readNumber(), reader.readText());
          case RELEASE_HOLD -> new ReleaseHold(eventId, reader.readText(), reader.readNumber());
          case EXTEND_HOLD ->
              new ExtendHold(eventId, reader.readText(), reader.readNumber(), reader.readInt());
          case REFUND_ORDER -> new RefundOrder(eventId, reader.readText(), reader.readNumber());
          case EXPIRE_HOLDS -> new ExpireHolds(eventId, reader.readIds());
          case CREATE_GROUP -> new Command.CreateGroup(reader.readText(), reader.readInt());
          case UPDATE_GROUP -> new Command.UpdateGroup(reader.readText(), reader.readInt());
          case DELETE_GROUP -> new Command.DeleteGroup(reader.readText());
          case INDEX_ORDERS -> new Command.IndexOrders(eventId);
          case TRANSACTION -> readTransaction(eventId, reader);
          case APPEND_TO_STREAM ->
              new Command.AppendToStream(
                  readStreamName(eventId, reader),
                  reader.readBoolean() ? reader.readNumber() : null,
                  reader.readBoolean(),
                  reader.readBytes());
          case APPEND_RECORD -> new AppendRecord(reader.readBytes());
          case CREATE_MAPPED_EVENT ->
              new CreateEvent(
                  eventId, SeatPlan.readFrom(reader), reader.readInt(), reader.readBoolean());
          case REFUND_SEATS ->
              new RefundOrder(eventId, reader.readText(), reader.readNumber(), reader.readSeats());
          case EXCHANGE_SEATS, EXCHANGE_FROM_BLOCKED ->
              new ExchangeSeats(
                  eventId,
                  reader.readText(),
                  reader.readNumber(),
                  reader.readSeats(),
                  readSelection(reader, true),
                  reader.readText(),
                  type == EXCHANGE_FROM_BLOCKED);
          case ADD_SECTIONS -> new AddSections(eventId, SeatPlan.readFrom(reader));
          case SET_BLOCKED ->
              new SetBlocked(eventId, reader.readBoolean(), readSeatSet(reader), reader.readText());
          case CREATE_HOLD_IN_CHANNEL, CREATE_ORDER_IN_CHANNEL, EXCHANGE_IN_CHANNEL ->
              ChannelCodec.readRequest(type, eventId, reader);
          case SET_CHANNEL -> ChannelCodec.readChannel(eventId, reader);
          case SET_ACCESS_CODES -> ChannelCodec.readCodes(eventId, reader);
          case TRANSFER_ORDER ->
              new Command.TransferOrder(
                  eventId,
                  reader.readText(),
                  reader.readNumber(),
                  reader.readText(),
                  reader.readSeats());
          case CHECK_IN ->
              new Command.CheckIn(
                  eventId, reader.readNumber(), reader.readSeats(), reader.readText());
          case CANCEL_EVENT -> new CancelEvent(eventId);
          case CREATE_SCHEDULED_EVENT ->
              new CreateEvent(
                  eventId,
                  SeatPlan.readFrom(reader),
                  reader.readInt(),
                  reader.readBoolean(),
                  SaleTimes.readFrom(reader));
          case UPDATE_EVENT ->
              new UpdateEvent(
                  eventId,
                  reader.readBoolean() ? reader.readNumber() : null,
                  reader.readBoolean() ? reader.readNumber() : null,
                  reader.readBoolean() ? reader.readText() : null,
                  reader.readBoolean() ? reader.readText() : null);
          case SET_ON_SALE_AS_SCHEDULED ->
              new SetOnSaleAsScheduled(eventId, reader.readBoolean(), reader.readNumber());
          default -> throw new IllegalArgumentException("unknown command type " + type);
        });
  }

  /** Decodes {@code bytes}, or returns null if they are malformed. */
  static @Nullable Command decodeIfValid(byte[] bytes) {
    try {
      return decodeCommand(bytes);
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  /** Returns the encoded writes of a transaction, and none for any other or a malformed command. */
  static List<byte[]> listWrites(byte[] command) {
    ByteReader reader = new ByteReader();
    try {
      return reader.startMessage(command) == TRANSACTION
          ? readWrites(reader.readText(), reader)
          : List.of();
    } catch (IllegalArgumentException malformed) {
      return List.of();
    }
  }

  /**
   * Returns the distinct ids of the events that {@code command} names, without decoding the rest.
   */
  public static List<String> listEventIds(byte[] command) {
    List<byte[]> writes = listWrites(command);
    if (writes.isEmpty()) {
      String eventId = readEventId(command);
      return eventId.isEmpty() ? List.of() : List.of(eventId);
    }
    return writes.stream().map(CommandCodec::readEventId).distinct().toList();
  }

  /** Returns the ids of the events that {@code command} names, or the key of its stream. */
  static List<String> listFeedKeys(byte[] command) {
    ByteReader reader = new ByteReader();
    try {
      int type = reader.startMessage(command);
      if (type == TRANSACTION) {
        return listEventIds(command);
      }
      String eventId = reader.readText();
      if (type == APPEND_TO_STREAM) {
        return List.of(Command.AppendToStream.formatFeedKey(readStreamName(eventId, reader)));
      }
      return eventId.isEmpty() ? List.of() : List.of(eventId);
    } catch (IllegalArgumentException malformed) {
      return List.of();
    }
  }

  /** Returns the event id in the header of a command or query, which is empty without one. */
  static String readEventId(byte[] message) {
    ByteReader reader = new ByteReader();
    try {
      reader.startMessage(message);
      return reader.readText();
    } catch (IllegalArgumentException malformed) {
      return "";
    }
  }

  /** Returns the inventory version that introduced {@code type}. */
  static int getTypeVersion(int type) {
    return type < CREATE_MAPPED_EVENT ? 1 : type < CREATE_SCHEDULED_EVENT ? 2 : 3;
  }

  private static ByteWriter writeTransaction(Command.Transaction transaction) {
    ByteWriter writer = ByteWriter.startMessage(TRANSACTION).writeText("");
    return writer.writeList(transaction.writes(), write -> writer.writeBytes(encodeCommand(write)));
  }

  private static Command readTransaction(String eventId, ByteReader reader) {
    List<EventCommand> writes = new ArrayList<>();
    for (byte[] write : readWrites(eventId, reader)) {
      // Checked before the recursion, whose depth would otherwise be unbounded.
      if (new ByteReader().startMessage(write) == TRANSACTION) {
        throw new IllegalArgumentException("a transaction contains a transaction");
      }
      writes.add(Command.Transaction.checkWrite(decodeCommand(write)));
    }
    return new Command.Transaction(writes);
  }

  private static List<byte[]> readWrites(String eventId, ByteReader reader) {
    // An event id would give the transaction the scope of that event alone.
    Limits.checkText("a transaction's event_id", eventId, 0, 0);
    List<byte[]> writes = reader.readList(reader::readBytes);
    Limits.checkRange("the number of writes", writes.size(), 1, Limits.MAX_TRANSACTION_WRITES);
    return writes;
  }

  private static ByteWriter writeAppend(Command.AppendToStream append) {
    ByteWriter writer =
        ByteWriter.startMessage(APPEND_TO_STREAM).writeText("").writeText(append.stream());
    writeOptionalNumber(writer, append.expectedIndex());
    return writer.writeBoolean(append.deletesStream()).writeBytes(append.data());
  }

  private static String readStreamName(String eventId, ByteReader reader) {
    Limits.checkRange("the length of a record's event id", eventId.length(), 0, 0);
    return reader.readText();
  }

  private static ByteWriter writeCreation(CreateEvent create) {
    boolean scheduled = !create.times().equals(SaleTimes.NONE);
    ByteWriter writer =
        scheduled
            ? create.plan().writeTo(startCommand(CREATE_SCHEDULED_EVENT, create))
            : writePlan(create);
    writer.writeNumber(create.maxSeatsPerBuyer()).writeBoolean(create.onSale());
    return scheduled ? create.times().writeTo(writer) : writer;
  }

  private static ByteWriter writeUpdate(UpdateEvent update) {
    ByteWriter writer = startCommand(UPDATE_EVENT, update);
    writeOptionalNumber(writer, update.opensAtMillis());
    writeOptionalNumber(writer, update.closesAtMillis());
    return writeOptionalText(writeOptionalText(writer, update.region()), update.group());
  }

  private static ByteWriter writeOptionalText(ByteWriter writer, @Nullable String text) {
    return text == null ? writer.writeBoolean(false) : writer.writeBoolean(true).writeText(text);
  }

  private static ByteWriter startGroupCommand(int type, String groupId) {
    return ByteWriter.startMessage(type).writeText("").writeText(groupId);
  }

  private static void writeOptionalNumber(ByteWriter writer, @Nullable Long number) {
    writer.writeBoolean(number != null);
    if (number != null) {
      writer.writeNumber(number);
    }
  }

  private static ByteWriter writePlan(CreateEvent create) {
    SeatPlan plan = create.plan();
    if (!plan.isPlain()) {
      return plan.writeTo(startCommand(CREATE_MAPPED_EVENT, create));
    }
    ByteWriter writer = startCommand(CREATE_EVENT, create);
    return writer.writeList(plan.sections(), section -> section.writeOutlineTo(writer));
  }

  private static ByteWriter startSeatRequest(int type, int typeWithCategory, SeatRequest request) {
    boolean withCategory =
        request.selection() instanceof BestAvailable best && !best.category().isEmpty();
    ByteWriter writer = startCommand(withCategory ? typeWithCategory : type, request);
    return writeSelection(writer.writeText(request.buyer()), request.selection(), withCategory);
  }

  private static ByteWriter writeRefund(RefundOrder refund) {
    boolean whole = refund.seats().length == 0;
    ByteWriter writer =
        startCommand(whole ? REFUND_ORDER : REFUND_SEATS, refund)
            .writeText(refund.buyer())
            .writeNumber(refund.orderId());
    return whole ? writer : writer.writeSeats(refund.seats());
  }

  private static ByteWriter writeExchange(ExchangeSeats exchange) {
    ByteWriter writer =
        startCommand(exchange.fromBlocked() ? EXCHANGE_FROM_BLOCKED : EXCHANGE_SEATS, exchange)
            .writeText(exchange.buyer())
            .writeNumber(exchange.orderId())
            .writeSeats(exchange.returnedSeats());
    return writeSelection(writer, exchange.selection(), true)
        .writeText(exchange.paymentReference());
  }

  static ByteWriter writeSeatSet(ByteWriter writer, SeatSet seats) {
    return switch (seats) {
      case Named named -> writer.writeBoolean(true).writeSeats(named.seats());
      case Interval interval ->
          writer.writeBoolean(false).writeNumber(interval.from()).writeNumber(interval.count());
    };
  }

  static SeatSet readSeatSet(ByteReader reader) {
    return reader.readBoolean()
        ? new Named(reader.readSeats())
        : new Interval(reader.readInt(), reader.readInt());
  }

  private static ByteWriter startCommand(int type, EventCommand command) {
    return ByteWriter.startMessage(type).writeText(command.eventId());
  }

  static ByteWriter writeSelection(
      ByteWriter writer, SeatSelection selection, boolean withCategory) {
    return switch (selection) {
      case Named named -> writer.writeBoolean(true).writeSeats(named.seats());
      case BestAvailable best -> {
        writer
            .writeBoolean(false)
            .writeNumber(best.count())
            .writeText(best.section())
            .writeBoolean(best.adjacent());
        yield withCategory ? writer.writeText(best.category()) : writer;
      }
    };
  }

  static SeatSelection readSelection(ByteReader reader, boolean withCategory) {
    return reader.readBoolean()
        ? new Named(reader.readSeats())
        : new BestAvailable(
            reader.readInt(),
            reader.readText(),
            reader.readBoolean(),
            withCategory ? reader.readText() : "");
  }
}
