package io.sunlog.bench.cluster;

import io.sunlog.bench.topology.Topology;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Names a gateway, such as {@code tokyo-gateway-1}. {@code number} counts from 1. */
public record GatewayId(String region, int number) {
  private static final Pattern FORMAT = Pattern.compile("(.+)-gateway-([1-9][0-9]{0,3})");

  /** Returns empty unless {@code text} has this form, and names no replica but a region. */
  public static Optional<GatewayId> parseId(String text, Topology topology) {
    Matcher id = FORMAT.matcher(text);
    return id.matches()
            && topology.getRegions().contains(id.group(1))
            && !topology.getReplicaIds().contains(text)
        ? Optional.of(new GatewayId(id.group(1), Integer.parseInt(id.group(2))))
        : Optional.empty();
  }

  /** Returns the ids of {@code countPerRegion} gateways in each region. */
  static List<String> listIds(Topology topology, int countPerRegion) {
    return topology.getRegions().stream()
        .flatMap(
            region ->
                IntStream.rangeClosed(1, countPerRegion)
                    .mapToObj(number -> region + "-gateway-" + number))
        .toList();
  }
}
