package io.sunlog.bench.report;

import com.google.common.html.HtmlEscapers;
import com.google.errorprone.annotations.FormatMethod;
import java.util.Arrays;
import java.util.Locale;

/** Keeps names from workload files and clusters inert in HTML, SVG and terminals. */
final class Markup {
  private Markup() {}

  /** Formats markup, with every string argument escaped. */
  @FormatMethod
  static String format(String template, Object... arguments) {
    Object[] escaped =
        Arrays.stream(arguments)
            .map(
                argument ->
                    argument instanceof String text
                        ? HtmlEscapers.htmlEscaper().escape(text)
                        : argument)
            .toArray();
    return String.format(Locale.ROOT, template, escaped);
  }

  static String removeControlCharacters(String text) {
    return text.replaceAll("\\p{Cc}", " ");
  }
}
