package io.sunlog.checker;

import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.api.v1.AccessCode;
import io.sunlog.api.v1.AccessCodePage;
import io.sunlog.api.v1.AccessCodesResult;
import io.sunlog.api.v1.ChannelList;
import io.sunlog.api.v1.ChannelResult;
import io.sunlog.api.v1.ChannelSummary;
import io.sunlog.api.v1.ListAccessCodesRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The channels and access codes of one event in the model. */
final class ChannelModel {
  static final String PUBLIC = "public";
  static final char OTHER_CHANNEL = '-';

  private static final int MAX_CHANNELS = 63;
  private static final int MAX_CODES = 1_000_000;
  private static final String TOKEN_PREFIX = "c";

  /** The settings of each channel, in the order of creation, as are {@link #codes}. */
  private final Map<String, ChannelSummary> channels =
      new LinkedHashMap<>(Map.of(PUBLIC, ChannelSummary.newBuilder().setName(PUBLIC).build()));

  private final Map<String, AccessCode> codes = new LinkedHashMap<>();
  private final Map<String, Integer> usesByCode = new HashMap<>();
  private final Map<Integer, String> channelsBySeat = new HashMap<>();
  private long codeBytes;

  long getModelledBytes(SeatLayout layout) {
    long channelCount = channels.size() - 1L;
    return channelCount == 0
        ? 0
        : Math.min(layout.getSeatCount(), 1_000_000)
            + channelCount * (1024 + 32L * layout.sections.size() + layout.getSeatCount() / 32)
            + codeBytes;
  }

  String getChannel(int seat) {
    return channelsBySeat.isEmpty() ? PUBLIC : channelsBySeat.getOrDefault(seat, PUBLIC);
  }

  boolean hasChannel(String name) {
    return channels.containsKey(name);
  }

  boolean isPresale(String name) {
    return channels.getOrDefault(name, ChannelSummary.getDefaultInstance()).getPresale();
  }

  /** Returns why a request with {@code channel} and {@code code} may take no seat, or null. */
  @Nullable String findAccessRejection(String channel, String code) {
    ChannelSummary named = channels.get(channel.isEmpty() ? PUBLIC : channel);
    if (named == null) {
      return "channel_not_found";
    }
    if (code.isEmpty()) {
      return named.getCodeRequired() ? "code_required" : null;
    }
    if (!codes.containsKey(code)) {
      return "code_not_found";
    }
    return channel.isEmpty() || channel.equals(getCode(code).getChannel()) ? null : "wrong_channel";
  }

  /** Returns the channel of a request that {@link #findAccessRejection} accepts. */
  String resolveChannel(String channel, String code) {
    if (!code.isEmpty()) {
      return getCode(code).getChannel();
    }
    return channel.isEmpty() ? PUBLIC : channel;
  }

  void addUses(String code, int difference) {
    usesByCode.merge(code, difference, Integer::sum);
  }

  boolean exceedsMaxUses(String code, long addedUses) {
    return usesByCode.getOrDefault(code, 0) + addedUses > getCode(code).getMaxUses();
  }

  /** {@code seats} exist, and are those that {@code request} gives by number. */
  Response setChannel(SetChannelRequest request, int[] seats, boolean budgetReached) {
    String name = request.getName();
    if (!request.getFromChannel().isEmpty() && !hasChannel(request.getFromChannel())) {
      return createRejection("channel_not_found");
    }
    if (!hasChannel(name) && channels.size() > MAX_CHANNELS) {
      return createRejection("capacity_exceeded");
    }
    if (!hasChannel(name) && budgetReached) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    ChannelSummary.Builder settings =
        channels.getOrDefault(name, ChannelSummary.getDefaultInstance()).toBuilder().setName(name);
    if (request.hasPresale()) {
      settings.setPresale(request.getPresale());
    }
    if (request.hasCodeRequired()) {
      settings.setCodeRequired(request.getCodeRequired());
    }
    channels.put(name, settings.build());
    int changedCount = 0;
    for (int seat :
        request.getFromChannel().isEmpty() ? seats : listSeats(request.getFromChannel())) {
      changedCount += getChannel(seat).equals(name) ? 0 : 1;
      channelsBySeat.put(seat, name);
    }
    return createOk()
        .setChannelResult(ChannelResult.newBuilder().setChangedCount(changedCount))
        .build();
  }

