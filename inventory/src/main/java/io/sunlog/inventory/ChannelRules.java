package io.sunlog.inventory;

import io.sunlog.inventory.AccessCodes.Code;
import io.sunlog.inventory.Command.SetAccessCodes;
import io.sunlog.inventory.Command.SetChannel;
import io.sunlog.inventory.Query.ListAccessCodes;
import io.sunlog.inventory.Result.AccessCodePage;
import io.sunlog.inventory.Result.AccessCodeSummary;
import io.sunlog.inventory.Result.Rejected;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The writes and reads of an event's channels and access codes. */
final class ChannelRules {
  /**
   * What a {@link SeatAccess} permits.
   *
   * @param rejection if not null, it permits nothing
   * @param codeNumber 0 without an access code
   */
  record Permission(
      @Nullable Rejection rejection, int channel, boolean presale, int codeNumber, int maxUses) {
    static final Permission PUBLIC = new Permission(null, Channels.PUBLIC, false, 0, 0);

    private Permission(Rejection rejection) {
      this(rejection, Channels.PUBLIC, false, 0, 0);
    }

    boolean includesSeats(SeatMap seats, int[] requested) {
      Channels channels = seats.findChannels();
      for (int index = 0; channels != null && index < requested.length; index++) {
        if (channels.getChannelOfSeat(requested[index]) != channel) {
          return false;
        }
      }
      return true;
    }

    SeatSearch getSearch(SeatMap seats) {
      return channel == Channels.PUBLIC
          ? seats
          : Objects.requireNonNull(seats.findChannels()).getSearch(seats, channel);
    }
  }

  /** In a range of seats, the letter of a seat outside the requested channel. */
  private static final byte OTHER_CHANNEL = '-';

  private ChannelRules() {}

  static Permission resolveAccess(SeatMap seats, SeatAccess access) {
    if (access.isPublic()) {
      return Permission.PUBLIC;
    }
    Channels channels = getChannelsForReading(seats);
    int named = channels.findNumber(access.channel());
    if (!access.channel().isEmpty() && named == Channels.NOT_FOUND) {
      return new Permission(Rejection.CHANNEL_NOT_FOUND);
    }
    if (access.code().isEmpty()) {
      ChannelSettings settings = channels.getSettings(named);
      return settings.codeRequired()
          ? new Permission(Rejection.CODE_REQUIRED)
          : new Permission(null, named, settings.presale(), 0, 0);
    }
    Code code = channels.getCodes().findCode(access.code());
    if (code == null) {
      return new Permission(Rejection.CODE_NOT_FOUND);
    }
    if (named != Channels.NOT_FOUND && named != code.channel()) {
      return new Permission(Rejection.WRONG_CHANNEL);
    }
    boolean presale = channels.getSettings(code.channel()).presale();
    return new Permission(null, code.channel(), presale, code.number(), code.maxUses());
  }

  static int countUses(Event event, int codeNumber) {
    return event.getTable(ReservationKind.HOLD).getCodeUses(codeNumber)
        + event.getTable(ReservationKind.ORDER).getCodeUses(codeNumber);
  }

  static Result setChannel(SeatMap seats, SetChannel command, boolean mayGrow) {
    Channels channels = getChannelsForReading(seats);
    SeatSet moved = command.seats();
    if (moved != null && moved.overlapsRange(seats.getSeatCount(), Long.MAX_VALUE)) {
      return new Rejected(Rejection.SEAT_NOT_FOUND);
    }
    int source = channels.findNumber(command.fromChannel());
    if (!command.fromChannel().isEmpty() && source == Channels.NOT_FOUND) {
      return new Rejected(Rejection.CHANNEL_NOT_FOUND);
    }
    int existing = channels.findNumber(command.name());
    if (existing == Channels.NOT_FOUND && channels.getCount() == Limits.MAX_CHANNELS) {
      return new Rejected(Rejection.CAPACITY_EXCEEDED);
    }
    if (existing == Channels.NOT_FOUND && !mayGrow) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    if (existing == Channels.PUBLIC && channels.getCount() == 0) {
      return new Result.ChannelChanged(0);
    }
    channels = seats.getOrCreateChannels();
    ChannelSettings previous = channels.getSettings(Math.max(existing, Channels.PUBLIC));
    int number =
        channels.putSettings(
            new ChannelSettings(
                command.name(),
                Objects.requireNonNullElse(command.presale(), previous.presale()),
                Objects.requireNonNullElse(command.codeRequired(), previous.codeRequired())));
    if (moved != null) {
      return new Result.ChannelChanged(channels.moveSeats(seats, moved, number));
    }
    return new Result.ChannelChanged(
        source == Channels.NOT_FOUND ? 0 : channels.moveChannel(seats, source, number));
  }

