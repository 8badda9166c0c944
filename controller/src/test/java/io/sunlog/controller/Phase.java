package io.sunlog.controller;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A period of demand. With closed-loop clients, {@code rate} is the number of clients. */
record Phase(
    String name,
    double seconds,
    double rampSeconds,
    double rate,
    double readFraction,
    Map<String, Double> shares) {
  static Phase createSteady(double seconds, double rate, Map<String, Double> shares) {
    return new Phase("steady", seconds, 0, rate, 0.8, shares);
  }

  static List<Phase> loadWorkload(String name) {
    JsonNode file = Network.readYaml("workloads", name);
    List<Phase> phases = new ArrayList<>();
    for (int round = 0; round < file.path("repeat").asInt(1); round++) {
      ObjectNode keys = JsonNodeFactory.instance.objectNode();
      for (JsonNode phase : file.get("phases")) {
        keys.setAll((ObjectNode) phase);
        Map<String, Double> shares = new HashMap<>();
        for (var region : keys.get("regions").properties()) {
          shares.put(region.getKey(), region.getValue().asDouble());
        }
        phases.add(
            new Phase(
                keys.get("name").asText(),
                keys.get("duration_s").asDouble(),
                keys.get("ramp_s").asDouble(),
                keys.get("rate").asDouble(),
                keys.get("read_fraction").asDouble(),
                shares));
      }
    }
    return phases;
  }

  Phase scaleRate(double factor) {
    return new Phase(name, seconds, rampSeconds, rate * factor, readFraction, shares);
  }

  Phase withDuration(double newSeconds) {
    return new Phase(name, newSeconds, rampSeconds, rate, readFraction, shares);
  }
}