  Response setCodes(SetAccessCodesRequest request, boolean budgetReached) {
    if (!hasChannel(request.getChannel())) {
      return createRejection("channel_not_found");
    }
    List<String> created =
        request.getCodesList().stream().filter(code -> !codes.containsKey(code)).toList();
    if (codes.size() + created.size() > MAX_CODES) {
      return createRejection("capacity_exceeded");
    }
    if (budgetReached && !created.isEmpty()) {
      return createRejection(InventoryModel.BUDGET_REASON);
    }
    codeBytes += created.stream().mapToInt(code -> 48 + code.getBytes(UTF_8).length).sum();
    for (String code : request.getCodesList()) {
      codes.put(
          code,
          AccessCode.newBuilder()
              .setCode(code)
              .setChannel(request.getChannel())
              .setMaxUses(request.getMaxUses())
              .build());
    }
    return createOk()
        .setAccessCodesResult(AccessCodesResult.newBuilder().setCreatedCount(created.size()))
        .build();
  }

  Response listChannels(SeatStates seats) {
    Map<String, SeatStates.Counts> countsByChannel = new HashMap<>();
    for (int seat = 0; seat < seats.getSeatCount(); seat++) {
      countsByChannel
          .computeIfAbsent(getChannel(seat), _ -> new SeatStates.Counts())
          .addSeats(seats.getState(seat), 1);
    }
    ChannelList.Builder list = ChannelList.newBuilder();
    for (ChannelSummary settings : channels.values()) {
      SeatStates.Counts counts =
          countsByChannel.getOrDefault(settings.getName(), new SeatStates.Counts());
      list.addChannels(
          settings.toBuilder()
              .setSeats(counts.free + counts.held + counts.sold + counts.blocked)
              .setFree(counts.free)
              .setHeld(counts.held)
              .setSold(counts.sold)
              .setBlocked(counts.blocked));
    }
    return createOk().setChannelList(list).build();
  }

  Response listCodes(ListAccessCodesRequest request, int limit) {
    long skippedCount = Booking.parseId(TOKEN_PREFIX, request.getPageToken());
    List<AccessCode> remaining =
        codes.values().stream()
            .skip(skippedCount)
            .filter(code -> !request.hasCode() || code.getCode().equals(request.getCode()))
            .limit(limit + 1L)
            .toList();
    AccessCodePage.Builder page = AccessCodePage.newBuilder();
    for (AccessCode code : remaining.subList(0, Math.min(limit, remaining.size()))) {
      page.addCodes(code.toBuilder().setUses(usesByCode.getOrDefault(code.getCode(), 0)));
    }
    if (remaining.size() > limit) {
      page.setNextPageToken(TOKEN_PREFIX + (skippedCount + limit));
    }
    return createOk().setAccessCodePage(page).build();
  }

  /** Masks those of {@code states}, which start at seat {@code from}, outside {@code channel}. */
  String maskStates(String states, int from, String channel) {
    char[] letters = states.toCharArray();
    for (int offset = 0; offset < letters.length; offset++) {
      if (!getChannel(from + offset).equals(channel)) {
        letters[offset] = OTHER_CHANNEL;
      }
    }
    return new String(letters);
  }

  private AccessCode getCode(String code) {
    return codes.getOrDefault(code, AccessCode.getDefaultInstance());
  }

  private int[] listSeats(String channel) {
    return channelsBySeat.keySet().stream()
        .mapToInt(Integer::intValue)
        .filter(seat -> getChannel(seat).equals(channel))
        .toArray();
  }
}
