package io.sunlog.bench.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;

/** Reads and atomically replaces the JSON files of a cluster directory. */
final class JsonFiles {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .build();

  private JsonFiles() {}

  static <T> T readFile(Path file, Class<T> type) throws IOException {
    return readFile(file, type, Map.of());
  }

  /** {@code defaults} has the values of the top-level fields that the file may lack. */
  static <T> T readFile(Path file, Class<T> type, Map<String, Object> defaults) throws IOException {
    try {
      JsonNode content = MAPPER.readValue(Files.readAllBytes(file), JsonNode.class);
      if (content instanceof ObjectNode fields) {
        defaults.forEach((name, value) -> fields.putIfAbsent(name, MAPPER.valueToTree(value)));
      }
      return MAPPER.treeToValue(content, type);
    } catch (JsonProcessingException failure) {
      throw new IOException(file + " is invalid: " + failure.getOriginalMessage(), failure);
    }
  }

  /** The caller holds the directory's lock, so the temporary file has one writer. */
  static void writeFile(Path file, Object value) throws IOException {
    Path temporary = file.resolveSibling(file.getFileName() + ".tmp");
    Files.writeString(
        temporary,
        MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.TRUNCATE_EXISTING,
        StandardOpenOption.DSYNC);
    Files.move(temporary, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
