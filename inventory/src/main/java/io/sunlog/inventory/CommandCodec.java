package io.sunlog.inventory;

import io.sunlog.inventory.Command.AppendRecord;
import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.ExpireHolds;
import io.sunlog.inventory.Command.ExtendHold;
import io.sunlog.inventory.Command.PurchaseHold;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.ReleaseHold;
import io.sunlog.inventory.Command.SetOnSale;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.inventory.SeatSelection.Named;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a {@link Command}: version, type, the event id (empty for a record), then the
 * other fields in declaration order.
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

  private CommandCodec() {}

  /** Returns the bytes of {@code command}. */
  public static byte[] encodeCommand(Command command) {
    ByteWriter writer =
        switch (command) {
          case CreateEvent create -> {
            ByteWriter header = startCommand(CREATE_EVENT, create);
            yield header
                .writeList(create.sections(), section -> section.writeTo(header))
                .writeNumber(create.maxSeatsPerBuyer())
                .writeBoolean(create.onSale());
          }
          case SetOnSale set -> startCommand(SET_ON_SALE, set).writeBoolean(set.onSale());
          case DeleteEvent delete ->
              startCommand(delete.force() ? FORCE_DELETE_EVENT : DELETE_EMPTY_EVENT, delete);
          case CreateHold hold ->
              writeSelection(
                      startCommand(CREATE_HOLD, hold).writeText(hold.buyer()), hold.selection())
                  .writeNumber(hold.ttlSeconds());
          case CreateOrder order ->
              writeSelection(
                      startCommand(CREATE_ORDER, order).writeText(order.buyer()), order.selection())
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
          case RefundOrder refund ->
              startCommand(REFUND_ORDER, refund)
                  .writeText(refund.buyer())
                  .writeNumber(refund.orderId());
          case ExpireHolds expire -> startCommand(EXPIRE_HOLDS, expire).writeIds(expire.holdIds());
          case AppendRecord append ->
              ByteWriter.startMessage(APPEND_RECORD).writeText("").writeBytes(append.data());
        };
    return writer.toByteArray();
  }

  /** Decodes {@code bytes}, or throws {@link IllegalArgumentException}. */
  public static Command decodeCommand(byte[] bytes) {
    ByteReader reader = new ByteReader();
    int type = reader.startMessage(bytes);
    String eventId = reader.readText();
    return reader.finishMessage(
        switch (type) {
          case CREATE_EVENT ->
              new CreateEvent(
                  eventId,
                  reader.readList(() -> Section.readFrom(reader)),
                  reader.readInt(),
                  reader.readBoolean());
          case SET_ON_SALE -> new SetOnSale(eventId, reader.readBoolean());
          case FORCE_DELETE_EVENT -> new DeleteEvent(eventId, true);
          case DELETE_EMPTY_EVENT -> new DeleteEvent(eventId, false);
          case CREATE_HOLD ->
              new CreateHold(eventId, reader.readText(), readSelection(reader), reader.readInt());
          case CREATE_ORDER ->
              new CreateOrder(eventId, reader.readText(), readSelection(reader), reader.readText());
          case PURCHASE_HOLD ->
              new PurchaseHold(eventId, reader.readText(), reader.readNumber(), reader.readText());
          case RELEASE_HOLD -> new ReleaseHold(eventId, reader.readText(), reader.readNumber());
          case EXTEND_HOLD ->
              new ExtendHold(eventId, reader.readText(), reader.readNumber(), reader.readInt());
          case REFUND_ORDER -> new RefundOrder(eventId, reader.readText(), reader.readNumber());
          case EXPIRE_HOLDS -> new ExpireHolds(eventId, reader.readIds());
          case APPEND_RECORD -> new AppendRecord(reader.readBytes());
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

  private static ByteWriter startCommand(int type, EventCommand command) {
    return ByteWriter.startMessage(type).writeText(command.eventId());
  }

  private static ByteWriter writeSelection(ByteWriter writer, SeatSelection selection) {
    return switch (selection) {
      case Named named -> writer.writeBoolean(true).writeSeats(named.seats());
      case BestAvailable best ->
          writer
              .writeBoolean(false)
              .writeNumber(best.count())
              .writeText(best.section())
              .writeBoolean(best.adjacent());
    };
  }

  private static SeatSelection readSelection(ByteReader reader) {
    return reader.readBoolean()
        ? new Named(reader.readSeats())
        : new BestAvailable(reader.readInt(), reader.readText(), reader.readBoolean());
  }
}
