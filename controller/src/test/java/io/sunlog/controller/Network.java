package io.sunlog.controller;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.Membership.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A membership and its round-trip times. */
record Network(Membership membership, double[][] roundTripMs) {
  static Network loadTopology(String name) {
    JsonNode file = readYaml("topologies", name);
    List<Member> members = new ArrayList<>();
    for (var region : file.get("regions").properties()) {
      for (int number = 1; number <= region.getValue().asInt(); number++) {
        members.add(new Member(region.getKey() + "-" + number, region.getKey()));
      }
    }
    JsonNode links = file.get("rtt_ms");
    double[][] matrix = new double[members.size()][members.size()];
    for (int source = 0; source < matrix.length; source++) {
      for (int target = 0; target < matrix.length; target++) {
        String from = members.get(source).region();
        String to = members.get(target).region();
        double remote = links.path(from).path(to).asDouble() + links.path(to).path(from).asDouble();
        double roundTrip = from.equals(to) ? file.get("local_rtt_ms").asDouble() : remote;
        matrix[source][target] = source == target ? 0 : roundTrip;
      }
    }
    return new Network(new Membership(members), matrix);
  }

  /** Returns regions r0, r1, ... of one replica each, on a line with 20 ms between neighbors. */
  static Network createLine(int replicaCount, String regionSuffix) {
    List<Member> members = new ArrayList<>();
    double[][] matrix = new double[replicaCount][replicaCount];
    for (int source = 0; source < replicaCount; source++) {
      members.add(new Member("r" + source + "-1", "r" + source + regionSuffix));
      for (int target = 0; target < replicaCount; target++) {
        matrix[source][target] = 20.0 * Math.abs(source - target);
      }
    }
    return new Network(new Membership(members), matrix);
  }

  static JsonNode readYaml(String directory, String name) {
    try {
      return new YAMLMapper().readTree(Path.of("..", directory, name + ".yaml").toFile());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
