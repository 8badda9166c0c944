package io.sunlog.inventory;

import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The inventory's size limits, and the checks that name the offending field and value. */
public final class Limits {
  public static final int MAX_EVENTS = 2_000_000;
  public static final long MAX_TOTAL_SEATS = 10_000_000_000L;

  // The same limits before inventory version 3.
  static final int VERSION_2_MAX_EVENTS = 100_000;
  static final long VERSION_2_MAX_TOTAL_SEATS = 500_000_000;

  public static final int MAX_EVENT_SEATS = 10_000_000;
  public static final int MAX_EVENT_ID_LENGTH = 128;
  public static final int MAX_SECTIONS = 4096;
  public static final int MAX_SECTION_NAME_BYTES = 64;
  public static final int MAX_SEATS_PER_BUYER = 10_000;
  public static final int MAX_SEATS_PER_WRITE = 1000;
  public static final int MAX_TRANSACTION_WRITES = 100;

  /** For the seats that a transaction requests, and for those that it frees. */
  public static final int MAX_TRANSACTION_SEATS = 10_000;

  public static final int MAX_GROUPS = 100_000;
  public static final int MAX_GROUP_EVENTS = 200;

  /** Each write of a transaction can read this many of its buyer's holds and orders. */
  public static final int MAX_GROUP_SEATS_PER_BUYER = 1000;

  public static final int MAX_PAGE_EVENTS = 100;
  public static final int MAX_TEXT_BYTES = 256;
  public static final int MAX_TTL_SECONDS = 86_400;
  public static final int MAX_RECORD_BYTES = 65_536;
  public static final int MAX_STREAMS = 1_000_000;
  public static final int MAX_RANGE_SEATS = 100_000;
  public static final int MAX_PAGE_ITEMS = 1000;
  public static final int MAX_PAGE_SEATS = 100_000;
  public static final int REMEMBERED_EXPIRIES = 8192;
  public static final int MAX_CATEGORIES = 60;
  public static final int MAX_CATEGORY_NAME_BYTES = 32;
  public static final int MAX_LABEL_BYTES = 16;
  public static final int MAX_ROW_SEATS = 1000;
  public static final int MAX_FIRST_NUMBER = 1_000_000;
  public static final int MAX_NUMBER_STEP = 1000;
  public static final int MAX_CHANNELS = 63;
  public static final int MAX_ACCESS_CODE_BYTES = 64;
  public static final int MAX_REQUEST_ACCESS_CODES = 1000;
  public static final int MAX_EVENT_ACCESS_CODES = 1_000_000;

  /** Only the seats below this number can be in a channel, which bounds one command's work. */
  public static final int MAX_CHANNEL_SEATS = 1_000_000;

  /** With the longest names, this many items and 4,096 sections fit in a command of 2 MiB. */
  public static final int MAX_REQUEST_MAP_ITEMS = 25_000;

  public static final int MAX_EVENT_MAP_ITEMS = 100_000;

  /** The orders of a buyer that a repeated purchase examines. */
  public static final int MAX_SEARCHED_ORDERS = 1000;

  private static final int MAX_QUOTED_LENGTH = 80;

  /** Whether an event id may contain each ASCII character. */
  private static final boolean[] EVENT_ID_CHARACTERS = new boolean[128];

  static {
    for (char c = 0; c < EVENT_ID_CHARACTERS.length; c++) {
      EVENT_ID_CHARACTERS[c] = Character.isLetterOrDigit(c) || "._:-".indexOf(c) >= 0;
    }
  }

  private Limits() {}

