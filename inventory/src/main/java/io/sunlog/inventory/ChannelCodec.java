package io.sunlog.inventory;

import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.ExchangeSeats;
import io.sunlog.inventory.Command.SeatRequest;
import io.sunlog.inventory.Command.SetAccessCodes;
import io.sunlog.inventory.Command.SetChannel;
import io.sunlog.inventory.Result.AccessCodePage;
import io.sunlog.inventory.Result.AccessCodeSummary;
import io.sunlog.inventory.Result.ChannelList;
import io.sunlog.inventory.Result.ChannelSummary;
import org.jspecify.annotations.Nullable;

/** The fields of the commands and results that name a channel or an access code. */
final class ChannelCodec {
  private ChannelCodec() {}

  /** Writes a request that is not public, after its event id. */
  static ByteWriter writeRequest(ByteWriter writer, SeatRequest request) {
    writer
        .writeText(request.buyer())
        .writeText(request.access().channel())
        .writeText(request.access().code());
    CommandCodec.writeSelection(writer, request.selection(), true);
    return switch (request) {
      case CreateHold hold -> writer.writeNumber(hold.ttlSeconds());
      case CreateOrder order ->
          writer.writeText(order.paymentReference()).writeBoolean(order.fromBlocked());
      case ExchangeSeats exchange ->
          writer
              .writeNumber(exchange.orderId())
              .writeSeats(exchange.returnedSeats())
              .writeText(exchange.paymentReference())
              .writeBoolean(exchange.fromBlocked());
    };
  }

  /** Reads what {@link #writeRequest} wrote for the command type {@code type}. */
  static SeatRequest readRequest(int type, String eventId, ByteReader reader) {
    String buyer = reader.readText();
    SeatAccess access = new SeatAccess(reader.readText(), reader.readText());
    SeatSelection selection = CommandCodec.readSelection(reader, true);
    return switch (type) {
      case CommandCodec.CREATE_HOLD_IN_CHANNEL ->
          new CreateHold(eventId, buyer, selection, reader.readInt(), access);
      case CommandCodec.CREATE_ORDER_IN_CHANNEL ->
          new CreateOrder(
              eventId, buyer, selection, reader.readText(), reader.readBoolean(), access);
      default ->
          new ExchangeSeats(
              eventId,
              buyer,
              reader.readNumber(),
              reader.readSeats(),
              selection,
              reader.readText(),
              reader.readBoolean(),
              access);
    };
  }

  static ByteWriter writeChannel(ByteWriter writer, SetChannel command) {
    SeatSet seats = command.seats();
    writer.writeText(command.name()).writeBoolean(seats != null);
    if (seats != null) {
      CommandCodec.writeSeatSet(writer, seats);
    }
    writer.writeText(command.fromChannel());
    return writeSetting(writeSetting(writer, command.presale()), command.codeRequired());
  }

  static SetChannel readChannel(String eventId, ByteReader reader) {
    return new SetChannel(
        eventId,
        reader.readText(),
        reader.readBoolean() ? CommandCodec.readSeatSet(reader) : null,
        reader.readText(),
        reader.readBoolean() ? reader.readBoolean() : null,
        reader.readBoolean() ? reader.readBoolean() : null);
  }

  static ByteWriter writeCodes(ByteWriter writer, SetAccessCodes command) {
    return writer
        .writeList(command.codes(), writer::writeText)
        .writeText(command.channel())
        .writeNumber(command.maxUses());
  }

  static SetAccessCodes readCodes(String eventId, ByteReader reader) {
    return new SetAccessCodes(
        eventId, reader.readList(reader::readText), reader.readText(), reader.readInt());
  }

  static ByteWriter writeChannels(ByteWriter writer, ChannelList list) {
    return writer.writeList(
        list.channels(),
        item ->
            item.settings()
                .writeTo(writer)
                .writeNumber(item.seatCount())
                .writeNumber(item.heldCount())
                .writeNumber(item.soldCount())
                .writeNumber(item.blockedCount()));
  }

  static ChannelList readChannels(ByteReader reader) {
    return new ChannelList(
        reader.readList(
            () ->
                new ChannelSummary(
                    ChannelSettings.readFrom(reader),
                    reader.readInt(),
                    reader.readInt(),
                    reader.readInt(),
                    reader.readInt())));
  }

  static ByteWriter writeCodePage(ByteWriter writer, AccessCodePage page) {
    writer.writeList(
        page.codes(),
        item ->
            writer
                .writeText(item.code())
                .writeText(item.channel())
                .writeNumber(item.maxUses())
                .writeNumber(item.useCount()));
    return writer.writeNumber(page.lastNumber());
  }

  static AccessCodePage readCodePage(ByteReader reader) {
    return new AccessCodePage(
        reader.readList(
            () ->
                new AccessCodeSummary(
                    reader.readText(), reader.readText(), reader.readInt(), reader.readInt())),
        reader.readInt());
  }

  private static ByteWriter writeSetting(ByteWriter writer, @Nullable Boolean setting) {
    return setting == null
        ? writer.writeBoolean(false)
        : writer.writeBoolean(true).writeBoolean(setting);
  }
}
