package io.sunlog.server.translation;

import io.sunlog.api.ProtoOutput;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.ReservationId;

/**
 * The text form of hold and order ids: {@code h} or {@code o}, then the decimal log index. A later
 * write of a transaction adds a hyphen and its ordinal.
 */
enum ReservationIds {
  HOLD("h", "hold_id"),
  ORDER("o", "order_id"),
  /** Only as the page token of a seat map, with a section index. */
  SECTION("s", "page_token"),
  /** Only as the page token of access codes, with a code's number. */
  ACCESS_CODE("c", "page_token");

  /** No log entry has this index. */
  private static final long ABSENT_ID = 0;

  private static final int MAX_DIGITS = 18;

  private final String prefix;
  private final String field;

  ReservationIds(String prefix, String field) {
    this.prefix = prefix;
    this.field = field;
  }

  String formatId(long id) {
    int ordinal = ReservationId.getOrdinal(id);
    return ordinal == 0 ? prefix + id : prefix + ReservationId.getIndex(id) + "-" + ordinal;
  }

  /** Writes {@link #formatId} of the positive {@code id}. */
  void writeId(ProtoOutput output, int fieldNumber, long id) {
    if (ReservationId.getOrdinal(id) == 0) {
      output.writePrefixedId(fieldNumber, prefix.charAt(0), id);
    } else {
      output.writeText(fieldNumber, formatId(id));
    }
  }

  /** Parses an id. Ids are opaque to users, so any other text names one that does not exist. */
  long parseId(String text) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(field + " is required");
    }
    if (!text.startsWith(prefix)) {
      return ABSENT_ID;
    }
    int hyphenOffset = this == SECTION ? -1 : text.indexOf('-');
    long index = parsePositive(text, 1, hyphenOffset < 0 ? text.length() : hyphenOffset);
    if (this != SECTION && index > ReservationId.MAX_INDEX) {
      return ABSENT_ID;
    }
    if (hyphenOffset < 0) {
      return index;
    }
    long ordinal = parsePositive(text, hyphenOffset + 1, text.length());
    return index == 0 || ordinal == 0 || ordinal >= Limits.MAX_TRANSACTION_WRITES
        ? ABSENT_ID
        : ReservationId.createId(index, (int) ordinal);
  }

  /** Returns 0 unless the characters are a decimal number without a leading zero. */
  private static long parsePositive(String text, int fromOffset, int toOffset) {
    if (text.startsWith("0", fromOffset) || toOffset - fromOffset > MAX_DIGITS) {
      return 0;
    }
    long number = 0;
    for (int i = fromOffset; i < toOffset; i++) {
      int digit = text.charAt(i) - '0';
      if (digit < 0 || digit > 9) {
        return 0;
      }
      number = 10 * number + digit;
    }
    return number;
  }

  long parsePageToken(String token) {
    if (token.isEmpty()) {
      return 0;
    }
    long id = parseId(token);
    if (id == ABSENT_ID) {
      throw new IllegalArgumentException(
          "page_token " + Limits.quoteText(token) + " is not a next_page_token of this list");
    }
    return id;
  }
}