  /** Throws {@link IllegalArgumentException} unless {@code minimum <= value <= maximum}. */
  public static void checkRange(String field, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          field + " must be between " + minimum + " and " + maximum + ", but is " + value);
    }
  }

  /** Throws {@link IllegalArgumentException} unless {@code value} is a valid event id. */
  public static void checkEventId(String field, String value) {
    boolean valid =
        !value.isEmpty()
            && value.length() <= MAX_EVENT_ID_LENGTH
            && Character.isLetterOrDigit(value.charAt(0));
    for (int i = 0; valid && i < value.length(); i++) {
      char c = value.charAt(i);
      valid = c < EVENT_ID_CHARACTERS.length && EVENT_ID_CHARACTERS[c];
    }
    if (!valid) {
      throw new IllegalArgumentException(
          field
              + " must be 1 to "
              + MAX_EVENT_ID_LENGTH
              + " characters of A-Z a-z 0-9 . _ : - and start with a letter or digit, but is "
              + quoteText(value));
    }
  }

  /** Returns {@code value} in quotes for a message, truncated and without control characters. */
  public static String quoteText(String value) {
    StringBuilder quoted = new StringBuilder("\"");
    value
        .codePoints()
        .limit(MAX_QUOTED_LENGTH)
        .forEach(c -> quoted.appendCodePoint(Character.isISOControl(c) ? '?' : c));
    boolean truncated = value.codePointCount(0, value.length()) > MAX_QUOTED_LENGTH;
    return quoted.append(truncated ? "...\"" : "\"").toString();
  }

  /** Returns {@code invalid} with a prefix that names the {@code kind} of item and its name. */
  public static IllegalArgumentException addContext(
      String kind, String name, IllegalArgumentException invalid) {
    return new IllegalArgumentException(
        kind + " " + quoteText(name) + ": " + invalid.getMessage(), invalid);
  }

  static void checkGroup(String groupId) {
    if (!groupId.isEmpty()) {
      checkEventId("group", groupId);
    }
  }

  static void checkCategory(String category) {
    checkText("category", category, 0, MAX_CATEGORY_NAME_BYTES);
  }

  static void checkRequestMapItems(long itemCount) {
    checkRange(
        "the number of rows, aisles_after, category_ranges and labels",
        itemCount,
        0,
        MAX_REQUEST_MAP_ITEMS);
  }

  static <T> void checkDistinctNames(String field, List<T> items, Function<T, String> getName) {
    String name = findRepeatedName(items, getName);
    if (name != null) {
      throw new IllegalArgumentException(field + " has the name " + quoteText(name) + " twice");
    }
  }

  static <T> @Nullable String findRepeatedName(List<T> items, Function<T, String> getName) {
    Set<String> names = HashSet.newHashSet(items.size());
    for (T item : items) {
      if (!names.add(getName.apply(item))) {
        return getName.apply(item);
      }
    }
    return null;
  }

  /** Checks that {@code seats}, which may be empty, are distinct seat numbers for one write. */
  static void checkSeats(String field, int[] seats) {
    if (seats.length > MAX_SEATS_PER_WRITE) {
      checkRange("the number of " + field, seats.length, 1, MAX_SEATS_PER_WRITE);
    }
    int previous = -1;
    for (int seat : SeatSelection.Named.sortSeats(seats)) {
      checkRange(field, seat, 0, Integer.MAX_VALUE);
      if (seat == previous) {
        throw new IllegalArgumentException(field + " names seat " + seat + " twice");
      }
      previous = seat;
    }
  }

  static void checkEventId(String eventId) {
    checkEventId("event_id", eventId);
  }

  /** Throws {@link IllegalArgumentException} unless {@code buyer} has a valid length. */
  public static void checkBuyer(String buyer) {
    checkText("buyer", buyer, 1, MAX_TEXT_BYTES);
  }

  static void checkText(String field, String value, int minimumBytes, int maximumBytes) {
    // A UTF-16 code unit takes 1 to 3 bytes, so most values need no encoding.
    if (value.length() >= minimumBytes && value.length() * 3L <= maximumBytes) {
      return;
    }
    int byteCount = value.getBytes(StandardCharsets.UTF_8).length;
    if (byteCount < minimumBytes || byteCount > maximumBytes) {
      throw new IllegalArgumentException(
          field
              + " must be "
              + minimumBytes
              + " to "
              + maximumBytes
              + " bytes of UTF-8, but "
              + quoteText(value)
              + " has "
              + byteCount);
    }
  }
}
