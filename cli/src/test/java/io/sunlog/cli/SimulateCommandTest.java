package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

final class SimulateCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  private int runCommand(String arguments) {
    return SunlogCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errors))
        .execute(("simulate " + arguments).split(" ", -1));
  }

  @Test
  void printsSameDigestAsJsonAndAsText() throws IOException {
    assertThat(runCommand("--seed 5 --replicas 3 --trace --json")).isZero();
    JsonNode document = new ObjectMapper().readTree(output.toString());
    assertThat(document.get("seed_count").asInt()).isEqualTo(1);
    assertThat(document.get("reached_states").get("ELECTION_WON").asInt()).isEqualTo(1);
    assertThat(errors.toString()).contains("ELECTION_WON term 1");

    assertThat(runCommand("--seed 5 --replicas 3")).isZero();
    assertThat(output.toString()).contains("trace digest " + document.get("trace_digest").asText());
  }

  @Test
  void refusesValuesOutOfRange() {
    assertThat(runCommand("--replicas 32")).isEqualTo(2);
    assertThat(runCommand("--count 2 --trace")).isEqualTo(2);
    assertThat(runCommand("--profile disks")).isEqualTo(2);
    assertThat(errors.toString())
        .contains(
            "--replicas must be 1 to 31, but is 32",
            "--count must be 1 with --trace, but is 2",
            "--profile must be standard, rollbacks, outages, presales, stale-reads, streams,"
                + " scheduled-sales or transactions, but is disks");
  }
}
