package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.api.v1.AppendRecordRequest;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.HistoryWriter;
import io.sunlog.checker.Operation;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CheckCommandTest {
  @TempDir Path directory;
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  /** Writes a history of one write that is not in the log. */
  private void writeHistory(Outcome outcome) throws IOException {
    Request request =
        Request.newBuilder()
            .setAppendRecord(AppendRecordRequest.newBuilder().setClientId("c").setSequence(1))
            .build();
    try (HistoryWriter<Operation> part = HistoryWriter.createPart(directory, "part");
        HistoryWriter<LogEntry> feed = HistoryWriter.createFeed(directory)) {
      part.append(
          new Operation(
              request, Response.newBuilder().setOutcome(outcome).setIndex(1).build(), 0, 1));
      feed.append(LogEntry.newBuilder().setIndex(1).build());
    }
  }

  private int runCommand(String... arguments) {
    return SunlogCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errors))
        .execute(arguments);
  }

  @Test
  void acceptsValidHistory() throws IOException {
    writeHistory(Outcome.OUTCOME_UNKNOWN);
    assertThat(runCommand("check", directory.toString())).isZero();
    assertThat(output.toString()).contains("linearizable: yes", "1 unknown");
  }

  @Test
  void reportsLostWriteAsJson() throws IOException {
    writeHistory(Outcome.OUTCOME_OK);
    assertThat(runCommand("check", directory.toString(), "--json")).isEqualTo(1);
    JsonNode result = new ObjectMapper().readTree(output.toString());
    assertThat(result.get("linearizable").asBoolean()).isFalse();
    assertThat(result.get("lost_writes").asLong()).isEqualTo(1);
    assertThat(result.at("/violations/0/kind").asText()).isEqualTo("LOST_WRITE");
    assertThat(errors.toString()).hasLineCount(1).contains("is not linearizable");
  }

  @Test
  void refusesBadArguments() {
    assertThat(runCommand("check", directory.toString())).isEqualTo(1);
    assertThat(runCommand("check", directory.toString(), "--clock-offset-ms=-1")).isEqualTo(2);
    assertThat(errors.toString())
        .hasLineCount(2)
        .contains("is not a history directory", "--clock-offset-ms");
  }
}
