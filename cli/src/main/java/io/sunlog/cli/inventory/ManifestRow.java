package io.sunlog.cli.inventory;

import io.sunlog.api.v1.Row;
import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Collects the seats of one row from the lines of a seat manifest, in their order. */
final class ManifestRow {
  private static final int MAX_SEATS = 1000;
  private static final int MAX_SEAT_NUMBER = 1_000_000;
  private static final int MAX_LABEL_BYTES = 16;
  private static final Pattern FINAL_DIGITS = Pattern.compile("(\\p{Nd}{1,8})\\P{Nd}*$");
  private static final Pattern SEVERAL_NUMBERS =
      Pattern.compile("[0-9]+ *([-–,;]|\\.\\.|to) *[0-9].*");

  /**
   * One seat of a line.
   *
   * @param number 0 if the label is not a number
   * @param distance the difference between adjacent seats' numbers that the line states, or 0
   */
  private record ListedSeat(
      ManifestLine line,
      String label,
      int number,
      int distance,
      String category,
      boolean hasAisleAfter) {
    /** Returns the label before its last digits, as B of B12 and of B12A. */
    String getPrefix() {
      return number > 0 ? "" : FINAL_DIGITS.matcher(label).replaceFirst("");
    }

    /** Returns the number after the prefix, or 0. */
    int getSuffixNumber() {
      Matcher digits = FINAL_DIGITS.matcher(label);
      return number > 0 || !digits.find() ? number : Integer.parseInt(digits.group(1));
    }

    /** Returns whether the label continues after its last digit, as 12A does. */
    boolean hasTextAfterNumber() {
      return getSuffixNumber() > 0 && !Character.isDigit(label.codePointBefore(label.length()));
    }

    /** Returns what the seats of one block share, as 101 to 114 do between 11, 9 and 2, 4. */
    String getSeries() {
      return getPrefix() + "/" + getSuffixNumber() / 100;
    }

    boolean isComparableTo(ListedSeat other) {
      return getSuffixNumber() > 0
          && other.getSuffixNumber() > 0
          && getPrefix().equals(other.getPrefix());
    }
  }

  private final List<ListedSeat> seats = new ArrayList<>();
  private final Map<String, Integer> lineNumbersByLabel = new HashMap<>();
  private final ManifestLine firstLine;

  ManifestRow(ManifestLine firstLine) {
    this.firstLine = firstLine;
  }

  /** Returns the number of seats on {@code line}. */
  int addLine(ManifestLine line, String category) throws IOException {
    boolean hasAisleAfter = line.getFlag(Column.AISLE_AFTER);
    int statedDistance = line.hasValue(Column.STEP) ? line.getInteger(Column.STEP, 2) : 0;
    if (line.hasValue(Column.SEAT)) {
      addSeat(
          new ListedSeat(
              line,
              parseLabel(line),
              line.findInteger(Column.SEAT),
              statedDistance,
              category,
              hasAisleAfter));
      return 1;
    }
    int[] numbers = parseNumbers(line, Math.max(1, statedDistance));
    int distance = numbers.length == 1 ? statedDistance : Math.max(1, statedDistance);
    for (int i = 0; i < numbers.length; i++) {
      boolean isLast = i == numbers.length - 1;
      addSeat(
          new ListedSeat(
              line,
              Integer.toString(numbers[i]),
              numbers[i],
              distance,
              category,
              hasAisleAfter && isLast));
    }
    return numbers.length;
  }

  /** Reports the evidence that this row gives of its section's numbering. */
  void recordSteps(SectionNumbering numbering) {
    for (int position = 1; position < seats.size(); position++) {
      int step = getStep(position);
      int previousStep = position > 1 ? getStep(position - 1) : 0;
      int nextStep = position + 1 < seats.size() ? getStep(position + 1) : 0;
      // In 3, 1, 2, 4 the odd numbers meet the even ones.
      boolean changesParity = Math.abs(previousStep) == 2 && nextStep == -previousStep;
      boolean replacesNumber =
          seats.get(position - 1).hasTextAfterNumber() != seats.get(position).hasTextAfterNumber();
      if (Math.abs(step) == 1 && !changesParity && !replacesNumber) {
        numbering.recordConsecutiveNumbers(seats.get(position).getSeries());
      } else if (Math.abs(step) == 2 && (nextStep == step || seats.get(position).distance() == 2)) {
        numbering.recordAlternateNumbers(seats.get(position).getSeries());
      }
    }
  }

