package io.sunlog.bench.workload;

import io.sunlog.bench.workload.Workload.EventGroup;
import io.sunlog.yaml.YamlValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Parses a workload's phase list. A phase inherits each key that it omits, as a whole. */
final class PhaseParser {
  private static final double MAX_RATE = 10_000_000;
  private static final double SHARE_SUM_TOLERANCE = 0.0101;

  private final List<EventGroup> groups;
  private final Map<String, YamlValue> values = new HashMap<>();

  private PhaseParser(List<EventGroup> groups) {
    this.groups = groups;
  }

  static List<Phase> parsePhases(YamlValue list, List<EventGroup> groups) {
    List<YamlValue> elements = list.asList();
    if (elements.isEmpty() || elements.size() > WorkloadReader.MAX_SCHEDULED_PHASES) {
      throw list.createError(
          "expected 1 to %d phases, found %d"
              .formatted(WorkloadReader.MAX_SCHEDULED_PHASES, elements.size()));
    }
    PhaseParser parser = new PhaseParser(groups);
    List<Phase> phases = new ArrayList<>();
    for (YamlValue element : elements) {
      phases.add(parser.parseNextPhase(element));
    }
    return List.copyOf(phases);
  }

  private Phase parseNextPhase(YamlValue phase) {
    phase.allowKeys(
        "name",
        "duration_s",
        "ramp_s",
        "rate",
        "read_fraction",
        "regions",
        "sale",
        "announce",
        "bursts",
        "sale_share",
        "foreign_share",
        "zipf",
        "reads",
        "writes",
        "max_staleness_ms");
    values.putAll(phase.asMap());
    double duration = getValue(phase, "duration_s").asDouble(0.001, Schedule.MAX_DURATION_SECONDS);
    double ramp = getNumberOrZero("ramp_s", Schedule.MAX_DURATION_SECONDS);
    if (ramp > duration) {
      throw phase.createError("ramp_s " + ramp + " exceeds duration_s " + duration);
    }
    List<String> sales = parseSales();
    return new Phase(
        getValue(phase, "name").asString(),
        duration,
        ramp,
        getValue(phase, "rate").asDouble(0, MAX_RATE),
        getValue(phase, "read_fraction").asDouble(0, 1),
        parseShares(getValue(phase, "regions")),
        sales,
        values.containsKey("announce") && getValue(phase, "announce").asBoolean(),
        parseMix(phase, !sales.isEmpty()),
        parseBursts());
  }

  private @Nullable Bursts parseBursts() {
    YamlValue bursts = values.get("bursts");
    if (bursts == null || bursts.isNull()) {
      return null;
    }
    bursts.allowKeys("period_s", "duration_s");
    double period = bursts.getValue("period_s").asDouble(0.001, Schedule.MAX_DURATION_SECONDS);
    return new Bursts(
        Schedule.toNanos(period),
        Schedule.toNanos(bursts.getValue("duration_s").asDouble(0, period)));
  }

  private RequestMix parseMix(YamlValue phase, boolean saleOpen) {
    double hotShare = 0;
    double otherShare = 0;
    if (saleOpen || values.containsKey("sale_share")) {
      YamlValue saleShare = getValue(phase, "sale_share").allowKeys("hot", "other");
      hotShare = saleShare.getValue("hot").asDouble(0, 1);
      otherShare = saleShare.getValue("other").asDouble(0, 1);
    }
    return new RequestMix(
        hotShare,
        otherShare,
        getNumberOrZero("foreign_share", 1),
        getNumberOrZero("zipf", 10),
        parseTypeShares(
            getValue(phase, "reads").allowKeys("seat", "range", "summary", "buyer_orders")),
        parseTypeShares(
            getValue(phase, "writes")
                .allowKeys(
                    "hold",
                    "purchase",
                    "release",
                    "code_hold",
                    "transfer",
                    "check_in",
                    "refund",
                    "append",
                    "basket",
                    "mixed_basket")),
        (int) getNumberOrZero("max_staleness_ms", Integer.MAX_VALUE));
  }

  private List<String> parseSales() {
    YamlValue sale = values.get("sale");
    if (sale == null || sale.isNull()) {
      return List.of();
    }
    List<String> names = groups.stream().map(EventGroup::name).toList();
    List<YamlValue> elements = WorkloadReader.getElements(sale);
    for (YamlValue element : elements) {
      if (!names.contains(element.asString())) {
        throw element.createError(
            "unknown event group '" + element.asString() + "'; the groups are " + names);
      }
    }
    return elements.stream().map(YamlValue::asString).distinct().toList();
  }

  /** Returns the phase's own or inherited value of a required key. */
  private YamlValue getValue(YamlValue phase, String key) {
    return Optional.ofNullable(values.get(key)).orElseGet(() -> phase.getValue(key));
  }

  private double getNumberOrZero(String key, double maximum) {
    YamlValue value = values.get(key);
    return value == null ? 0 : value.asDouble(0, maximum);
  }

  private static Map<OperationType, Double> parseTypeShares(YamlValue mapping) {
    Map<OperationType, Double> shares = new EnumMap<>(OperationType.class);
    parseShares(mapping)
        .forEach(
            (key, share) -> shares.put(OperationType.valueOf(key.toUpperCase(Locale.ROOT)), share));
    return Collections.unmodifiableMap(shares);
  }

  /** Returns shares in file order, with the rounding of values such as 0.33 removed. */
  private static Map<String, Double> parseShares(YamlValue mapping) {
    Map<String, Double> shares = new LinkedHashMap<>();
    mapping.asMap().forEach((key, value) -> shares.put(key, value.asDouble(0, 1)));
    double sum = shares.values().stream().mapToDouble(Double::doubleValue).sum();
    if (Math.abs(sum - 1) > SHARE_SUM_TOLERANCE) {
      throw mapping.createError(
          String.format(Locale.ROOT, "the shares sum to %.3f, expected 1", sum));
    }
    shares.replaceAll((_, share) -> share / sum);
    return Collections.unmodifiableMap(shares);
  }
}
