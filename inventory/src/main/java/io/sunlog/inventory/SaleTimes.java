package io.sunlog.inventory;

/**
 * An event's pending opening and closing, in milliseconds since 1970 UTC or {@link #NO_TIME}.
 *
 * @param region the buyers' region, or empty
 * @param group the group whose limit applies to each buyer, or empty
 */
public record SaleTimes(long opensAtMillis, long closesAtMillis, String region, String group) {
  public static final long NO_TIME = 0;

  /** The end of the year 9999. */
  public static final long MAX_TIME_MILLIS = 253_402_300_799_999L;

  public static final SaleTimes NONE = new SaleTimes(NO_TIME, NO_TIME, "", "");

  public SaleTimes {
    Limits.checkRange("opens_at", opensAtMillis, NO_TIME, MAX_TIME_MILLIS);
    Limits.checkRange("closes_at", closesAtMillis, NO_TIME, MAX_TIME_MILLIS);
    Limits.checkText("region", region, 0, Limits.MAX_TEXT_BYTES);
    Limits.checkGroup(group);
    if (!areOrdered(opensAtMillis, closesAtMillis)) {
      throw new IllegalArgumentException(
          "closes_at must be after opens_at, but is "
              + (opensAtMillis - closesAtMillis)
              + " ms before it");
    }
  }

  public SaleTimes(long opensAtMillis, long closesAtMillis, String region) {
    this(opensAtMillis, closesAtMillis, region, "");
  }

  static boolean areOrdered(long opensAtMillis, long closesAtMillis) {
    return closesAtMillis == NO_TIME || opensAtMillis < closesAtMillis;
  }

  boolean hasOpening() {
    return opensAtMillis != NO_TIME;
  }

  /** Returns the time of the next opening or closing, or {@link #NO_TIME}. */
  long getNextMillis() {
    return hasOpening() ? opensAtMillis : closesAtMillis;
  }

  /** Returns whether these have a pending time or a group, where {@code previous} has none. */
  boolean addsIndexEntryTo(SaleTimes previous) {
    return (getNextMillis() != NO_TIME && previous.getNextMillis() == NO_TIME)
        || (!group.isEmpty() && previous.group.isEmpty());
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeNumber(opensAtMillis)
        .writeNumber(closesAtMillis)
        .writeText(region)
        .writeText(group);
  }

  static SaleTimes readFrom(ByteReader reader) {
    SaleTimes times =
        new SaleTimes(
            reader.readNumber(), reader.readNumber(), reader.readText(), reader.readText());
    return times.equals(NONE) ? NONE : times;
  }
}