  static Result setAccessCodes(SeatMap seats, SetAccessCodes command, boolean mayGrow) {
    Channels channels = getChannelsForReading(seats);
    int channel = channels.findNumber(command.channel());
    if (channel == Channels.NOT_FOUND) {
      return new Rejected(Rejection.CHANNEL_NOT_FOUND);
    }
    AccessCodes codes = channels.getCodes();
    int createdCount =
        (int) command.codes().stream().filter(text -> codes.findCode(text) == null).count();
    if (codes.getCount() + createdCount > Limits.MAX_EVENT_ACCESS_CODES) {
      return new Rejected(Rejection.CAPACITY_EXCEEDED);
    }
    if (createdCount > 0 && !mayGrow) {
      return new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED);
    }
    command.codes().forEach(text -> codes.putCode(text, channel, command.maxUses()));
    return new Result.AccessCodesSet(createdCount);
  }

  static Result listChannels(SeatMap seats) {
    return new Result.ChannelList(getChannelsForReading(seats).summarizeChannels(seats));
  }

  static Result listAccessCodes(Event event, ListAccessCodes query) {
    Channels channels = getChannelsForReading(event.getSeats());
    AccessCodes codes = channels.getCodes();
    long afterNumber = Math.min(query.afterNumber(), codes.getCount());
    long lastNumber = Math.min(afterNumber + query.limit(), codes.getCount());
    boolean hasMore = lastNumber < codes.getCount();
    if (!query.code().isEmpty()) {
      Code code = codes.findCode(query.code());
      lastNumber = code == null ? 0 : code.number();
      afterNumber = Math.max(afterNumber, lastNumber - 1);
      hasMore = false;
    }
    List<AccessCodeSummary> page = new ArrayList<>();
    for (int number = (int) afterNumber + 1; number <= lastNumber; number++) {
      Code code = codes.getCode(number);
      String channel = channels.getSettings(code.channel()).name();
      page.add(
          new AccessCodeSummary(code.text(), channel, code.maxUses(), countUses(event, number)));
    }
    return new AccessCodePage(page, hasMore ? (int) lastNumber : 0);
  }

  /** Returns {@code range} with a dash for each seat outside {@code channel}. */
  static Result maskRange(SeatMap seats, Result.SeatRange range, String channel) {
    Channels channels = getChannelsForReading(seats);
    int number = channels.findNumber(channel);
    if (number == Channels.NOT_FOUND) {
      return new Rejected(Rejection.CHANNEL_NOT_FOUND);
    }
    int end = range.from() + range.states().length;
    for (int word = range.from() / Long.SIZE; word * Long.SIZE < end; word++) {
      long others =
          ~channels.getMemberBits(word, number) & SeatMap.getRangeBits(word, range.from(), end);
      for (; others != 0; others &= others - 1) {
        int seat = word * Long.SIZE + Long.numberOfTrailingZeros(others);
        range.states()[seat - range.from()] = OTHER_CHANNEL;
      }
    }
    return range;
  }

  /** Returns the name of the channel of {@code seat}, or an empty string for a public seat. */
  static String findChannelName(SeatMap seats, int seat) {
    Channels channels = seats.findChannels();
    if (channels == null) {
      return "";
    }
    int number = channels.getChannelOfSeat(seat);
    return number == Channels.PUBLIC ? "" : channels.getSettings(number).name();
  }

  /** For an event without channels, returns an object that the event does not keep. */
  private static Channels getChannelsForReading(SeatMap seats) {
    return Objects.requireNonNullElseGet(seats.findChannels(), Channels::new);
  }
}
