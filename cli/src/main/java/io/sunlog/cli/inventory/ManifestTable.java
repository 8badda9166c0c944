package io.sunlog.cli.inventory;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.sunlog.cli.inventory.ManifestLine.Column;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.yaml.snakeyaml.reader.UnicodeReader;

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

  /** Concatenated files have one at the start of each part. */
  private static final CharMatcher BYTE_ORDER_MARK = CharMatcher.is('\uFEFF');

  private static final int MAX_HEADER_LINE_NUMBER = 50;

  static ManifestTable readFile(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a directory, not a CSV file");
    }
    String content = BYTE_ORDER_MARK.removeFrom(readText(file));
    for (char separator : SEPARATORS) {
      try (CsvParser parser = new CsvFactory().createParser(content)) {
        parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
        parser.enable(CsvParser.Feature.TRIM_SPACES);
        RecordReader reader = new RecordReader(file, parser);
        Optional<List<String>> header = reader.findHeader();
        if (header.isPresent()) {
          return readLines(reader, header.get());
        }
      }
    }
    throw new IOException(
        file
            + " has no header line with the columns section and either seat, first seat or seats,"
            + " separated by commas, semicolons or tabs");
  }

  private static String readText(Path file) throws IOException {
    try (Reader reader = new UnicodeReader(Files.newInputStream(file))) {
      return reader.readAllAsString();
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text; save it as CSV UTF-8", e);
    }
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
    Map<Integer, Column> headerColumns = findColumnsByIndex(header);
    List<ManifestLine> lines = new ArrayList<>();
    for (List<String> cells = reader.readRecord(); !cells.isEmpty(); cells = reader.readRecord()) {
      if (findColumnsByIndex(cells).equals(headerColumns)) {
        continue;
      }
      if (cells.size() > header.size()) {
        throw reader.createError(
            "it has %d cells, but the header has %d; quote a value that contains the separator"
                .formatted(cells.size(), header.size()));
      }
      ManifestLine line = reader.createLine(selectCells(cells, columnIndexes), Optional.empty());
      Optional<String> ambiguity =
          reader.hasQuotedRecord(columnIndexes)
              ? Optional.of("a quoted cell could contain further lines of seats")
              : line.getFlag(Column.NOT_A_SUM)
                  ? Optional.empty()
                  : AmbiguousLines.findSumWord(header, cells);
      lines.add(
          reader.createLine(
              line.cells(), ambiguity.or(() -> AmbiguousLines.findOptionalPlural(header, line))));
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
    String text = CharMatcher.whitespace().trimAndCollapseFrom(cell, ' ');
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

    /** The cells of the last record, with their line breaks. */
    private final List<String> rawCells = new ArrayList<>();

    RecordReader(Path file, CsvParser parser) {
      this.file = file;
      this.parser = parser;
    }

    Optional<List<String>> findHeader() throws IOException {
      try {
        for (List<String> cells = parseRecord();
            !cells.isEmpty() && lineNumber <= MAX_HEADER_LINE_NUMBER;
            cells = parseRecord()) {
          if (hasRequiredColumns(findColumnsByIndex(cells))) {
            headerFound = true;
            return Optional.of(cells);
          }
        }
      } catch (JsonProcessingException expected) {
        // A quoted cell is followed by another separator than the parser's.
      }
      return Optional.empty();
    }

    /** Returns the next record up to its last cell with a value, or no cells at the end. */
    List<String> readRecord() throws IOException {
      try {
        return parseRecord();
      } catch (JsonProcessingException e) {
        throw new IOException(createError(e.getOriginalMessage()).getMessage(), e);
      }
    }

    ManifestLine createLine(Map<Column, String> cells, Optional<String> ambiguity) {
      return new ManifestLine(file, lineNumber, cells, ambiguity);
    }

    IOException createError(String problem) {
      return createLine(Map.of(), Optional.empty()).createError(problem);
    }

    /**
     * Returns whether several lines of the last record would list seats if its quotation marks were
     * text, as ditto marks and inch signs are.
     */
    boolean hasQuotedRecord(Map<Column, Integer> columnIndexes) {
      String separator = String.valueOf(parser.getSchema().getColumnSeparator());
      return String.join(separator, rawCells)
              .lines()
              .map(
                  text ->
                      Splitter.on(separator)
                          .splitToStream(text)
                          .map(ManifestTable::normalizeCell)
                          .toList())
              .map(cells -> createLine(selectCells(cells, columnIndexes), Optional.empty()))
              .filter(
                  line ->
                      line.hasValue(Column.SEAT)
                          || line.findInteger(Column.FIRST_SEAT) > 0
                          || line.findInteger(Column.SEATS) > 0)
              .count()
          > 1;
    }

    /** Any two ditto marks quote a text that starts and ends with a cell boundary. */
    private void requireNoDittoMarks(String cell) throws IOException {
      char separator = parser.getSchema().getColumnSeparator();
      CharMatcher boundary = CharMatcher.anyOf(separator + "\r\n");
      String text = CharMatcher.is(' ').trimFrom(cell);
      if (headerFound
          && !text.isEmpty()
          && boundary.matches(text.charAt(0))
          && boundary.matches(text.charAt(text.length() - 1))
          && text.indexOf(separator) >= 0) {
        throw createError("two ditto marks (\") quote the cells between them; repeat the values");
      }
    }

    private List<String> parseRecord() throws IOException {
      List<String> cells = new ArrayList<>();
      while (cells.isEmpty() && parser.nextToken() == JsonToken.START_ARRAY) {
        lineNumber = parser.currentLocation().getLineNr();
        rawCells.clear();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          requireNoDittoMarks(parser.getText());
          rawCells.add(parser.getText());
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
