package io.sunlog.server.dashboard;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.inventory.Limits;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.server.http.HttpResource;
import io.sunlog.server.monitoring.ExplanationCache;
import io.sunlog.server.monitoring.StatusTranslator;
import io.sunlog.server.monitoring.TrafficHistory;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Builds the JSON document that the page polls. Only the monitoring thread encodes it. */
public record DashboardDocument(
    NodeConfiguration configuration,
    TrafficHistory traffic,
    ExplanationCache explanations,
    Supplier<Map<String, String>> httpAddresses) {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  /** Returns the query's {@code after}: the time of the last sample that the page has. */
  public static long parseAfter(QueryStringDecoder url) {
    String text =
        HttpResource.getSingleValue("after", url.parameters().getOrDefault("after", List.of("0")));
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(
          "after must be an integer, but is " + Limits.quoteText(text), e);
    }
  }

  public byte[] encodeDocument(ReplicaStatus status, long timeMs, long afterMs) {
    var response = new StatusTranslator(configuration, traffic).translateStatus(status);
    byte[] statusJson = HttpResource.Content.convertResponse(response.build()).body();
    ObjectNode document = MAPPER.createObjectNode().put("time_ms", timeMs);
    document.putRawValue("status", new RawValue(new String(statusJson, StandardCharsets.UTF_8)));
    document.set(
        "replicas",
        MAPPER.valueToTree(
            ReplicaView.describeReplicas(configuration.membership(), status, httpAddresses.get())));
    document.set("traffic", MAPPER.valueToTree(traffic.summarizeTraffic()));
    document.set("samples", MAPPER.valueToTree(traffic.getSamplesAfter(afterMs)));
    document.set("controller", MAPPER.valueToTree(explanations.getLatestExplanation()));
    return document.toString().getBytes(StandardCharsets.UTF_8);
  }
}
