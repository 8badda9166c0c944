package io.sunlog.cli.inventory;

import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that schedule a sale and name its group. The server validates their values. */
final class ScheduleOptions {
  @Option(
      names = "--opens-at",
      paramLabel = "TIME",
      description = "Open the sale at this RFC 3339 time, such as 2030-05-01T10:00:00+09:00.")
  private @Nullable String opensAt;

  @Option(names = "--closes-at", paramLabel = "TIME", description = "Close the sale at this time.")
  private @Nullable String closesAt;

  @Option(
      names = "--sale-region",
      paramLabel = "REGION",
      description = "The buyers' region, to which the leader moves before the opening.")
  private @Nullable String region;

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "The group whose limit for each buyer applies.")
  private @Nullable String group;

  /** Passes each given option to its setter. */
  void setFields(
      Consumer<String> setOpensAt,
      Consumer<String> setClosesAt,
      Consumer<String> setRegion,
      Consumer<String> setGroup) {
    Optional.ofNullable(opensAt).ifPresent(setOpensAt);
    Optional.ofNullable(closesAt).ifPresent(setClosesAt);
    Optional.ofNullable(region).ifPresent(setRegion);
    Optional.ofNullable(group).ifPresent(setGroup);
  }
}
