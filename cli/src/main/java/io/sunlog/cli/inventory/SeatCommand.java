package io.sunlog.cli.inventory;

import io.sunlog.api.v1.GetSeatRangeRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.StreamSeatsRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog seat}. */
@Command(
    name = "seat",
    description = "Read, watch, block and unblock seats.",
    synopsisSubcommandLabel = "COMMAND")
public final class SeatCommand {
  @Command(name = "get", description = "Show a seat's state, location and category.")
  void getSeat(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "SEAT", description = "The seat number.") int seat,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(remote, inventory -> inventory.getSeat(eventId, seat), InventoryText::formatSeat);
  }

  @Command(name = "list", description = "Show the states of a range of seats.")
  void getSeatRange(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(
              names = "--from",
              defaultValue = "0",
              paramLabel = "N",
              description = "The first seat. Default: 0.")
          int from,
      @Option(
              names = "--count",
              defaultValue = "1000",
              paramLabel = "N",
              description = "The number of seats. Default: 1000.")
          int count,
      @Option(
              names = "--channel",
              defaultValue = "",
              paramLabel = "NAME",
              description = "Show a dash for each seat outside this channel.")
          String channel,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    var request =
        GetSeatRangeRequest.newBuilder()
            .setEventId(eventId)
            .setFrom(from)
            .setCount(count)
            .setChannel(channel);
    read.runRead(
        remote,
        inventory -> inventory.getSeatRange(request.build()),
        InventoryText::formatSeatRange);
  }

  @Command(name = "watch", description = "Print the states of all seats, and then each change.")
  void watchSeats(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(
              names = "--after",
              defaultValue = "0",
              paramLabel = "INDEX",
              description = "Start with the changes after this log index, if the replica has them.")
          long afterIndex,
      @Option(names = "--limit", paramLabel = "N", description = "Stop after N lines.")
          @Nullable Long limit,
      @Mixin RemoteOptions remote)
      throws IOException, InterruptedException {
    if (limit != null && limit < 1) {
      throw remote.createUsageError("--limit " + limit + " must be at least 1");
    }
    if (afterIndex < 0) {
      throw remote.createUsageError("--after " + afterIndex + " must not be negative");
    }
    new SeatWatch(remote, limit == null ? Long.MAX_VALUE : limit)
        .printStream(
            StreamSeatsRequest.newBuilder()
                .setEventId(eventId)
                .setResumeToken(Long.toString(afterIndex))
                .build());
  }

  @Command(name = "block", description = "Withhold seats from sale: all of them, or none.")
  void blockSeats(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin BlockOptions seats,
      @Option(
              names = "--note",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Text for the change feed.")
          String note,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = seats.createBlockRequest(remote, write, eventId).toBuilder().setNote(note);
    write.runWrite(
        remote, Request.newBuilder().setBlockSeats(request), InventoryText::formatBlockResult);
  }

  @Command(name = "unblock", description = "Free those of the seats that are blocked.")
  void unblockSeats(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin BlockOptions seats,
      @Option(
              names = "--note",
              defaultValue = "",
              paramLabel = "TEXT",
              description = "Text for the change feed.")
          String note,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = seats.createUnblockRequest(remote, write, eventId).toBuilder().setNote(note);
    write.runWrite(
        remote, Request.newBuilder().setUnblockSeats(request), InventoryText::formatBlockResult);
  }
}
