package io.sunlog.cli.inventory;

import io.sunlog.api.v1.CloseEventRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.DeleteEventRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog event}. */
@Command(
    name = "event",
    description = "Create, open, close, delete and read events.",
    synopsisSubcommandLabel = "COMMAND")
public final class EventCommand {
  private static final Pattern SECTION = Pattern.compile("(.+?):([0-9]{1,9})(?::([0-9]{1,9}))?");

  @Command(
      name = "create",
      description = "Create an event. Seats are numbered from 0 across the sections.")
  void createEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(
              names = "--section",
              required = true,
              paramLabel = "NAME:SEATS[:ROW_LENGTH]",
              description = "A section. Repeat it for more.")
          List<String> sections,
      @Option(
              names = "--max-seats-per-buyer",
              defaultValue = "0",
              paramLabel = "N",
              description = "Default: no limit.")
          int maxSeatsPerBuyer,
      @Option(names = "--closed", description = "Do not put the event on sale yet.") boolean closed,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        CreateEventRequest.newBuilder()
            .setEventId(eventId)
            .setMaxSeatsPerBuyer(maxSeatsPerBuyer)
            .setOnSale(!closed);
    sections.forEach(section -> request.addSections(parseSection(section, remote)));
    write.runWrite(
        remote, Request.newBuilder().setCreateEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "open", description = "Put an event on sale.")
  void openEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = OpenEventRequest.newBuilder().setEventId(eventId);
    write.runWrite(
        remote, Request.newBuilder().setOpenEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "close", description = "Take an event off sale.")
  void closeEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = CloseEventRequest.newBuilder().setEventId(eventId);
    write.runWrite(
        remote, Request.newBuilder().setCloseEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "delete", description = "Delete an event that has no holds or orders.")
  void deleteEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(
              names = "--force",
              description = "Also delete its holds and orders. It needs the admin role.")
          boolean force,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = DeleteEventRequest.newBuilder().setEventId(eventId).setForce(force);
    write.runWrite(
        remote, Request.newBuilder().setDeleteEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "get", description = "Show the seat counts of an event.")
  void getEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin RemoteOptions remote)
      throws IOException {
    remote.runOperation(
        client -> client.getInventory().getEvent(eventId), InventoryText::formatEvent);
  }

  @Command(name = "list", description = "List the events.")
  void listEvents(@Mixin PageOptions page, @Mixin RemoteOptions remote) throws IOException {
    var request =
        ListEventsRequest.newBuilder().setLimit(page.limit).setPageToken(page.pageToken).build();
    remote.runOperation(
        client -> client.getInventory().listEvents(request), InventoryText::formatEventPage);
  }

  private static Section parseSection(String text, RemoteOptions remote) {
    Matcher matcher = SECTION.matcher(text);
    if (!matcher.matches()) {
      throw remote.createUsageError("--section '" + text + "' must be NAME:SEATS[:ROW_LENGTH]");
    }
    return Section.newBuilder()
        .setName(matcher.group(1))
        .setSeats(Integer.parseInt(matcher.group(2)))
        .setRowLength(matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)))
        .build();
  }
}
