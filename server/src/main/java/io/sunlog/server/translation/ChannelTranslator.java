package io.sunlog.server.translation;

import io.sunlog.api.v1.AccessCode;
import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.ChannelSummary;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import java.util.List;

/** Converts the requests and results of channels and access codes, in both directions. */
final class ChannelTranslator {
  private static final int DEFAULT_MAX_USES = 1;

  private ChannelTranslator() {}

  static Command parseChannel(SetChannelRequest set) {
    boolean hasSeats = set.getSeatsCount() > 0 || set.getFrom() != 0 || set.getCount() != 0;
    return new Command.SetChannel(
        set.getEventId(),
        set.getName(),
        hasSeats
            ? CommandTranslator.parseSeatSet(set.getSeatsList(), set.getFrom(), set.getCount())
            : null,
        set.getFromChannel(),
        set.hasPresale() ? set.getPresale() : null,
        set.hasCodeRequired() ? set.getCodeRequired() : null);
  }

  static SetChannelRequest.Builder formatChannel(Command.SetChannel set) {
    SetChannelRequest.Builder request =
        SetChannelRequest.newBuilder()
            .setEventId(set.eventId())
            .setName(set.name())
            .setFromChannel(set.fromChannel());
    if (set.presale() != null) {
      request.setPresale(set.presale());
    }
    if (set.codeRequired() != null) {
      request.setCodeRequired(set.codeRequired());
    }
    return switch (set.seats()) {
      case null -> request;
      case SeatSelection.Named named ->
          request.addAllSeats(CommandFormatter.listSeats(named.seats()));
      case SeatSet.Interval interval -> request.setFrom(interval.from()).setCount(interval.count());
    };
  }

  static Command parseCodes(SetAccessCodesRequest set) {
    return new Command.SetAccessCodes(
        set.getEventId(),
        List.copyOf(set.getCodesList()),
        set.getChannel(),
        set.hasMaxUses() ? set.getMaxUses() : DEFAULT_MAX_USES);
  }

  static SetAccessCodesRequest.Builder formatCodes(Command.SetAccessCodes set) {
    return SetAccessCodesRequest.newBuilder()
        .setEventId(set.eventId())
        .addAllCodes(set.codes())
        .setChannel(set.channel())
        .setMaxUses(set.maxUses());
  }

  /** An empty code is invalid, so that a buyer's empty input does not list every code. */
  static Query parseCodeList(ListAccessCodesRequest list, int limit) {
    if (list.hasCode() && list.getCode().isEmpty()) {
      throw new IllegalArgumentException("code is empty; omit it to list all access codes");
    }
    return new Query.ListAccessCodes(
        list.getEventId(),
        list.getCode(),
        ReservationIds.ACCESS_CODE.parsePageToken(list.getPageToken()),
        limit);
  }

  static ChannelList.Builder formatChannelList(Result.ChannelList list) {
    ChannelList.Builder message = ChannelList.newBuilder();
    for (Result.ChannelSummary item : list.channels()) {
      message.addChannels(
          ChannelSummary.newBuilder()
              .setName(item.settings().name())
              .setPresale(item.settings().presale())
              .setCodeRequired(item.settings().codeRequired())
              .setSeats(item.seatCount())
              .setFree(item.seatCount() - item.heldCount() - item.soldCount() - item.blockedCount())
              .setHeld(item.heldCount())
              .setSold(item.soldCount())
              .setBlocked(item.blockedCount()));
    }
    return message;
  }

  static AccessCodePage.Builder formatCodePage(Result.AccessCodePage page) {
    AccessCodePage.Builder message = AccessCodePage.newBuilder();
    for (Result.AccessCodeSummary item : page.codes()) {
      message.addCodes(
          AccessCode.newBuilder()
              .setCode(item.code())
              .setChannel(item.channel())
              .setMaxUses(item.maxUses())
              .setUses(item.useCount()));
    }
    return message.setNextPageToken(
        page.lastNumber() == 0 ? "" : ReservationIds.ACCESS_CODE.formatId(page.lastNumber()));
  }
}
