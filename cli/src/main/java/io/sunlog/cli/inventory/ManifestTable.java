package io.sunlog.cli.inventory;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The data lines of a seat manifest in CSV. The header line determines the separator, and lines
 * above it are titles.
 *
 * @param ignoredHeadings the headings that name no {@link Column}
 */
record ManifestTable(List<ManifestLine> lines, List<String> ignoredHeadings) {
  private static final List<Character> SEPARATORS = List.of(',', ';', '\t');
  private static final Set<Column> SEAT_COLUMNS =
      Set.of(Column.SEAT, Column.FIRST_SEAT, Column.SEATS);
  private static final Pattern DECIMAL_COUNT = Pattern.compile("\\s*\\p{Nd}+[.,]00?\\s*");
  private static final Pattern SEAT_VALUE =
      Pattern.compile("\\s*(\\p{L}{1,2}-?)?\\p{Nd}+\\p{L}?\\s*|" + DECIMAL_COUNT.pattern());

  /** Concatenated files have one at the start of each part. */
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');

  private static final int MAX_HEADER_LINE_NUMBER = 50;

  static ManifestTable readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, not a CSV file");
    }
    byte[] content = Files.readAllBytes(file);
    for (char separator : SEPARATORS) {
      try (CsvParser parser = new CsvFactory().createParser(content)) {
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        parser.enable(CsvParser.Feature.TRIM_SPACES);
        RecordReader reader = new RecordReader(file, parser);
        Optional<List<String>> header = reader.findHeader();
        if (header.isPresent()) {
          return readLines(reader, header.get());
        }
      } catch (CharConversionException e) {
        throw new IOException(
            file + " is not UTF-8 text; save it as CSV UTF-8: " + e.getMessage(), e);
      }
    }
    throw new IOException(
        file
            + " has no header line with the columns section and either seat, first seat or seats,"
            + " separated by commas, semicolons or tabs");
  }

  private static ManifestTable readLines(RecordReader reader, List<String> header)
      throws IOException {
    Map<Column, Integer> columnIndexes = new EnumMap<>(Column.class);
    List<String> ignoredHeadings = new ArrayList<>();
    for (int i = 0; i < header.size(); i++) {
      Optional<Column> column = Column.findByHeading(header.get(i));
      Integer earlierIndex = column.isPresent() ? columnIndexes.put(column.get(), i) : null;
      if (earlierIndex != null) {
        throw reader.createError(
            "the columns '%s' and '%s' have the same meaning; remove one"
                .formatted(header.get(earlierIndex), header.get(i)));
      }
      if (column.isEmpty() && !header.get(i).isEmpty()) {
        ignoredHeadings.add(header.get(i));
      }
    }
    List<ManifestLine> lines = new ArrayList<>();
    for (List<String> cells = reader.readRecord(); !cells.isEmpty(); cells = reader.readRecord()) {
      if (reader.isRepeatedHeader(cells)) {
        if (!findColumnsByIndex(cells).equals(reader.columnsByIndex)) {
          throw reader.createError(
              "this header has other columns than the first, or another order; use one layout");
        }
        continue;
      }
      if (cells.size() > header.size()) {
        throw reader.createError(
            "it has %d cells, but the header has %d; quote a value that contains the separator"
                .formatted(cells.size(), header.size()));
      }
      ManifestLine line =
          new ManifestLine(reader.file, reader.lineNumber, selectCells(cells, columnIndexes));
      SumLines.checkNames(line, header, cells);
      lines.add(line);
    }
    if (lines.isEmpty()) {
      throw new IOException(reader.file + " has no seats below its header line");
    }
    return new ManifestTable(lines, ignoredHeadings);
  }

  private static Map<Integer, Column> findColumnsByIndex(List<String> cells) {
    Map<Integer, Column> columns = new HashMap<>();
    for (int index = 0; index < cells.size(); index++) {
      Optional<Column> column = Column.findByHeading(cells.get(index));
      if (column.isPresent()) {
        columns.put(index, column.get());
      }
    }
    return columns;
  }

  private static boolean hasRequiredColumns(Map<Integer, Column> columns) {
    return columns.containsValue(Column.SECTION)
        && SEAT_COLUMNS.stream().anyMatch(columns::containsValue);
  }

  private static String normalizeCell(String cell) {
    String text =
        CharMatcher.whitespace().trimAndCollapseFrom(BYTE_ORDER_MARK.trimLeadingFrom(cell), ' ');
    return Normalizer.normalize(text, Normalizer.Form.NFC);
  }

  private static Map<Column, String> selectCells(
      List<String> cells, Map<Column, Integer> columnIndexes) {
    Map<Column, String> selected = new EnumMap<>(Column.class);
    columnIndexes.forEach(
        (column, index) -> selected.put(column, index < cells.size() ? cells.get(index) : ""));
    return selected;
  }

  private static final class RecordReader {
    private final Path file;
    private final CsvParser parser;

    /** The line on which the last record starts. */
    private int lineNumber;

    private boolean headerFound;
    private int headerCellCount;
    private Map<Integer, Column> columnsByIndex = Map.of();

    RecordReader(Path file, CsvParser parser) {
      this.file = file;
      this.parser = parser;
    }

    Optional<List<String>> findHeader() throws IOException {
      try {
        for (List<String> cells = parseRecord();
            !cells.isEmpty() && lineNumber <= MAX_HEADER_LINE_NUMBER;
            cells = parseRecord()) {
          Map<Integer, Column> columns = findColumnsByIndex(cells);
          if (hasRequiredColumns(columns)) {
            columnsByIndex = columns;
            headerFound = true;
            headerCellCount = cells.size();
            return Optional.of(cells);
          }
        }
      } catch (JsonProcessingException expected) {
        // A quoted cell is followed by another separator than the parser's.
      }
      return Optional.empty();
    }

    /** Headings in ignored columns alone, or beside a seat's number, are values of a data line. */
    boolean isRepeatedHeader(List<String> cells) {
      if (hasSeatValue(cells)) {
        return false;
      }
      Map<Integer, Column> columns = findColumnsByIndex(cells);
      // Two headings in their own columns suffice, as another one may be unknown.
      if (columns.entrySet().stream().filter(columnsByIndex.entrySet()::contains).count() >= 2) {
        return true;
      }
      return hasRequiredColumns(columns)
          && (columns.size() >= columnsByIndex.size()
              || !Collections.disjoint(columns.keySet(), columnsByIndex.keySet()));
    }

    /** Returns the next record up to its last cell with a value, or no cells at the end. */
    List<String> readRecord() throws IOException {
      try {
        return parseRecord();
      } catch (JsonProcessingException e) {
        throw new IOException(createError(e.getOriginalMessage()).getMessage(), e);
      }
    }

    IOException createError(String problem) {
      return new ManifestLine(file, lineNumber, Map.of()).createError(problem);
    }

    /** Two ditto marks in one column quote the lines between them. */
    private void requireNoRecordInCell(String cell, List<String> precedingCells)
        throws IOException {
      int columnIndex = precedingCells.size();
      CharMatcher separator = CharMatcher.is(parser.getSchema().getColumnSeparator());
      String[] lines = cell.split("\\R", -1);
      // After a mark, its line ends or goes on with the next cell. A real note starts with text.
      if (headerFound
          && lines.length > 1
          && (lines[0].isBlank()
              || separator.matches(CharMatcher.is(' ').trimLeadingFrom(lines[0]).charAt(0))
              || hasRecord(lines, precedingCells))
          && separator.matchesAnyOf(cell)
          && separator.countIn(lines[lines.length - 1]) >= columnIndex) {
        throw createError(
            "a quoted cell contains another line of cells; remove its quotation mark or its line"
                + " break");
      }
    }

    /**
     * Returns whether one of the {@code lines} of a cell, read as a record, has a seat value or the
     * section of {@code precedingCells}.
     */
    private boolean hasRecord(String[] lines, List<String> precedingCells) {
      Splitter splitter = Splitter.on(parser.getSchema().getColumnSeparator());
      List<String> section = selectValues(precedingCells, Set.of(Column.SECTION));
      for (int lineIndex = 0; lineIndex < lines.length; lineIndex++) {
        List<String> parts = splitter.splitToList(lines[lineIndex]);
        // A sentence has a space after every separator, but a quoted cell of a record has none.
        if (parts.stream().skip(1).allMatch(part -> part.startsWith(" "))) {
          continue;
        }
        List<String> cells =
            new ArrayList<>(Collections.nCopies(lineIndex == 0 ? precedingCells.size() : 0, ""));
        cells.addAll(parts);
        boolean priceList = cells.stream().allMatch(DECIMAL_COUNT.asMatchPredicate());
        boolean sameSection =
            !section.isEmpty() && section.equals(selectValues(cells, Set.of(Column.SECTION)));
        if (sameSection || (!priceList && hasSeatValue(cells))) {
          return true;
        }
      }
      return false;
    }

    private boolean hasSeatValue(List<String> cells) {
      return selectValues(cells, SEAT_COLUMNS).stream().anyMatch(SEAT_VALUE.asMatchPredicate());
    }

    private List<String> selectValues(List<String> cells, Set<Column> columns) {
      return columnsByIndex.entrySet().stream()
          .filter(entry -> entry.getKey() < cells.size() && columns.contains(entry.getValue()))
          .map(entry -> normalizeCell(cells.get(entry.getKey())))
          .toList();
    }

    /** Any two ditto marks quote a text that starts and ends with a cell boundary. */
    private void requireNoDittoMarks(String cell, int columnIndex) throws IOException {
      char separator = parser.getSchema().getColumnSeparator();
      CharMatcher boundary = CharMatcher.anyOf(separator + "\r\n");
      String text = CharMatcher.is(' ').trimFrom(cell);
      if (headerFound
          && !text.isEmpty()
          && boundary.matches(text.charAt(0))
          && boundary.matches(text.charAt(text.length() - 1))
          // Marks around a line break in the last column make a record that is too long.
          && (text.isBlank() ? columnIndex < headerCellCount - 1 : text.indexOf(separator) >= 0)) {
        throw createError(
            "two ditto marks (\") quote the cells between them; repeat the values"
                + (text.isBlank() ? ", or empty the cell that has only a line break" : ""));
      }
    }

    private List<String> parseRecord() throws IOException {
      List<String> cells = new ArrayList<>();
      while (cells.isEmpty() && parser.nextToken() == JsonToken.START_ARRAY) {
        lineNumber = parser.currentLocation().getLineNr();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          requireNoRecordInCell(parser.getText(), cells);
          requireNoDittoMarks(parser.getText(), cells.size());
          cells.add(normalizeCell(parser.getText()));
        }
        while (!cells.isEmpty() && cells.getLast().isEmpty()) {
          cells.removeLast();
        }
      }
      return cells;
    }
  }
}
