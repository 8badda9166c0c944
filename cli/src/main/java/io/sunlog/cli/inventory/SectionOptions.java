package io.sunlog.cli.inventory;

import io.sunlog.api.v1.SeatMap;
import io.sunlog.api.v1.Section;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.TextTable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define an event's sections, as a picocli mixin. */
final class SectionOptions {
  private static final Pattern SECTION = Pattern.compile("(.+?):([0-9]{1,9})(?::([0-9]{1,9}))?");

  @Option(
      names = "--section",
      paramLabel = "NAME:SEATS[:ROW_LENGTH]",
      description = "A uniform section. Repeat it for more.")
  private List<String> sections = new ArrayList<>();

  @Option(
      names = "--map",
      paramLabel = "FILE",
      description =
          "A seat manifest in CSV, with the columns section, row, and either seat, first seat and"
              + " last seat, or seats. Optional columns: step, category, restricted, aisle after.")
  private @Nullable Path manifestFile;

  @Option(
      names = "--total-seats",
      paramLabel = "N",
      description =
          "The number of seats that the manifest must have. A manifest needs it if a line has two"
              + " readings, such as seats or their sum.")
  private @Nullable Long totalSeats;

  @Option(
      names = "--seat-step",
      paramLabel = "1|2",
      description =
          "For the rows whose step is uncertain: 2 if seats 14 and 16 are adjacent, or 1 if seat 15"
              + " is missing.")
  private @Nullable Integer seatStep;

  SeatMap readSeatMap(RemoteOptions remote) throws IOException {
    if (sections.isEmpty() == (manifestFile == null)) {
      throw remote.createUsageError("give exactly one of --section and --map");
    }
    if (seatStep != null && seatStep != 1 && seatStep != 2) {
      throw remote.createUsageError("--seat-step must be 1 or 2, but is " + seatStep);
    }
    if (manifestFile == null) {
      if (totalSeats != null || seatStep != null) {
        throw remote.createUsageError("--total-seats and --seat-step need --map");
      }
      return SeatMap.newBuilder()
          .addAllSections(sections.stream().map(text -> parseSection(text, remote)).toList())
          .build();
    }
    ManifestTable table = ManifestTable.readFile(manifestFile);
    SeatMap map =
        SeatManifest.buildSeatMap(
            table.lines(), Optional.ofNullable(totalSeats), Optional.ofNullable(seatStep));
    if (!table.ignoredHeadings().isEmpty()) {
      remote.printWarning(
          TextTable.escapeText(
              "%s: these columns are ignored: %s"
                  .formatted(manifestFile, String.join(", ", table.ignoredHeadings()))));
    }
    return map;
  }

  private static Section parseSection(String text, RemoteOptions remote) {
    Matcher matcher = SECTION.matcher(text);
    if (!matcher.matches()) {
      throw remote.createUsageError("--section '" + text + "' must be NAME:SEATS[:ROW_LENGTH]");
    }
    return Section.newBuilder()
        .setName(matcher.group(1))
        .setSeats(Integer.parseInt(matcher.group(2)))
        .setRowLength(matcher.group(3) == null ? 0 : Integer.parseInt(matcher.group(3)))
        .build();
  }
}
