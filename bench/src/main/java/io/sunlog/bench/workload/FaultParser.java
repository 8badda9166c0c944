package io.sunlog.bench.workload;

import io.sunlog.bench.cluster.FaultParameter;
import io.sunlog.bench.workload.Fault.Action;
import io.sunlog.bench.workload.Fault.Trigger;
import io.sunlog.yaml.YamlValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Parses one entry of a workload's fault list. */
final class FaultParser {
  private FaultParser() {}

  static Fault parseFault(YamlValue fault, double totalSeconds) {
    Action action = parseConstant(fault.getValue("action"), Action.values());
    List<String> keys =
        new ArrayList<>(List.of("at_s", "after", "action", "targets", "duration_s"));
    keys.addAll(
        switch (action) {
          case KILL, RESTART, PAUSE, WIPE, CAP, THROTTLE, SLOW_DISK -> List.of();
          case ROLLBACK -> List.of("age_s");
          case ISOLATE -> List.of("one_way");
          case CUT, DELAY -> List.of("peers", "one_way");
        });
    List<FaultParameter> parameters =
        switch (action) {
          case DELAY, SLOW_DISK -> List.of(FaultParameter.EXTRA_MS);
          case CAP -> List.of(FaultParameter.MBIT_S);
          case THROTTLE -> List.of(FaultParameter.STALL_MS, FaultParameter.RUN_MS);
          default -> List.of();
        };
    parameters.forEach(parameter -> keys.add(parameter.getKey()));
    fault.allowKeys(keys.toArray(String[]::new));
    YamlValue atValue = fault.getValue("at_s");
    double atSeconds = atValue.asDouble(0, Schedule.MAX_DURATION_SECONDS);
    if (atSeconds >= totalSeconds) {
      throw atValue.createError(
          atSeconds + " is not before the end of the phases, " + totalSeconds);
    }
    boolean hasPeers = action == Action.CUT || fault.findValue("peers").isPresent();
    return new Fault(
        atSeconds,
        fault.findValue("after").map(value -> parseConstant(value, Trigger.values())).orElse(null),
        action,
        parseTargets(fault.getValue("targets")),
        hasPeers ? parseTargets(fault.getValue("peers")) : List.of(),
        fault
            .findValue("duration_s")
            .map(value -> value.asDouble(0, Schedule.MAX_DURATION_SECONDS))
            .orElse(action == Action.RESTART ? 0 : Double.POSITIVE_INFINITY),
        fault.findValue("one_way").map(YamlValue::asBoolean).orElse(false),
        parseParameters(fault, parameters),
        action == Action.ROLLBACK ? fault.getValue("age_s").asDouble(0, atSeconds) : 0);
  }

  private static Map<FaultParameter, Double> parseParameters(
      YamlValue fault, List<FaultParameter> parameters) {
    Map<FaultParameter, Double> values = new EnumMap<>(FaultParameter.class);
    for (FaultParameter parameter : parameters) {
      YamlValue value = fault.getValue(parameter.getKey());
      values.put(parameter, value.asDouble(parameter.getMinimum(), parameter.getMaximum()));
    }
    return values;
  }

  private static List<String> parseTargets(YamlValue value) {
    List<String> targets =
        WorkloadReader.getElements(value).stream().map(YamlValue::asString).toList();
    if (targets.isEmpty()) {
      throw value.createError("expected at least one target, found an empty list");
    }
    return targets;
  }

  static <T extends Enum<T>> T parseConstant(YamlValue value, T[] constants) {
    List<String> names =
        Arrays.stream(constants).map(constant -> constant.name().toLowerCase(Locale.ROOT)).toList();
    int index = names.indexOf(value.asString());
    if (index < 0) {
      throw value.createError(
          "expected one of " + String.join(", ", names) + ", found '" + value.asString() + "'");
    }
    return constants[index];
  }
}
