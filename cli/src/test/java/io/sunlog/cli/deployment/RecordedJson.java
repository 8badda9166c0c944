package io.sunlog.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.cli.Execution;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** Compares this version's JSON with that of a release. Later versions may add fields. */
final class RecordedJson {
  static final ObjectMapper MAPPER = new ObjectMapper();

  private RecordedJson() {}

  /** Requires that the output of {@code log} starts with the entries in {@code expectedFile}. */
  static void assertFeedPrefix(Execution log, Path expectedFile) throws IOException {
    List<String> expectedLines = Files.readAllLines(expectedFile);
    List<String> lines = log.output().lines().toList();
    assertThat(log.exitCode()).as(log.error()).isZero();
    assertThat(expectedLines).isNotEmpty();
    assertThat(lines.size()).isGreaterThanOrEqualTo(expectedLines.size());
    for (int i = 0; i < expectedLines.size(); i++) {
      assertFields(
          "line " + (i + 1),
          MAPPER.readTree(lines.get(i)),
          MAPPER.readTree(correctKeptLeader(expectedLines.get(i))),
          Set.of());
    }
  }

  /** e15b2a44 printed the region of that replica. 30b2e9ac prints its id, also for old entries. */
  private static String correctKeptLeader(String line) {
    return line.replace("\"keep_leader\",\"target\":\"a\"", "\"keep_leader\",\"target\":\"a-1\"");
  }

  /** Requires every field of {@code expected}, except those with one of {@code ignoredNames}. */
  static void assertFields(
      String path, JsonNode actual, JsonNode expected, Set<String> ignoredNames) {
    if (expected.isObject()) {
      for (var field : expected.properties()) {
        String name = field.getKey();
        if (!ignoredNames.contains(name)) {
          assertFields(path + "." + name, actual.path(name), field.getValue(), ignoredNames);
        }
      }
    } else if (expected.isArray() && actual.isArray() && actual.size() == expected.size()) {
      for (int i = 0; i < expected.size(); i++) {
        assertFields(path + "[" + i + "]", actual.get(i), expected.get(i), ignoredNames);
      }
    } else {
      assertThat((Object) actual).as(path).isEqualTo(expected);
    }
  }
}
