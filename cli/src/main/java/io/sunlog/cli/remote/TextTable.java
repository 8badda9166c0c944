package io.sunlog.cli.remote;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Left-aligned columns for a terminal. */
public final class TextTable {
  private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\p{Cf}]");

  private final List<List<String>> rows = new ArrayList<>();
  private final int[] widths;

  public TextTable(String... headings) {
    widths = new int[headings.length];
    addRow((Object[]) headings);
  }

  /** Adds a row. An empty or missing cell is shown as a hyphen. */
  public TextTable addRow(Object... cells) {
    List<String> row = new ArrayList<>();
    for (Object cell : Arrays.copyOf(cells, widths.length)) {
      String text = cell == null || cell.toString().isEmpty() ? "-" : escapeText(cell.toString());
      widths[row.size()] = Math.max(widths[row.size()], text.length());
      row.add(text);
    }
    rows.add(row);
    return this;
  }

  public String formatRows() {
    List<String> lines = new ArrayList<>();
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        line.append(cell).repeat(' ', widths[column] - cell.length() + 2);
      }
      lines.add(line.toString().stripTrailing());
    }
    return String.join(System.lineSeparator(), lines);
  }

  /** Replaces the control characters in a user's text, which a terminal would interpret. */
  public static String escapeText(String text) {
    return CONTROL_CHARACTER
        .matcher(text)
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }
}
