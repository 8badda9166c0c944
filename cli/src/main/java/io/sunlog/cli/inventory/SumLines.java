package io.sunlog.cli.inventory;

import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds a spreadsheet's sums among the lines of a seat manifest, whose seats would be sold twice.
 *
 * @param seatCounts the number of seats on each line
 */
record SumLines(List<ManifestLine> lines, int[] seatCounts) {
  private static final Pattern TOTAL = Pattern.compile("(?i)(.+ |sub-?)?(totals?|sum):?");

  /** A real section's name can have one of these words too, so its line's value decides. */
  private static final Pattern SUM_WORD =
      Pattern.compile(
          "(?iu)total(s|e|es)?\\b|totaal|\\b(sum|suma|summa|summe|somme)\\b|gesamt|[合小総]計|합계|소계");

  private static final String PROBLEM = "is a sum of other lines; remove this line";

  /** Rejects {@code line} if its names alone mark it as a sum. */
  static void checkNames(ManifestLine line) throws IOException {
    for (Column column : getOwnNames(line)) {
      if (TOTAL.matcher(line.getText(column)).matches()) {
        throw line.createError(column, PROBLEM);
      }
    }
  }

  /** Rejects a line with both the name and the value of a sum, and warns of one with either. */
  void checkValues(Consumer<String> warnings) throws IOException {
    long totalCount = Arrays.stream(seatCounts).asLongStream().sum();
    for (int index = 0; index < lines.size(); index++) {
      ManifestLine line = lines.get(index);
      for (Column column : getOwnNames(line)) {
        if (hasSumWord(line, column) && equalsAdjacentSum(index)) {
          throw line.createError(column, PROBLEM);
        }
      }
      boolean halfOfAllSeats = lines.size() > 2 && 2L * seatCounts[index] == totalCount;
      boolean namedAsSum = hasSumWord(line, Column.SECTION) && isApartFromItsSection(index);
      if (namedAsSum
          && (halfOfAllSeats
              || equalsAdjacentSum(index)
              || TOTAL.matcher(line.getText(Column.SECTION)).matches())) {
        throw line.createError(Column.SECTION, PROBLEM);
      }
      if (namedAsSum || (halfOfAllSeats && !line.hasValue(Column.ROW))) {
        warnings.accept(
            line.describeProblem(
                Column.SECTION,
                "is loaded with %d seats, but may be a sum of other lines"
                    .formatted(seatCounts[index])));
      }
    }
  }

  /** A line with a row shares its section and its category with other lines. */
  private static List<Column> getOwnNames(ManifestLine line) {
    return line.hasValue(Column.ROW)
        ? List.of(Column.ROW)
        : List.of(Column.SECTION, Column.CATEGORY);
  }

  private static boolean hasSumWord(ManifestLine line, Column column) {
    return SUM_WORD.matcher(line.getText(column)).find();
  }

  /** The lines of a real section adjoin each other, and repeated subtotals do not. */
  private boolean isApartFromItsSection(int index) {
    String section = lines.get(index).getText(Column.SECTION);
    return IntStream.of(index - 1, index + 1)
        .filter(other -> other >= 0 && other < lines.size())
        .noneMatch(other -> lines.get(other).getText(Column.SECTION).equals(section));
  }

  private boolean equalsAdjacentSum(int index) {
    return equalsSumFrom(index, -1) || equalsSumFrom(index, 1);
  }

  private boolean equalsSumFrom(int index, int direction) {
    long sum = 0;
    for (int next = index + direction;
        next >= 0 && next < seatCounts.length && sum < seatCounts[index];
        next += direction) {
      sum += seatCounts[next];
    }
    return sum == seatCounts[index];
  }
}
