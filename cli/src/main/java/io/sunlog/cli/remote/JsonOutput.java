package io.sunlog.cli.remote;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import picocli.CommandLine.Option;

/** The {@code --json} option, as a picocli mixin, and the JSON format of all commands. */
public final class JsonOutput {
  @Option(names = "--json", description = "Print the result as JSON.")
  private boolean enabled;

  /** Defers the loading of Jackson, which commands that print text do not need. */
  private static final class MapperHolder {
    static final ObjectMapper MAPPER =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  }

  public boolean isEnabled() {
    return enabled;
  }

  /** Prints {@code value} as JSON if {@code --json} was given, and {@code text} otherwise. */
  public void printResult(PrintWriter output, Object value, String text) {
    output.println(enabled ? formatJson(value) : text);
    output.flush();
  }

  /** Formats a record, map, list or Jackson tree as one line, with snake_case property names. */
  public static String formatJson(Object value) {
    try {
      return MapperHolder.MAPPER.writeValueAsString(value);
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