  Row buildRow(String name, SectionNumbering numbering) throws IOException {
    requireSeatOrder();
    Row.Builder row = Row.newBuilder().setName(name).setSeats(seats.size());
    addLabels(row);
    addCategories(row);
    for (int position = 1; position < seats.size(); position++) {
      if (seats.get(position - 1).hasAisleAfter() || hasGapAfter(position, numbering)) {
        row.addAislesAfter(position);
      }
    }
    return row.build();
  }

  private static String parseLabel(ManifestLine line) throws IOException {
    if (line.hasValue(Column.FIRST_SEAT)
        || line.hasValue(Column.LAST_SEAT)
        || (line.hasValue(Column.SEATS) && line.findInteger(Column.SEATS) != 1)) {
      throw line.createError(Column.SEAT, "excludes first seat, last seat and seats");
    }
    String label = line.getName(Column.SEAT, MAX_LABEL_BYTES);
    if (line.findInteger(Column.SEAT) > 0) {
      return label.replaceFirst("[.,]0+$", "");
    }
    if (SEVERAL_NUMBERS.matcher(label).matches()) {
      throw line.createError(
          Column.SEAT, "must be one seat; give a range in the columns first seat and last seat");
    }
    return label;
  }

  private int[] parseNumbers(ManifestLine line, int distance) throws IOException {
    if (!line.hasValue(Column.LAST_SEAT)) {
      if (!line.hasValue(Column.SEATS)) {
        throw line.createError(
            "it needs a seat, a first seat and a last seat, or a number of seats");
      }
      int count = line.getInteger(Column.SEATS, MAX_SEATS);
      return line.hasValue(Column.FIRST_SEAT)
          ? listNumbers(line.getInteger(Column.FIRST_SEAT, MAX_SEAT_NUMBER), distance, count)
          : continueNumbers(line, distance, count);
    }
    int first = line.getInteger(Column.FIRST_SEAT, MAX_SEAT_NUMBER);
    int last = line.getInteger(Column.LAST_SEAT, MAX_SEAT_NUMBER);
    if ((last - first) % distance != 0) {
      throw line.createError(Column.STEP, "does not lead from %d to %d".formatted(first, last));
    }
    int count = Math.abs(last - first) / distance + 1;
    if (line.hasValue(Column.SEATS) && line.findInteger(Column.SEATS) != count) {
      throw line.createError(
          Column.SEATS,
          "differs from the %d seats from %d to %d with step %d"
              .formatted(count, first, last, distance));
    }
    return listNumbers(first, last < first ? -distance : distance, count);
  }

  /** Continues from the row's last number, in the direction of the run that it ends. */
  private int[] continueNumbers(ManifestLine line, int distance, int count) throws IOException {
    int[] numbers =
        seats.stream().mapToInt(ListedSeat::number).filter(number -> number > 0).toArray();
    if (numbers.length == 0) {
      return listNumbers(1, distance, count);
    }
    int last = numbers[numbers.length - 1];
    int lastStep = numbers.length == 1 ? 1 : last - numbers[numbers.length - 2];
    int step = lastStep == -1 || lastStep == -2 ? -distance : distance;
    if (last + count * step < 1) {
      throw line.createError(
          Column.SEATS, "cannot continue downwards from %d; give the first seat".formatted(last));
    }
    return listNumbers(last + step, step, count);
  }

  private static int[] listNumbers(int first, int step, int count) {
    return IntStream.range(0, count).map(i -> first + i * step).toArray();
  }

  private void addSeat(ListedSeat seat) throws IOException {
    ManifestLine line = seat.line();
    Integer earlierLineNumber = lineNumbersByLabel.put(seat.label(), line.lineNumber());
    if (earlierLineNumber != null) {
      throw line.createError(
          Column.ROW,
          "already has seat %s, from line %d".formatted(seat.label(), earlierLineNumber));
    }
    if (seats.size() == MAX_SEATS) {
      throw line.createError(Column.ROW, "has more than " + MAX_SEATS + " seats");
    }
    seats.add(seat);
  }

