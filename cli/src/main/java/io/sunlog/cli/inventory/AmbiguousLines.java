package io.sunlog.cli.inventory;

import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Refuses a seat manifest with a line that has two readings, such as seats or their sum. The
 * readings differ in the number of seats, so the caller's total decides between them.
 */
final class AmbiguousLines {
  /** A word for a sum ends at a non-letter, which excludes a name such as TotalEnergies. */
  private static final Pattern SUM_WORD =
      Pattern.compile(
          "(?iu)(total(s|e|es|t)?|totaal|summe|(?<!\\p{L})(sum|suma|summa|somme))(?!\\p{L})"
              + "|gesamt|ergebnis|[合小総總总集] ?[計计]|(?<!\\p{L})[計计](?!\\p{L})|汇总|합계|소계|요약");

  /** Such a name is not a caption in any language: A, AAA, VII, 12, B2, Row 7, Fila C. */
  private static final Pattern ROW_LABEL =
      Pattern.compile(
          "(?i)(\\p{L}+ )?([\\p{L}&&\\P{IsHan}]|([a-z])\\3+)\\p{IsHan}?|[a-z]{2}|[ivx]+"
              + "|\\P{Nd}*\\p{Nd}+\\p{L}?|row [a-z]{1,3}");

  /** Such a label is not a heading in any language: 12, B2, 12A, C. */
  private static final Pattern SEAT_LABEL =
      Pattern.compile("(\\p{L}{1,2}-?)?\\p{Nd}+(\\p{L}|[.,]00?)?|[A-Za-z]");

  private static final Pattern OPTIONAL_PLURAL = Pattern.compile("(?i)seat ?[(\\[/（]s[)\\]）]?\\W*");

  /** A longer cell of an ignored column is a note. */
  private static final int MAX_CAPTION_WORDS = 3;

  /** Blocks between aisles can have 2, 4 and 6 seats, but a longer sequence is a numbering. */
  private static final int MIN_NUMBERING_LENGTH = 4;

  /** The lines with equal values in these columns can have a sum line. */
  private static final List<List<Column>> GROUP_COLUMNS =
      List.of(
          List.of(),
          List.of(Column.SECTION),
          List.of(Column.CATEGORY),
          List.of(Column.SECTION, Column.ROW),
          List.of(Column.SECTION, Column.CATEGORY));

  private record Group(int firstIndex, int lastIndex, int lineCount, long seatCount) {
    Group addGroup(Group later) {
      return new Group(
          firstIndex, later.lastIndex, lineCount + later.lineCount, seatCount + later.seatCount);
    }
  }

  private final List<ManifestLine> lines;
  private final int[] seatCounts;
  private final Map<List<Object>, Group> groups = new HashMap<>();

  /** The seats before each line, and then all seats. */
  private final long[] prefixSums;

  /** The sections and the categories. */
  private final Map<Long, List<Map.Entry<List<Object>, Group>>> groupsBySeatCount;

  private final Set<String> sectionsWithSeatLabels = new HashSet<>();

  /** The row and the number of each seat that could be a spreadsheet's date. */
  private final Set<List<Object>> possibleDates = new HashSet<>();

  /** The indexes of the lines that give only a count, by their row. */
  private final Map<List<Object>, List<Integer>> countLinesByRow = new HashMap<>();

  /** {@code seatCounts} has the number of seats on each of {@code lines}. */
  AmbiguousLines(List<ManifestLine> lines, int[] seatCounts) {
    this.lines = lines;
    this.seatCounts = seatCounts.clone();
    prefixSums = new long[lines.size() + 1];
    for (int index = 0; index < lines.size(); index++) {
      ManifestLine line = lines.get(index);
      prefixSums[index + 1] = prefixSums[index] + seatCounts[index];
      for (List<Column> columns : GROUP_COLUMNS) {
        groups.merge(
            createGroupKey(line, columns),
            new Group(index, index, 1, seatCounts[index]),
            Group::addGroup);
      }
      if (!line.hasValue(Column.SEAT) || SEAT_LABEL.matcher(line.getText(Column.SEAT)).matches()) {
        sectionsWithSeatLabels.add(line.getText(Column.SECTION));
      }
      if (SeatRanges.isPossibleDate(line.findInteger(Column.SEAT))) {
        possibleDates.add(createSeatKey(line, 0));
      }
      if (line.hasOnlyCountOfRow()) {
        countLinesByRow.computeIfAbsent(createRowKey(line), _ -> new ArrayList<>()).add(index);
      }
    }
    groupsBySeatCount =
        groups.entrySet().stream()
            .filter(entry -> entry.getKey().size() == 2)
            .collect(Collectors.groupingBy(entry -> entry.getValue().seatCount()));
  }

