package io.sunlog.cli.inventory;

import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.Request;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog group}. */
@Command(
    name = "group",
    description = "Limit each buyer across several events, which join with --group.",
    synopsisSubcommandLabel = "COMMAND")
public final class GroupCommand {
  private static final String LIMIT_DESCRIPTION =
      "For all of the group's events together. 0: no limit.";

  @Command(name = "create", description = "Create a group.")
  void createGroup(
      @Parameters(index = "0", paramLabel = "GROUP", description = "The group id.") String groupId,
      @Option(
              names = "--max-seats-per-buyer",
              required = true,
              paramLabel = "N",
              description = LIMIT_DESCRIPTION)
          int limit,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    Request.Builder request = Request.newBuilder();
    request.getCreateGroupBuilder().setGroupId(groupId).setMaxSeatsPerBuyer(limit);
    write.runWrite(remote, request, InventoryText::formatAcknowledgement);
  }

  @Command(name = "update", description = "Change a group's limit.")
  void updateGroup(
      @Parameters(index = "0", paramLabel = "GROUP", description = "The group id.") String groupId,
      @Option(
              names = "--max-seats-per-buyer",
              required = true,
              paramLabel = "N",
              description = LIMIT_DESCRIPTION)
          int limit,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    Request.Builder request = Request.newBuilder();
    request.getUpdateGroupBuilder().setGroupId(groupId).setMaxSeatsPerBuyer(limit);
    write.runWrite(remote, request, InventoryText::formatAcknowledgement);
  }

  @Command(name = "delete", description = "Delete a group that has no events.")
  void deleteGroup(
      @Parameters(index = "0", paramLabel = "GROUP", description = "The group id.") String groupId,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    Request.Builder request = Request.newBuilder();
    request.getDeleteGroupBuilder().setGroupId(groupId);
    write.runWrite(remote, request, InventoryText::formatAcknowledgement);
  }

  @Command(name = "get", description = "Show a group's limit and events.")
  void getGroup(
      @Parameters(index = "0", paramLabel = "GROUP", description = "The group id.") String groupId,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(remote, inventory -> inventory.getGroup(groupId), GroupCommand::formatGroup);
  }

  private static String formatGroup(EventGroup group) {
    int limit = group.getMaxSeatsPerBuyer();
    return "%s: %s, events: %s"
        .formatted(
            group.getGroupId(),
            limit == 0 ? "no limit" : "at most " + limit + " per buyer",
            group.getEventIdsCount() == 0 ? "none" : String.join(", ", group.getEventIdsList()));
  }
}
