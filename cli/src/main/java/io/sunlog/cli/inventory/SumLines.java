package io.sunlog.cli.inventory;

import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/**
 * Finds a spreadsheet's sums among the lines of a seat manifest, whose seats would be sold twice.
 *
 * @param seatCounts the number of seats on each line
 */
record SumLines(List<ManifestLine> lines, int[] seatCounts) {
  /** A word for a sum ends at a non-letter, which excludes a name such as TotalEnergies. */
  private static final Pattern SUM_WORD =
      Pattern.compile(
          "(?iu)(total(s|e|es|t)?|totaal|summe|(?<!\\p{L})(sum|suma|summa|somme))(?!\\p{L})"
              + "|gesamt|ergebnis|[合小総總总集] ?[計计]|(?<!\\p{L})[計计](?!\\p{L})|汇总|합계|소계|요약");

  /** These words mean a sum only beside the name, and with the seat count, of another section. */
  private static final Pattern ALL_WORD =
      Pattern.compile(
          "(?iu)\\P{L}*(all( rows| seats)?|overall|combined|alle|tous|todos|tutti|全体)\\P{L}*");

  /** A longer cell of an ignored column is a note. */
  private static final int MAX_CAPTION_WORDS = 3;

  private static final String ADVICE =
      "remove this line or, if it has seats of its own, put yes in a column '%s'"
          .formatted(Column.NOT_A_SUM.getHeading());

  /**
   * Rejects {@code line} if one of its {@code cells} has a word for a sum, unless it is marked as
   * not a sum. Neither its value nor its position can distinguish a sum from seats.
   */
  static void checkNames(ManifestLine line, List<String> header, List<String> cells)
      throws IOException {
    if (line.getFlag(Column.NOT_A_SUM)) {
      return;
    }
    for (int index = 0; index < cells.size(); index++) {
      String cell = cells.get(index);
      if (SUM_WORD.matcher(cell).find()
          && (Column.findByHeading(header.get(index)).isPresent()
              || cell.split(" ", -1).length <= MAX_CAPTION_WORDS)) {
        throw line.createError(
            "%s '%s' is a sum by its name; %s".formatted(header.get(index), cell, ADVICE).strip());
      }
    }
  }

  /** Rejects subtotals, and warns of a line without a row that has as many seats as all others. */
  void checkValues(Consumer<String> warnings) throws IOException {
    checkSubtotals(warnings);
    long totalCount = Arrays.stream(seatCounts).asLongStream().sum();
    for (int index = 0; index < lines.size(); index++) {
      ManifestLine line = lines.get(index);
      boolean halfOfAllSeats = lines.size() > 2 && 2L * seatCounts[index] == totalCount;
      if (halfOfAllSeats && !line.hasValue(Column.ROW) && !line.getFlag(Column.NOT_A_SUM)) {
        warnings.accept(
            line.describeProblem(
                Column.SECTION,
                "is loaded with %d seats, but may be a sum of other lines"
                    .formatted(seatCounts[index])));
      }
    }
  }

  /** In any language, a subtotal repeats the name and the seat count of the section above it. */
  private void checkSubtotals(Consumer<String> warnings) throws IOException {
    long sectionSeatCount = seatCounts[0];
    for (int index = 1; index < lines.size(); index++) {
      ManifestLine previous = lines.get(index - 1);
      ManifestLine line = lines.get(index);
      if (seatCounts[index] == sectionSeatCount
          && !line.hasValue(Column.ROW)
          && !line.getFlag(Column.NOT_A_SUM)) {
        checkSubtotalName(line, previous, warnings);
      }
      boolean sameSection = line.getText(Column.SECTION).equals(previous.getText(Column.SECTION));
      sectionSeatCount = (sameSection ? sectionSeatCount : 0) + seatCounts[index];
    }
  }

  /**
   * Real sections of equal size, such as Lawn and Lawn East, share a name too, and get a warning.
   */
  private static void checkSubtotalName(
      ManifestLine line, ManifestLine previous, Consumer<String> warnings) throws IOException {
    String name = line.getText(Column.SECTION);
    String section = previous.getText(Column.SECTION);
    String caption =
        name.replaceFirst(
            "(?iu)(?<![\\p{LC}\\p{N}])" + Pattern.quote(section) + "(?![\\p{LC}\\p{N}])", "");
    boolean repeatsName = !caption.equals(name);
    boolean repeatsNameInUpperCase = repeatsName && (isUpperCase(name) || isUpperCase(section));
    if ((previous.hasValue(Column.ROW) && (name.contains(section) || repeatsNameInUpperCase))
        || (repeatsName && ALL_WORD.matcher(caption).matches())) {
      throw line.createError(
          Column.SECTION, "is a sum of '%s' by its seat count; %s".formatted(section, ADVICE));
    }
    if (repeatsName) {
      warnings.accept(
          line.describeProblem(
              Column.SECTION, "is loaded, but may be a sum of '%s'".formatted(section)));
    }
  }

  private static boolean isUpperCase(String name) {
    return name.codePoints().noneMatch(Character::isLowerCase);
  }
}
