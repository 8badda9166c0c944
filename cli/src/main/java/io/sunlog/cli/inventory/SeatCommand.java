package io.sunlog.cli.inventory;

import io.sunlog.cli.remote.RemoteOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog seat}. */
@Command(
    name = "seat",
    description = "Read the states of seats.",
    synopsisSubcommandLabel = "COMMAND")
public final class SeatCommand {
  @Command(name = "get", description = "Show whether a seat is free, held or sold.")
  void getSeat(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "SEAT", description = "The seat number.") int seat,
      @Mixin RemoteOptions remote)
      throws IOException {
    remote.runOperation(
        client -> client.getInventory().getSeat(eventId, seat), InventoryText::formatSeat);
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
      @Mixin RemoteOptions remote)
      throws IOException {
    remote.runOperation(
        client -> client.getInventory().getSeatRange(eventId, from, count),
        InventoryText::formatSeatRange);
  }
}
