package io.sunlog.server.translation;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.sunlog.controller.Explanation;

/** Converts the controller's encoded explanation to text and JSON. */
public final class ExplanationTranslator {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  private ExplanationTranslator() {}

  public static io.sunlog.api.v1.Explanation translateExplanation(byte[] encoded) {
    Explanation explanation = Explanation.decode(encoded);
    return io.sunlog.api.v1.Explanation.newBuilder()
        .setText(explanation.toText())
        .setJson(MAPPER.valueToTree(explanation).toString())
        .build();
  }
}
