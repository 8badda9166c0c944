package io.sunlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@code sunlog bench} with faults on the nine replica processes of paired.yaml. */
class FaultRunTest {
  @TempDir Path outputDirectory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Timeout(value = 10, unit = TimeUnit.MINUTES)
  void processLinkAndDiskFaultsCauseNoWrongAnswer(boolean leases) throws Exception {
    List<ProcessHandle> earlierProcesses = ProcessHandle.current().descendants().toList();

    JsonNode report = runBenchmark(leases);

    // A replica that does not catch up, or a fault that cannot be injected, is an error.
    assertThat(report.required("errors")).isEmpty();
    assertThat(report.required("linearizable").booleanValue()).isTrue();
    for (String field : List.of("lost_writes", "duplicate_writes", "false_failures", "failed")) {
      assertThat(report.required(field).asLong()).as(field).isZero();
    }
    assertThat(report.required("unknown").asLong())
        .isLessThan(report.required("operations").asLong() / 2);
    assertFaultsFired(report.required("faults"));
    // One of the three leader faults may hit a leader that has just handed off.
    assertThat(report.required("timeline").findValuesAsText("kind"))
        .filteredOn(kind -> kind.endsWith("election"))
        .hasSizeGreaterThanOrEqualTo(2);
    assertThat(report.required("leader_moves").asLong()).isPositive();
    assertThat(ProcessHandle.current().descendants().filter(ProcessHandle::isAlive))
        .isSubsetOf(earlierProcesses);
  }

  private JsonNode runBenchmark(boolean leases) throws Exception {
    Path workloadFile = Path.of(FaultRunTest.class.getResource("/short-fault-run.yaml").toURI());
    StringWriter output = new StringWriter();
    int exitCode =
        SunlogCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(
                "bench",
                "--workload=" + workloadFile,
                "--out=" + outputDirectory,
                "--set=leases=" + leases);
    assertThat(exitCode).as("the exit code after:%n%s", output).isZero();
    return new ObjectMapper().readTree(outputDirectory.resolve("report.json").toFile());
  }

  private void assertFaultsFired(JsonNode faults) throws IOException {
    assertThat(faults.findValuesAsText("action"))
        .containsExactly("pause", "isolate", "kill", "wipe", "rollback");
    assertThat(faults.findValues("targets")).map(JsonNode::size).containsExactly(1, 1, 2, 1, 1);
    // The first rejoin is the cluster's formation.
    for (String replicaId : List.of("seoul-1", "virginia-2")) {
      assertThat(Files.readString(outputDirectory.resolve("cluster/logs/" + replicaId + ".log")))
          .as("the log of %s, whose disk was replaced", replicaId)
          .containsPattern("(?s)REJOINED.*DISK_FLAGGED");
    }
  }
}
