package io.sunlog.cli.inventory;

import io.sunlog.api.v1.AddSectionsRequest;
import io.sunlog.api.v1.CancelEventRequest;
import io.sunlog.api.v1.CloseEventRequest;
import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.DeleteEventRequest;
import io.sunlog.api.v1.ListEventsRequest;
import io.sunlog.api.v1.OpenEventRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.UpdateEventRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog event}. */
@Command(
    name = "event",
    description = "Create, schedule, extend, open, close, cancel, delete and read events.",
    synopsisSubcommandLabel = "COMMAND")
public final class EventCommand {

  @Command(
      name = "create",
      description = "Create an event. Seats are numbered from 0 across the sections.")
  void createEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin SectionOptions sections,
      @Option(
              names = "--max-seats-per-buyer",
              defaultValue = "0",
              paramLabel = "N",
              description = "Default: no limit.")
          int maxSeatsPerBuyer,
      @Option(names = "--closed", description = "Do not put the event on sale yet.") boolean closed,
      @Mixin ScheduleOptions schedule,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    SeatMap map = sections.readSeatMap(remote);
    var request =
        CreateEventRequest.newBuilder()
            .setEventId(eventId)
            .setMaxSeatsPerBuyer(maxSeatsPerBuyer)
            .addAllSections(map.getSectionsList())
            .addAllCategories(map.getCategoriesList());
    schedule.setFields(
        request::setOpensAt, request::setClosesAt, request::setRegion, request::setGroup);
    request.setOnSale(!closed && request.getOpensAt().isEmpty());
    write.runWrite(
        remote, Request.newBuilder().setCreateEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(
      name = "update",
      description = "Change an event's schedule or group. An empty value removes one.")
  void updateEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin ScheduleOptions schedule,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = UpdateEventRequest.newBuilder().setEventId(eventId);
    schedule.setFields(
        request::setOpensAt, request::setClosesAt, request::setRegion, request::setGroup);
    write.runWrite(
        remote, Request.newBuilder().setUpdateEvent(request), InventoryText::formatAcknowledgement);
  }

  @Command(name = "add-sections", description = "Append sections to an event.")
  void addSections(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin SectionOptions sections,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    SeatMap map = sections.readSeatMap(remote);
    var request =
        AddSectionsRequest.newBuilder()
            .setEventId(eventId)
            .addAllSections(map.getSectionsList())
            .addAllCategories(map.getCategoriesList());
    write.runWrite(
        remote, Request.newBuilder().setAddSections(request), InventoryText::formatAddedSections);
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

  @Command(
      name = "cancel",
      description = "End a sale permanently, purchases of holds included. It needs the admin role.")
  void cancelEvent(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request = CancelEventRequest.newBuilder().setEventId(eventId);
    write.runWrite(
        remote, Request.newBuilder().setCancelEvent(request), InventoryText::formatAcknowledgement);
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
      @Option(names = "--totals", description = "Omit the sections and categories.") boolean totals,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(
        remote,
        inventory -> totals ? inventory.getEventTotals(eventId) : inventory.getEvent(eventId),
        InventoryText::formatEvent);
  }

  @Command(name = "map", description = "Show the rows, aisles and categories of an event.")
  void getSeatMap(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(
              names = "--page-token",
              defaultValue = "",
              paramLabel = "TOKEN",
              description = "Continue a map.")
          String pageToken,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(
        remote,
        inventory -> inventory.getSeatMap(eventId, pageToken),
        InventoryText::formatSeatMap);
  }

  @Command(name = "list", description = "List the events.")
  void listEvents(@Mixin PageOptions page, @Mixin ReadOptions read, @Mixin RemoteOptions remote)
      throws IOException {
    var request =
        ListEventsRequest.newBuilder().setLimit(page.limit).setPageToken(page.pageToken).build();
    read.runRead(
        remote, inventory -> inventory.listEvents(request), InventoryText::formatEventPage);
  }
}