  /**
   * Returns the problem of a line with a word for a sum in one of its {@code cells}. That also
   * finds a sum whose value is outdated.
   */
  static Optional<String> findSumWord(List<String> header, List<String> cells) {
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (SUM_WORD.matcher(cell).find()
          && (Column.findByHeading(header.get(index)).isPresent()
              || cell.split(" ", -1).length <= MAX_CAPTION_WORDS)) {
        return Optional.of(
            "%s '%s' could be a sum by its name".formatted(header.get(index), cell).strip());
      }
    }
    return Optional.empty();
  }

  /** Returns the problem of a count under a heading that is both singular and plural. */
  static Optional<String> findOptionalPlural(List<String> header, ManifestLine line) {
    if (!line.hasOnlyCountOfRow() || line.findInteger(Column.SEATS) == 1) {
      return Optional.empty();
    }
    return header.stream()
        .filter(heading -> OPTIONAL_PLURAL.matcher(heading).matches())
        .findFirst()
        .map(heading -> describeSeatNumber(heading, line));
  }

  private static String describeSeatNumber(String heading, ManifestLine line) {
    return "%s '%s' could be a seat's number, which needs the heading 'seat', or a count of seats"
        .formatted(heading, line.getText(Column.SEATS));
  }

  /** Throws unless the manifest has {@code totalSeats}, or without that no ambiguous line. */
  void checkLines(Optional<Long> totalSeats) throws IOException {
    long listedSeats = prefixSums[lines.size()];
    if (totalSeats.equals(Optional.of(listedSeats))) {
      return;
    }
    Optional<String> mismatch =
        totalSeats.map(
            total ->
                "the file lists %d seats, but --total-seats is %d".formatted(listedSeats, total));
    for (int index = 0; index < lines.size(); index++) {
      Optional<String> problem = findProblem(index);
      if (problem.isPresent()) {
        throw lines
            .get(index)
            .createError(
                problem.get()
                    + "; "
                    + mismatch.orElse(
                        "correct the file, or confirm it with the number of seats that it should"
                            + " have in --total-seats"));
      }
    }
    if (mismatch.isPresent()) {
      throw new IOException(lines.getFirst().file() + ": " + mismatch.get());
    }
  }

  private Optional<String> findProblem(int index) throws IOException {
    ManifestLine line = lines.get(index);
    if (line.ambiguity().isPresent()) {
      return line.ambiguity();
    }
    if (SeatRanges.isPossibleRange(line.getText(Column.SEAT)) || isIsolatedDate(line)) {
      return Optional.of(
          line.describeCell(Column.SEAT)
              + " could be a range of seats, or one that a spreadsheet has saved as a date; a range"
              + " needs the columns first seat and last seat");
    }
    if (!sectionsWithSeatLabels.contains(line.getText(Column.SECTION))) {
      return Optional.of(line.describeCell(Column.SEAT) + " could be a repeated header's heading");
    }
    if (!line.getFlag(Column.NOT_A_SUM) && isPossibleSum(index)) {
      return Optional.of(
          line.describeCell(line.hasValue(Column.ROW) ? Column.ROW : Column.SECTION)
              + " could be a sum of other lines by its number of seats");
    }
    List<Integer> countLines = countLinesByRow.getOrDefault(createRowKey(line), List.of());
    if (countLines.size() > 1 && countLines.getLast() == index && isNumbering(countLines)) {
      return Optional.of(describeSeatNumber(Column.SEATS.getHeading(), line));
    }
    return Optional.empty();
  }

  /**
   * Returns whether the counts on {@code rowLines} also read as the numbers of single seats: they
   * are distinct, and include those of neighbours that nothing else separates, or a long sequence.
   */
  private boolean isNumbering(List<Integer> rowLines) throws IOException {
    int[] values = rowLines.stream().mapToInt(index -> seatCounts[index]).sorted().toArray();
    int[] steps = IntStream.range(1, values.length).map(i -> values[i] - values[i - 1]).toArray();
    long neighbourCount = IntStream.of(steps).filter(step -> step <= 2).count();
    if (neighbourCount == 0 || IntStream.of(steps).anyMatch(step -> step == 0)) {
      return false;
    }
    for (int position = 1; position < rowLines.size(); position++) {
      ManifestLine previous = lines.get(rowLines.get(position - 1));
      String category = lines.get(rowLines.get(position)).getText(Column.CATEGORY);
      if (!previous.getFlag(Column.AISLE_AFTER)
          && previous.getText(Column.CATEGORY).equals(category)) {
        return true;
      }
    }
    return neighbourCount + 1 >= MIN_NUMBERING_LENGTH;
  }

  /** The ranges of one row do not overlap, so their dates are not those of neighbouring days. */
  private boolean isIsolatedDate(ManifestLine line) {
    return possibleDates.contains(createSeatKey(line, 0))
        && IntStream.of(-2, -1, 1, 2)
            .noneMatch(step -> possibleDates.contains(createSeatKey(line, step)));
  }

  private static List<Object> createSeatKey(ManifestLine line, int step) {
    return List.of(createRowKey(line), line.findInteger(Column.SEAT) + step);
  }

  private boolean isPossibleSum(int index) {
    ManifestLine line = lines.get(index);
    boolean hasRowLabel = ROW_LABEL.matcher(line.getText(Column.ROW)).matches();
    long value = seatCounts[index];
    if (line.hasValue(Column.SEAT)) {
      // A count of the seat column's cells reads as a row of one seat.
      if (hasRowLabel || getGroup(createRowKey(line)).lineCount() > 1) {
        return false;
      }
      value = line.findInteger(Column.SEAT);
    } else if (line.hasValue(Column.FIRST_SEAT)) {
      return false;
    }
    // Rows of equal length are no evidence, but a caption can repeat the value of one line.
    return hasRowLabel
        ? isSumOfOwnGroup(index, value, true) || isFirstLineOfSummary(index)
        : isSumOfOwnGroup(index, value, false)
            || countOtherGroups(line, value, 1) > 0
            || isSumOfAdjacentLines(index, value);
  }

  /** A line with a row label must precede or follow several lines, unlike a row's middle block. */
  private boolean isSumOfOwnGroup(int index, long value, boolean hasRowLabel) {
    return GROUP_COLUMNS.stream()
        .map(columns -> getGroup(createGroupKey(lines.get(index), columns)))
        .filter(group -> group.lineCount() > (hasRowLabel ? 2 : 1))
        .filter(group -> !hasRowLabel || index == group.firstIndex() || index == group.lastIndex())
        .anyMatch(group -> group.seatCount() - seatCounts[index] == value);
  }

  /** A summary is a section in which each line equals another section or category. */
  private boolean isFirstLineOfSummary(int index) {
    ManifestLine line = lines.get(index);
    Group section = getGroup(createGroupKey(line, List.of(Column.SECTION)));
    if (index != section.firstIndex()) {
      return false;
    }
    Map<Long, Integer> lineCountsByValue = new HashMap<>();
    for (int other = index; other <= section.lastIndex(); other++) {
      if (haveSameSection(index, other)) {
        long value = seatCounts[other];
        if (lineCountsByValue.merge(value, 1, Integer::sum) > countOtherGroups(line, value, 1)) {
          return false;
        }
      }
    }
    return lineCountsByValue.keySet().stream()
        .anyMatch(value -> countOtherGroups(line, value, 2) > 0);
  }

  private long countOtherGroups(ManifestLine line, long value, int minLineCount) {
    List<List<Object>> ownKeys =
        GROUP_COLUMNS.stream().map(columns -> createGroupKey(line, columns)).toList();
    return groupsBySeatCount.getOrDefault(value, List.of()).stream()
        .filter(
            entry ->
                entry.getValue().lineCount() >= minLineCount && !ownKeys.contains(entry.getKey()))
        .count();
  }

  private boolean isSumOfAdjacentLines(int index, long value) {
    return value > 0
        && (isSumBoundary(index, prefixSums[index] - value)
            || isSumBoundary(index, prefixSums[index + 1] + value));
  }

  /** A line without a row is a section, whose sum does not begin or end inside another one. */
  private boolean isSumBoundary(int index, long prefixSum) {
    int boundary = Arrays.binarySearch(prefixSums, prefixSum);
    return boundary >= 0
        && (lines.get(index).hasValue(Column.ROW)
            || boundary == 0
            || boundary == lines.size()
            || !haveSameSection(boundary - 1, boundary));
  }

  private boolean haveSameSection(int index, int otherIndex) {
    return lines
        .get(index)
        .getText(Column.SECTION)
        .equals(lines.get(otherIndex).getText(Column.SECTION));
  }

  private Group getGroup(List<Object> key) {
    return Objects.requireNonNull(groups.get(key));
  }

  private static List<Object> createRowKey(ManifestLine line) {
    return createGroupKey(line, List.of(Column.SECTION, Column.ROW));
  }

  /** Returns {@code columns}, followed by their values on {@code line}. */
  private static List<Object> createGroupKey(ManifestLine line, List<Column> columns) {
    List<Object> key = new ArrayList<>(List.of(columns));
    columns.forEach(column -> key.add(line.getText(column)));
    return key;
  }
}
