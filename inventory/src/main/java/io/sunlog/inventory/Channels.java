package io.sunlog.inventory;

import io.sunlog.inventory.Result.ChannelSummary;
import io.sunlog.statemachine.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An event's channels, their access codes, and the channel of each seat. A seat's channel does not
 * depend on its state, so a freed seat is in its channel again without any work.
 */
final class Channels {
  /** The number of the seats that are in no channel. The others count from 1. */
  static final int PUBLIC = 0;

  static final int NOT_FOUND = -1;

  /** The bits of a channel's number. */
  private static final int PLANE_COUNT = 6;

  /** The heap of a {@link ChannelSettings} with the longest name. */
  private static final int SETTINGS_BYTES = 256;

  private final List<ChannelSettings> settings = new ArrayList<>(List.of(ChannelSettings.PUBLIC));
  private final AccessCodes codes = new AccessCodes();

  /** By channel number, created on demand. The {@link SeatMap} searches the public seats. */
  private final @Nullable SeatSearch[] searches = new SeatSearch[1 << PLANE_COUNT];

  /** For each word of seats, each bit of their channel numbers. Later seats are public. */
  private long[] planes = {};

  /** The captured part, which shares {@link #planes}, or null after a change. */
  private @Nullable Snapshot part;

  AccessCodes getCodes() {
    return codes;
  }

  /** Returns the number of channels, without the public one. */
  int getCount() {
    return settings.size() - 1;
  }

  ChannelSettings getSettings(int number) {
    return settings.get(number);
  }

  long getModelledBytes(SeatLayout layout) {
    return MemoryModel.computeChannelBytes(layout, getCount()) + codes.getModelledBytes();
  }

  int findNumber(String name) {
    for (int number = 0; number < settings.size(); number++) {
      if (settings.get(number).name().equals(name)) {
        return number;
      }
    }
    return NOT_FOUND;
  }

  /** Adds or replaces the channel of that name, and returns its number. */
  int putSettings(ChannelSettings changed) {
    prepareChange();
    int number = findNumber(changed.name());
    if (number == NOT_FOUND) {
      settings.add(changed);
      return getCount();
    }
    settings.set(number, changed);
    return number;
  }

  int getChannelOfSeat(int seat) {
    int offset = seat / Long.SIZE * PLANE_COUNT;
    int number = 0;
    for (int plane = 0; plane < PLANE_COUNT && offset < planes.length; plane++) {
      number |= (int) ((planes[offset + plane] >>> seat) & 1) << plane;
    }
    return number;
  }

  /** Returns the bits of the seats of {@code word} that are not public. */
  long getAssignedBits(int word) {
    return ~getMemberBits(word, PUBLIC);
  }

  /** Returns the bits of the seats of {@code word} that are in the channel {@code number}. */
  long getMemberBits(int word, int number) {
    int offset = word * PLANE_COUNT;
    if (offset >= planes.length) {
      return number == PUBLIC ? -1L : 0;
    }
    long differentBits = 0;
    for (int plane = 0; plane < PLANE_COUNT; plane++) {
      differentBits |= planes[offset + plane] ^ -(long) ((number >>> plane) & 1);
    }
    return ~differentBits;
  }

  /** Moves {@code moved} to the channel {@code number}, and returns how many were not in it. */
  int moveSeats(SeatMap seats, SeatSet moved, int number) {
    prepareChange();
    int wordCount =
        Math.ceilDiv(Math.min(seats.getSeatCount(), Limits.MAX_CHANNEL_SEATS), Long.SIZE);
    if (planes.length < wordCount * PLANE_COUNT) {
      planes = Arrays.copyOf(planes, wordCount * PLANE_COUNT);
    }
    int changedCount = 0;
    for (int start : moved.getIntervalStarts()) {
      int end = start + moved.getIntervalLength();
      changedCount +=
          moveWords(
              start / Long.SIZE,
              Math.ceilDiv(end, Long.SIZE),
              number,
              word -> SeatMap.getRangeBits(word, start, end));
    }
    invalidateSearches(seats);
    return changedCount;
  }

  /** Moves all seats of the channel {@code source}, which is not the public one. */
  int moveChannel(SeatMap seats, int source, int number) {
    prepareChange();
    int changedCount =
        moveWords(0, planes.length / PLANE_COUNT, number, word -> getMemberBits(word, source));
    invalidateSearches(seats);
    return changedCount;
  }

  SeatSearch getSearch(SeatMap seats, int number) {
    SeatSearch search = number == PUBLIC ? seats : searches[number];
    if (search == null) {
      search =
          new SeatSearch(seats.getLayout()) {
            @Override
            long getUnavailableBits(int word) {
              return seats.getTakenBits(word) | ~getMemberBits(word, number);
            }
          };
      searches[number] = search;
    }
    return search;
  }