  private void requireSeatOrder() throws IOException {
    if (!isSorted(seats, Comparator.comparing(ListedSeat::label))) {
      return;
    }
    Map<String, List<ListedSeat>> seatsByPrefix =
        seats.stream()
            .filter(seat -> seat.getSuffixNumber() > 0)
            .collect(Collectors.groupingBy(ListedSeat::getPrefix));
    for (List<ListedSeat> group : seatsByPrefix.values()) {
      if (!isSorted(group, Comparator.comparingInt(ListedSeat::getSuffixNumber))
          && group.getFirst().getSuffixNumber() < group.getLast().getSuffixNumber()) {
        throw firstLine.createError(
            Column.ROW,
            "has its seats sorted as text (1, 10, 2); list them in their physical order");
      }
    }
  }

  private static boolean isSorted(List<ListedSeat> group, Comparator<ListedSeat> order) {
    return group.stream().sorted(order).toList().equals(group);
  }

  /**
   * Returns the next seat's number minus that at {@code position}, or 0 if one has none or their
   * prefixes differ.
   */
  private int getStep(int position) {
    ListedSeat seat = seats.get(position - 1);
    ListedSeat next = seats.get(position);
    return seat.isComparableTo(next) ? next.getSuffixNumber() - seat.getSuffixNumber() : 0;
  }

  /** Returns the first step other than 0 from {@code position} in {@code direction}, or 0. */
  private int findNonZeroStep(int position, int direction) {
    return IntStream.iterate(position, i -> i >= 1 && i < seats.size(), i -> i + direction)
        .map(this::getStep)
        .filter(step -> step != 0)
        .findFirst()
        .orElse(0);
  }

  /**
   * Returns whether the seats beside that at {@code index}, in {@code direction}, replace all
   * numbers that it skips, as 12A and 12B do between 12 and 15.
   */
  private boolean areSkippedNumbersReplaced(int index, int direction) {
    int otherIndex = index + direction;
    while (otherIndex >= 0 && otherIndex < seats.size()) {
      if (!seats.get(otherIndex).hasTextAfterNumber()) {
        int labelCount = Math.abs(otherIndex - index) - 1;
        boolean repeatsNumber =
            seats.get(otherIndex).getSuffixNumber()
                == seats.get(index + direction).getSuffixNumber();
        // Several labels without their plain number, as 3A and 3B after 2, divide one number.
        return (labelCount == 1 || (labelCount > 1 && repeatsNumber))
            && seats.get(otherIndex).isComparableTo(seats.get(index))
            && !hasGapBetween(otherIndex, index);
      }
      otherIndex += direction;
    }
    return false;
  }

  /** Returns whether two seats' numbers differ by more than the seats between them explain. */
  private boolean hasGapBetween(int otherIndex, int index) {
    ListedSeat seat = seats.get(index);
    int distance = seat.distance() > 0 ? seat.distance() : findCommonDistance();
    return Math.abs(seat.getSuffixNumber() - seats.get(otherIndex).getSuffixNumber())
        > Math.abs(index - otherIndex) * distance;
  }

  /**
   * Returns whether the seat at {@code index} resumes a numbering after other labels, and skips
   * more numbers than those replace, as 9 does after 2 and WC.
   */
  private boolean hasGapAcrossOtherLabels(int index) {
    ListedSeat seat = seats.get(index);
    for (int earlierIndex = index - 2; earlierIndex >= 0; earlierIndex--) {
      ListedSeat earlier = seats.get(earlierIndex);
      if (earlier.isComparableTo(seat)) {
        return hasGapBetween(earlierIndex, index);
      }
    }
    return false;
  }

  /**
   * Returns whether a number is missing after the seat at {@code position}, which counts from 1.
   */
  private boolean hasGapAfter(int position, SectionNumbering numbering) throws IOException {
    if (!seats.get(position - 1).isComparableTo(seats.get(position))) {
      return hasGapAcrossOtherLabels(position) || skipsLetter(position);
    }
    int step = getStep(position);
    if (step > 0
        ? areSkippedNumbersReplaced(position, -1)
        : areSkippedNumbersReplaced(position - 1, 1)) {
      return false;
    }
    int distance = Math.max(seats.get(position - 1).distance(), seats.get(position).distance());
    if (distance > 0 || Math.abs(step) != 2) {
      return Math.abs(step) > Math.max(1, distance);
    }
    return interruptsConsecutiveNumbers(position) || isSkippedSeatMissing(position, numbering);
  }

