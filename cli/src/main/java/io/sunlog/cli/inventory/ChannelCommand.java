package io.sunlog.cli.inventory;

import io.sunlog.api.v1.AccessCode;
import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.ChannelSummary;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import io.sunlog.cli.remote.WriteOptions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sunlog channel}. */
@Command(
    name = "channel",
    description = "Reserve seats for presales and partners, and manage access codes.",
    synopsisSubcommandLabel = "COMMAND")
public final class ChannelCommand {
  @Command(name = "set", description = "Create or change a channel, and move seats to it.")
  void setChannel(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(
              index = "1",
              paramLabel = "CHANNEL",
              description = "The channel's name, or public.")
          String name,
      @Mixin BlockOptions seats,
      @Option(
              names = "--from-channel",
              defaultValue = "",
              paramLabel = "NAME",
              description = "Move all seats of this channel.")
          String fromChannel,
      @Option(
              names = "--presale",
              negatable = true,
              description = "Sell also while the event is closed.")
          @Nullable Boolean presale,
      @Option(
              names = "--code-required",
              negatable = true,
              description = "Refuse requests without an access code.")
          @Nullable Boolean codeRequired,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        SetChannelRequest.newBuilder()
            .setEventId(eventId)
            .setName(name)
            .setFromChannel(fromChannel);
    if (!seats.isEmpty()) {
      BlockSeatsRequest moved = seats.createBlockRequest(remote, write, eventId);
      request.addAllSeats(moved.getSeatsList()).setFrom(moved.getFrom()).setCount(moved.getCount());
    }
    if (presale != null) {
      request.setPresale(presale);
    }
    if (codeRequired != null) {
      request.setCodeRequired(codeRequired);
    }
    write.runWrite(
        remote,
        Request.newBuilder().setSetChannel(request),
        response ->
            "moved seats %d, index %d"
                .formatted(response.getChannelResult().getChangedCount(), response.getIndex()));
  }

  @Command(name = "list", description = "List an event's channels, with their seat counts.")
  void listChannels(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    read.runRead(
        remote, inventory -> inventory.listChannels(eventId), ChannelCommand::formatChannels);
  }

  @Command(name = "set-codes", description = "Create access codes, or replace their settings.")
  void setAccessCodes(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Parameters(index = "1", paramLabel = "CHANNEL", description = "The channel's name.")
          String channel,
      @Parameters(
              index = "2..*",
              arity = "1..*",
              paramLabel = "CODE",
              description = "Up to 1000 codes.")
          List<String> codes,
      @Option(
              names = "--max-uses",
              defaultValue = "1",
              paramLabel = "N",
              description = "The seats that each code may have. Default: 1. 0 revokes it.")
          int maxUses,
      @Mixin RemoteOptions remote,
      @Mixin WriteOptions write)
      throws IOException {
    var request =
        SetAccessCodesRequest.newBuilder()
            .setEventId(eventId)
            .setChannel(channel)
            .addAllCodes(codes)
            .setMaxUses(maxUses);
    write.runWrite(
        remote,
        Request.newBuilder().setSetAccessCodes(request),
        response ->
            "new codes %d, index %d"
                .formatted(response.getAccessCodesResult().getCreatedCount(), response.getIndex()));
  }

  @Command(name = "list-codes", description = "List an event's access codes, with their uses.")
  void listAccessCodes(
      @Parameters(index = "0", paramLabel = "EVENT", description = "The event id.") String eventId,
      @Option(names = "--code", paramLabel = "CODE", description = "Default: every code.")
          Optional<String> code,
      @Mixin PageOptions page,
      @Mixin ReadOptions read,
      @Mixin RemoteOptions remote)
      throws IOException {
    var request =
        ListAccessCodesRequest.newBuilder()
            .setEventId(eventId)
            .setLimit(page.limit)
            .setPageToken(page.pageToken);
    code.ifPresent(request::setCode);
    read.runRead(
        remote,
        inventory -> inventory.listAccessCodes(request.build()),
        ChannelCommand::formatCodes);
  }

  private static String formatChannels(ChannelList list) {
    TextTable table =
        new TextTable(
            "CHANNEL", "PRESALE", "CODE REQUIRED", "SEATS", "FREE", "HELD", "SOLD", "BLOCKED");
    for (ChannelSummary item : list.getChannelsList()) {
      table.addRow(
          item.getName(),
          item.getPresale() ? "yes" : "no",
          item.getCodeRequired() ? "yes" : "no",
          item.getSeats(),
          item.getFree(),
          item.getHeld(),
          item.getSold(),
          item.getBlocked());
    }
    return PageOptions.formatPage(table, "");
  }

  private static String formatCodes(AccessCodePage page) {
    TextTable table = new TextTable("CODE", "CHANNEL", "USES", "MAX USES");
    for (AccessCode item : page.getCodesList()) {
      table.addRow(item.getCode(), item.getChannel(), item.getUses(), item.getMaxUses());
    }
    return PageOptions.formatPage(table, page.getNextPageToken());
  }
}