  /** Notes that {@code seat} of {@code block} was taken or {@code freed}. */
  void invalidateSeat(int seat, int block, boolean freed) {
    SeatSearch search = searches[getChannelOfSeat(seat)];
    if (search != null) {
      search.invalidateBlock(block, freed);
    }
  }

  /** Notes that any seats of {@code block} were blocked or unblocked. */
  void invalidateBlock(int block) {
    for (int number = 1; number < settings.size(); number++) {
      SeatSearch search = searches[number];
      if (search != null) {
        search.invalidateBlock(block, true);
      }
    }
  }

  void dropSearches() {
    Arrays.fill(searches, null);
  }

  /** Counts the seats of each channel by their state, the public ones first. */
  List<ChannelSummary> summarizeChannels(SeatMap seats) {
    int[][] counts = new int[settings.size()][4];
    for (int word = 0; word * PLANE_COUNT < planes.length; word++) {
      countMembers(seats, word, getAssignedBits(word), 0, PUBLIC, counts);
    }
    counts[PUBLIC] = seats.listTotals();
    for (int number = 1; number < counts.length; number++) {
      for (int field = 0; field < counts[PUBLIC].length; field++) {
        counts[PUBLIC][field] -= counts[number][field];
      }
    }
    List<ChannelSummary> summaries = new ArrayList<>();
    for (int[] count : counts) {
      summaries.add(
          new ChannelSummary(
              settings.get(summaries.size()), count[0], count[1], count[2], count[3]));
    }
    return summaries;
  }

  /** Adds this object's parts to {@code parts}. An unchanged part is the same object as before. */
  void captureParts(List<Snapshot> parts) {
    if (part == null) {
      List<ChannelSettings> capturedSettings = List.copyOf(settings.subList(1, settings.size()));
      long[] capturedPlanes = planes;
      part =
          SizedPart.createPart(
              (long) Long.BYTES * planes.length + (long) SETTINGS_BYTES * getCount(),
              output -> {
                ByteWriter writer = new ByteWriter();
                writer.writeList(capturedSettings, item -> item.writeTo(writer));
                SnapshotPart.CHANNELS.writePart(
                    output, writer.writeIds(capturedPlanes).toByteArray());
              });
    }
    parts.add(part);
    codes.capturePages(parts);
  }

  void restoreChannels(byte[] body) {
    ByteReader reader = new ByteReader().moveTo(body, 0);
    settings.addAll(reader.readList(() -> ChannelSettings.readFrom(reader)));
    Limits.checkRange("the number of channels", getCount(), 1, Limits.MAX_CHANNELS);
    planes = reader.finishMessage(reader.readIds());
    Limits.checkRange("the length of an incomplete word", planes.length % PLANE_COUNT, 0, 0);
  }

  /**
   * Adds {@code members} of {@code word} to their channels' {@code counts}. The bits of their
   * channel numbers below {@code plane} are {@code number}. Each call splits them by one more bit.
   */
  private void countMembers(
      SeatMap seats, int word, long members, int plane, int number, int[][] counts) {
    long rest = members;
    for (int next = plane; next < PLANE_COUNT && rest != 0; next++) {
      long withBit = rest & planes[word * PLANE_COUNT + next];
      if (withBit != 0) {
        countMembers(seats, word, withBit, next + 1, number | 1 << next, counts);
        rest &= ~withBit;
      }
    }
    if (rest != 0) {
      long sold = seats.getSoldBits(word);
      long blocked = seats.getBlockedBits(word);
      int[] count = counts[number];
      count[0] += Long.bitCount(rest);
      count[1] += Long.bitCount(rest & seats.getTakenBits(word) & ~sold & ~blocked);
      count[2] += Long.bitCount(rest & sold);
      count[3] += Long.bitCount(rest & blocked);
    }
  }

  private void prepareChange() {
    if (part != null) {
      planes = planes.clone();
      part = null;
    }
  }

  private int moveWords(int firstWord, int endWord, int number, IntToLongFunction movedBits) {
    int changedCount = 0;
    for (int word = firstWord; word < endWord; word++) {
      long changed = movedBits.applyAsLong(word) & ~getMemberBits(word, number);
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        int offset = word * PLANE_COUNT + plane;
        planes[offset] = (planes[offset] & ~changed) | (changed & -(long) ((number >>> plane) & 1));
      }
      changedCount += Long.bitCount(changed);
    }
    return changedCount;
  }

  private void invalidateSearches(SeatMap seats) {
    dropSearches();
    for (int block = 0; block < seats.getLayout().getBlockCount(); block++) {
      seats.invalidateBlock(block, true);
    }
  }
}
