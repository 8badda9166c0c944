package io.sunlog.bench.topology;

import io.sunlog.yaml.YamlValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Validates the content of a topology file. */
final class TopologyParser {
  private static final int MAX_REPLICA_COUNT = 31;
  private static final double MAX_RTT_MS = 10_000;

  /** Region names become file names, as a part of replica ids. */
  private static final Pattern REGION_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,47}");

  private TopologyParser() {}

  static Topology parseTopology(YamlValue root) {
    root.allowKeys("regions", "rtt_ms", "local_rtt_ms", "jitter_percent");
    List<Topology.Replica> replicas = parseReplicas(root.getValue("regions"));
    double localRttMs =
        root.findValue("local_rtt_ms").map(value -> value.asDouble(0, MAX_RTT_MS)).orElse(0.0);
    double jitterPercent =
        root.findValue("jitter_percent").map(value -> value.asDouble(0, 100)).orElse(0.0);

    Map<String, Map<String, Double>> rttMs = new LinkedHashMap<>();
    for (Topology.Replica replica : replicas) {
      rttMs.put(replica.region(), new HashMap<>(Map.of(replica.region(), localRttMs)));
    }
    root.findValue("rtt_ms").ifPresent(table -> parseRoundTrips(table, rttMs));
    rttMs.forEach(
        (source, row) -> {
          for (String target : rttMs.keySet()) {
            if (!row.containsKey(target)) {
              throw root.getValue("rtt_ms")
                  .createError(
                      "the round trip between " + source + " and " + target + " is missing");
            }
          }
        });
    rttMs.replaceAll((_, row) -> Map.copyOf(row));
    return new Topology(replicas, rttMs, jitterPercent);
  }

  private static List<Topology.Replica> parseReplicas(YamlValue regions) {
    List<Topology.Replica> replicas = new ArrayList<>();
    Map<String, YamlValue> replicaCounts = regions.asMap();
    replicaCounts.forEach(
        (region, value) -> {
          if (!REGION_NAME.matcher(region).matches()) {
            throw value.createError("a region name must match " + REGION_NAME);
          }
          if (Topology.SYMBOLIC_TARGETS.contains(region)) {
            throw value.createError("this region name is reserved for a fault target");
          }
          int replicaCount = value.asInt(1, MAX_REPLICA_COUNT);
          for (int number = 1; number <= replicaCount; number++) {
            String id = region + "-" + number;
            if (replicaCounts.containsKey(id)) {
              throw value.createError("the replica id " + id + " is also the name of a region");
            }
            replicas.add(new Topology.Replica(id, region));
          }
        });
    if (replicas.isEmpty() || replicas.size() > MAX_REPLICA_COUNT) {
      throw regions.createError(
          "expected 1 to " + MAX_REPLICA_COUNT + " replicas, found " + replicas.size());
    }
    return replicas;
  }

  private static void parseRoundTrips(YamlValue table, Map<String, Map<String, Double>> rttMs) {
    for (Map.Entry<String, YamlValue> row : table.asMap().entrySet()) {
      String source = row.getKey();
      Map<String, Double> sourceRow = getRow(rttMs, source, row.getValue());
      for (Map.Entry<String, YamlValue> cell : row.getValue().asMap().entrySet()) {
        String target = cell.getKey();
        YamlValue value = cell.getValue();
        if (target.equals(source)) {
          throw value.createError("the round trip inside a region is set by local_rtt_ms");
        }
        double rtt = value.asDouble(0, MAX_RTT_MS);
        if (getRow(rttMs, target, value).put(source, rtt) != null) {
          throw value.createError("this pair is also given as rtt_ms." + target + "." + source);
        }
        sourceRow.put(target, rtt);
      }
    }
  }

  private static Map<String, Double> getRow(
      Map<String, Map<String, Double>> rttMs, String region, YamlValue position) {
    Map<String, Double> row = rttMs.get(region);
    if (row == null) {
      throw position.createError("unknown region; the regions are " + rttMs.keySet());
    }
    return row;
  }
}