  /** Returns whether two seats that are named by letters omit one, other than I or O. */
  private boolean skipsLetter(int position) {
    String labels = seats.get(position - 1).label() + " " + seats.get(position).label();
    return labels.matches("[A-Z] [A-Z]|[a-z] [a-z]")
        && IntStream.range(
                Math.min(labels.charAt(0), labels.charAt(2)) + 1,
                Math.max(labels.charAt(0), labels.charAt(2)))
            .anyMatch(letter -> "IOio".indexOf(letter) < 0);
  }

  /** Decides a step of 2 between single seats, or throws if the manifest does not. */
  private boolean isSkippedSeatMissing(int position, SectionNumbering numbering)
      throws IOException {
    ListedSeat seat = seats.get(position - 1);
    ListedSeat next = seats.get(position);
    int skippedNumber = (seat.getSuffixNumber() + next.getSuffixNumber()) / 2;
    if (lineNumbersByLabel.containsKey(seat.getPrefix() + skippedNumber)) {
      return false;
    }
    return numbering
            .findStep(next.getSeries())
            .orElseThrow(
                () ->
                    next.line()
                        .createError(
                            Column.ROW,
                            ("has seats %s and %s, which could be adjacent or have a seat between"
                                    + " them; give their step in a column 'step' or in --seat-step")
                                .formatted(seat.label(), next.label())))
        == 1;
  }

  /** Returns whether the run of steps of 2 at {@code position} adjoins consecutive numbers. */
  private boolean interruptsConsecutiveNumbers(int position) {
    int step = getStep(position);
    int first = position;
    while (first > 1 && getStep(first - 1) == step) {
      first--;
    }
    int last = position;
    while (last + 1 < seats.size() && getStep(last + 1) == step) {
      last++;
    }
    int previousStep = findNonZeroStep(first - 1, -1);
    int nextStep = findNonZeroStep(last + 1, 1);
    int consecutiveCount =
        (Math.abs(previousStep) == 1 ? 1 : 0) + (Math.abs(nextStep) == 1 ? 1 : 0);
    return consecutiveCount >= findCommonDistance();
  }

  /** Returns 2 for a row of mostly odd or even numbers, and otherwise 1. */
  private int findCommonDistance() {
    List<Integer> distances =
        IntStream.range(1, seats.size()).mapToObj(position -> Math.abs(getStep(position))).toList();
    return Collections.frequency(distances, 2) > Collections.frequency(distances, 1) ? 2 : 1;
  }

  private void addLabels(Row.Builder row) {
    int first = seats.getFirst().number();
    int step = seats.size() == 1 ? 1 : getStep(1);
    List<String> labels = seats.stream().map(ListedSeat::label).toList();
    List<String> sequence =
        IntStream.of(listNumbers(first, step, seats.size())).mapToObj(Integer::toString).toList();
    if (labels.equals(sequence)
        && Math.abs(step) <= MAX_SEATS
        && seats.getLast().number() > 0
        && first <= MAX_SEAT_NUMBER) {
      row.setFirstNumber(first).setNumberStep(step);
    } else {
      row.addAllLabels(labels);
    }
  }

  /** A range cannot remove a category, so the row has one only if all its seats do. */
  private void addCategories(Row.Builder row) {
    if (seats.stream().noneMatch(seat -> seat.category().isEmpty())) {
      row.setCategory(seats.get(seats.size() / 2).category());
    }
    int start = 0;
    for (int end = 1; end <= seats.size(); end++) {
      String category = seats.get(start).category();
      if (end == seats.size() || !seats.get(end).category().equals(category)) {
        if (!category.equals(row.getCategory())) {
          row.addCategoryRangesBuilder().setFirst(start + 1).setLast(end).setCategory(category);
        }
        start = end;
      }
    }
  }
}
