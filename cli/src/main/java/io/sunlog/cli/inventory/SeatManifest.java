package io.sunlog.cli.inventory;

import com.google.common.base.CharMatcher;
import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.text.Normalizer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Converts the lines of a seat manifest to sections and categories. docs/reference/cli.md has the
 * format.
 */
final class SeatManifest {
  private static final int MAX_SECTION_NAME_BYTES = 64;
  private static final int MAX_ROW_NAME_BYTES = 16;
  private static final int MAX_CATEGORY_NAME_BYTES = 32;
  private static final int MAX_SECTION_SEATS = 10_000_000;

  private record ListedSection(ManifestLine firstLine, Map<String, ManifestRow> rows) {}

  private final Map<String, ListedSection> sections = new LinkedHashMap<>();

  private final Map<String, ManifestLine> firstLinesByCategory = new LinkedHashMap<>();

  /** The first line with each name, by its column, its scope and its folded form. */
  private final Map<List<Object>, ManifestLine> firstLinesByName = new HashMap<>();

  private SeatManifest() {}

  /**
   * Builds the map, or throws if {@code lines} have two readings and no argument selects one.
   *
   * @param totalSeats the number of seats that {@code lines} must have
   * @param seatStep the difference between adjacent seats' numbers where {@code lines} leave it
   *     open
   */
  static SeatMap buildSeatMap(
      List<ManifestLine> lines, Optional<Long> totalSeats, Optional<Integer> seatStep)
      throws IOException {
    SeatManifest manifest = new SeatManifest();
    int[] seatCounts = new int[lines.size()];
    for (int index = 0; index < lines.size(); index++) {
      seatCounts[index] = manifest.addLine(lines.get(index));
    }
    new AmbiguousLines(lines, seatCounts).checkLines(totalSeats);
    SeatMap.Builder map = SeatMap.newBuilder();
    for (ManifestLine line : manifest.firstLinesByCategory.values()) {
      map.addCategoriesBuilder()
          .setName(line.getText(Column.CATEGORY))
          .setRestricted(line.getFlag(Column.RESTRICTED));
    }
    for (ListedSection section : manifest.sections.values()) {
      map.addSections(buildSection(section, seatStep));
    }
    return map.build();
  }

  /** Returns the number of seats on {@code line}. */
  private int addLine(ManifestLine line) throws IOException {
    String sectionName = parseName(line, Column.SECTION, "", MAX_SECTION_NAME_BYTES);
    if (sectionName.isEmpty()) {
      throw line.createError("the section is empty; repeat its name on every line");
    }
    String rowName = parseName(line, Column.ROW, sectionName, MAX_ROW_NAME_BYTES);
    String category = addCategory(line);
    ListedSection section = sections.get(sectionName);
    if (section == null) {
      section = new ListedSection(line, new LinkedHashMap<>());
      sections.put(sectionName, section);
    } else if (rowName.isEmpty() || section.rows().isEmpty()) {
      throw line.createError(
          Column.SECTION,
          "is also on line %d, so both lines need a row"
              .formatted(section.firstLine().lineNumber()));
    }
    if (!rowName.isEmpty()) {
      return section
          .rows()
          .computeIfAbsent(rowName, _ -> new ManifestRow(line))
          .addLine(line, category);
    }
    if (!line.hasValue(Column.SEATS)
        || line.hasValue(Column.SEAT)
        || line.hasValue(Column.FIRST_SEAT)
        || line.hasValue(Column.LAST_SEAT)) {
      throw line.createError(
          Column.SECTION, "needs a row, or only a number of seats for general admission");
    }
    return line.getInteger(Column.SEATS, MAX_SECTION_SEATS);
  }

  private String addCategory(ManifestLine line) throws IOException {
    String category = parseName(line, Column.CATEGORY, "", MAX_CATEGORY_NAME_BYTES);
    boolean restricted = line.getFlag(Column.RESTRICTED);
    if (category.isEmpty()) {
      if (restricted) {
        throw line.createError(Column.RESTRICTED, "needs a category");
      }
      return category;
    }

    ManifestLine firstLine = firstLinesByCategory.computeIfAbsent(category, _ -> line);
    if (firstLine.getFlag(Column.RESTRICTED) != restricted) {
      throw line.createError(
          Column.CATEGORY,
          "is restricted on only one of lines %d and %d; give restricted seats their own category"
              .formatted(firstLine.lineNumber(), line.lineNumber()));
    }
    return category;
  }

  /** Rejects a name that differs from another only in case, character width or a final period. */
  private String parseName(ManifestLine line, Column column, String scope, int maxBytes)
      throws IOException {
    String name = line.getName(column, maxBytes);
    String folded =
        CharMatcher.is('.')
            .trimTrailingFrom(Normalizer.normalize(name, Normalizer.Form.NFKC))
            .toLowerCase(Locale.ROOT);
    ManifestLine firstLine = firstLinesByName.putIfAbsent(List.of(column, scope, folded), line);
    if (firstLine != null && !firstLine.getText(column).equals(name)) {
      throw line.createError(
          column,
          "is spelled '%s' on line %d"
              .formatted(firstLine.getText(column), firstLine.lineNumber()));
    }
    return name;
  }

  private static Section buildSection(ListedSection listed, Optional<Integer> seatStep)
      throws IOException {
    ManifestLine line = listed.firstLine();
    Section.Builder section = Section.newBuilder().setName(line.getText(Column.SECTION));
    if (listed.rows().isEmpty()) {
      section
          .setSeats(line.getInteger(Column.SEATS, MAX_SECTION_SEATS))
          .setCategory(line.getText(Column.CATEGORY));
    }
    SectionNumbering numbering = new SectionNumbering(seatStep);
    listed.rows().values().forEach(row -> row.recordSteps(numbering));
    for (Map.Entry<String, ManifestRow> row : listed.rows().entrySet()) {
      section.addRows(row.getValue().buildRow(row.getKey(), numbering));
    }
    return section.build();
  }
}
