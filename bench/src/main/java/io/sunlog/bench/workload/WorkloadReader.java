package io.sunlog.bench.workload;

import io.sunlog.bench.workload.Workload.Catalog;
import io.sunlog.bench.workload.Workload.EventGroup;
import io.sunlog.bench.workload.Workload.OrderSettings;
import io.sunlog.yaml.YamlValue;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Reads workload files. Invalid content throws {@link IllegalArgumentException} with the file,
 * line, key and value.
 */
public final class WorkloadReader {
  static final int MAX_SCHEDULED_PHASES = 1000;
  private static final int MAX_CLIENTS = 1_000_000;
  private static final int MAX_EVENTS = 100_000;
  private static final int MAX_SEATS = 4096 * Workload.SECTION_SEAT_COUNT;
  private static final int MAX_SEATS_PER_BUYER = 1000;
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]{0,63}");

  private WorkloadReader() {}

  public static Workload readFile(Path file) throws IOException {
    return parseWorkload(YamlValue.read(file));
  }

  /** Reads a workload from the class path. */
  public static Workload readResource(String name) throws IOException {
    try (InputStream input = WorkloadReader.class.getResourceAsStream(name)) {
      return parseWorkload(YamlValue.read(Objects.requireNonNull(input, name), name));
    }
  }

  private static Workload parseWorkload(YamlValue root) {
    root.allowKeys(
        "seed",
        "clients",
        "repeat",
        "events",
        "catalog",
        "hold_ttl_s",
        "max_seats_per_order",
        "best_available_share",
        "presold_share",
        "phases",
        "faults");
    List<EventGroup> groups = parseEventGroups(getOptionalList(root, "events"));
    List<Phase> phases = PhaseParser.parsePhases(root.getValue("phases"), groups);
    int maxRepeatCount = MAX_SCHEDULED_PHASES / phases.size();
    int repeatCount =
        root.findValue("repeat").map(value -> value.asInt(1, maxRepeatCount)).orElse(1);
    double totalSeconds = repeatCount * phases.stream().mapToDouble(Phase::durationSeconds).sum();
    YamlValue catalog = root.getValue("catalog").allowKeys("events_per_region", "seats");
    return new Workload(
        root.getValue("seed").asLong(Long.MIN_VALUE, Long.MAX_VALUE),
        root.getValue("clients").asInt(1, MAX_CLIENTS),
        repeatCount,
        groups,
        new Catalog(
            catalog.getValue("events_per_region").asInt(1, MAX_EVENTS),
            catalog.getValue("seats").asInt(1, MAX_SEATS)),
        parseOrderSettings(root),
        phases,
        getOptionalList(root, "faults").stream()
            .map(fault -> FaultParser.parseFault(fault, totalSeconds))
            .toList());
  }

  private static OrderSettings parseOrderSettings(YamlValue root) {
    return new OrderSettings(
        root.findValue("hold_ttl_s").map(value -> value.asInt(1, 86_400)).orElse(30),
        root.findValue("max_seats_per_order")
            .map(value -> value.asInt(1, Workload.BLOCK_SEAT_COUNT))
            .orElse(4),
        root.findValue("best_available_share").map(value -> value.asDouble(0, 1)).orElse(0.5),
        root.findValue("presold_share").map(value -> value.asDouble(0, 1)).orElse(0.0));
  }

  private static List<EventGroup> parseEventGroups(List<YamlValue> values) {
    List<EventGroup> groups = new ArrayList<>();
    for (YamlValue value : values) {
      value.allowKeys("name", "region", "count", "seats", "layout", "max_seats_per_buyer");
      YamlValue nameValue = value.getValue("name");
      String name = checkName(nameValue.asString(), nameValue);
      if (groups.stream().anyMatch(group -> group.name().equals(name))) {
        throw nameValue.createError("duplicate event group '" + name + "'");
      }
      YamlValue region = value.getValue("region");
      groups.add(
          new EventGroup(
              name,
              region.asString(),
              value.getValue("count").asInt(1, MAX_EVENTS),
              value.getValue("seats").asInt(1, MAX_SEATS),
              value
                  .findValue("layout")
                  .map(layout -> FaultParser.parseConstant(layout, EventLayout.values()))
                  .orElse(EventLayout.UNIFORM),
              value
                  .findValue("max_seats_per_buyer")
                  .map(limit -> limit.asInt(1, MAX_SEATS_PER_BUYER))
                  .orElse(0)));
    }
    return List.copyOf(groups);
  }

  private static String checkName(String name, YamlValue position) {
    if (!NAME.matcher(name).matches()) {
      throw position.createError("expected a name that matches " + NAME + ", found '" + name + "'");
    }
    return name;
  }

  private static List<YamlValue> getOptionalList(YamlValue parent, String key) {
    return parent
        .findValue(key)
        .filter(value -> !value.isNull())
        .map(YamlValue::asList)
        .orElse(List.of());
  }

  /** Returns the elements of a list, or a scalar as the only element. */
  static List<YamlValue> getElements(YamlValue value) {
    return value.isList() ? value.asList() : List.of(value);
  }
}
