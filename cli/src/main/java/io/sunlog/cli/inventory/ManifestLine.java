package io.sunlog.cli.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One data line of a seat manifest. Every error names the file, the line, the column and the value.
 *
 * @param cells in NFC, with white space trimmed and collapsed
 * @param ambiguity why the text of the line has a second reading
 */
record ManifestLine(
    Path file, int lineNumber, Map<Column, String> cells, Optional<String> ambiguity) {
  /** A spreadsheet's number format can append decimal zeros. Three could be a thousands group. */
  private static final Pattern INTEGER = Pattern.compile("([0-9]{1,8})(?:[.,]00?)?");

  private static final Pattern DITTO_MARK = Pattern.compile("(?i)-? ?[\"'“”„’″〃]+ ?-?|ditto");

  enum Column {
    SECTION("section", "section name"),
    ROW("row", "row name"),
    SEAT("seat", "seat number", "seat no", "seat label"),
    FIRST_SEAT("first seat", "start seat", "seat from"),
    LAST_SEAT("last seat", "end seat", "seat to"),
    STEP("step", "increment", "seat increment"),
    SEATS("seats", "seat count", "capacity"),
    CATEGORY("category", "tier", "price tier", "price level"),
    RESTRICTED("restricted"),
    AISLE_AFTER("aisle after"),
    NOT_A_SUM("not a sum");

    private static final Pattern PUNCTUATION = Pattern.compile("[^\\p{L}\\p{N}]");
    private static final Map<String, Column> COLUMNS_BY_HEADING = new HashMap<>();

    static {
      for (Column column : values()) {
        column.headings.forEach(text -> COLUMNS_BY_HEADING.put(normalizeHeading(text), column));
      }
    }

    @SuppressWarnings("ImmutableEnumChecker") // The list is unmodifiable.
    private final List<String> headings;

    Column(String... headings) {
      this.headings = List.of(headings);
    }

    /** Ignores case, spaces and punctuation. */
    static Optional<Column> findByHeading(String heading) {
      return Optional.ofNullable(COLUMNS_BY_HEADING.get(normalizeHeading(heading)));
    }

    String getHeading() {
      return headings.getFirst();
    }

    private static String normalizeHeading(String heading) {
      return PUNCTUATION.matcher(heading.toLowerCase(Locale.ROOT)).replaceAll("");
    }
  }

  String getText(Column column) {
    return cells.getOrDefault(column, "");
  }

  boolean hasValue(Column column) {
    return !getText(column).isEmpty();
  }

  boolean hasOnlyCountOfRow() {
    return hasValue(Column.ROW) && !hasValue(Column.SEAT) && !hasValue(Column.FIRST_SEAT);
  }

  String getName(Column column, int maxBytes) throws IOException {
    String name = getText(column);
    if (name.getBytes(UTF_8).length > maxBytes) {
      throw createError(column, "is longer than " + maxBytes + " bytes");
    }
    if (name.chars().anyMatch(Character::isISOControl)) {
      throw createError(column, "has a control character");
    }
    if (DITTO_MARK.matcher(name).matches()) {
      throw createError(column, "is a ditto mark; repeat the value");
    }
    return name;
  }

  /** Returns the cell's value if it is a whole number, and otherwise 0. */
  int findInteger(Column column) {
    Matcher matcher = INTEGER.matcher(Normalizer.normalize(getText(column), Normalizer.Form.NFKC));
    return matcher.matches() ? Integer.parseInt(matcher.group(1)) : 0;
  }

  int getInteger(Column column, int maximum) throws IOException {
    int value = findInteger(column);
    if (value < 1 || value > maximum) {
      throw createError(
          column, "must be a whole number from 1 to " + maximum + ", without separators");
    }
    return value;
  }

  boolean getFlag(Column column) throws IOException {
    return switch (getText(column).toLowerCase(Locale.ROOT)) {
      case "yes", "y", "true", "x", "1" -> true;
      case "no", "n", "false", "", "0" -> false;
      default -> throw createError(column, "must be yes, no or empty");
    };
  }

  IOException createError(Column column, String problem) {
    return createError(describeCell(column) + " " + problem);
  }

  IOException createError(String problem) {
    return new IOException("%s, line %d: %s".formatted(file, lineNumber, problem));
  }

  String describeCell(Column column) {
    return "%s '%s'".formatted(column.getHeading(), getText(column));
  }
}
