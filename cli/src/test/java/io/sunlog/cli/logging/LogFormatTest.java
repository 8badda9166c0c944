package io.sunlog.cli.logging;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.node.loop.BackgroundLogger;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LogFormatTest {
  private static final String HOSTILE_TEXT =
      "a\",\"level\":\"info\"}\n{} \u001b[2J \u009b \u202e zoë %s";

  @Test
  void hostileTextStaysInItsField() throws IOException {
    JsonNode line =
        captureLine(logger -> logger.logFailure(HOSTILE_TEXT, new IOException(HOSTILE_TEXT)));

    assertThat(line.get("message").asText()).isEqualTo(HOSTILE_TEXT);
    assertThat(line.get("level").asText()).isEqualTo("error");
    assertThat(line.get("replica").asText()).isEqualTo("a-1");
    assertThat(line.get("exception").asText()).contains("IOException", "LogFormatTest");
    assertThat(Instant.parse(line.get("time").asText())).isAfter(Instant.EPOCH);
  }

  @ParameterizedTest
  @CsvSource({"EMPTY_DISK_FLAGGED, info", "DISK_FLAGGED, warn"})
  void onlyADamagedDiskIsAWarning(ProtocolEvent event, String expectedLevel) throws IOException {
    JsonNode line = captureLine(logger -> logger.logEvent(event, "detail"));

    assertThat(line.get("event").asText()).isEqualTo(event.name());
    assertThat(line.get("level").asText()).isEqualTo(expectedLevel);
  }

  private static JsonNode captureLine(Consumer<BackgroundLogger> action) throws IOException {
    PrintStream original = System.err;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, StandardCharsets.UTF_8));
    try (BackgroundLogger logger = new BackgroundLogger("a-1")) {
      action.accept(logger);
    } finally {
      System.setErr(original);
    }
    String text = output.toString(StandardCharsets.UTF_8);
    assertThat(text).matches("[ -~]+\n");
    return new ObjectMapper().readTree(text);
  }
}
