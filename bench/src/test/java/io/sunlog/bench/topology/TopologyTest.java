package io.sunlog.bench.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopologyTest {
  private static final String VALID =
      """
      # A comment
      regions: {east: 2, west: 1}
      local_rtt_ms: 0.5
      rtt_ms:
        west: {east: 60}
      """;

  @TempDir Path directory;

  private Topology loadTopology(byte[] content) throws IOException {
    return Topology.load(Files.write(directory.resolve("t.yaml"), content));
  }

  private Topology loadTopology(String content) throws IOException {
    return loadTopology(content.getBytes(StandardCharsets.UTF_8));
  }

  @Test
  void numbersReplicasAndMirrorsRoundTrips() throws IOException {
    Topology topology = loadTopology(VALID);
    assertThat(topology.getReplicaIds()).containsExactly("east-1", "east-2", "west-1");
    assertThat(topology.getRttMs("east", "west")).isEqualTo(60);
    assertThat(topology.getRttMs("west", "east")).isEqualTo(60);
    assertThat(topology.getRttMs("east", "east")).isEqualTo(0.5);
  }

  @Test
  void bundlesPairedAsTheDefault() throws IOException {
    assertThat(Topology.loadDefault())
        .isEqualTo(Topology.load(Path.of("../topologies/paired.yaml")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE"})
  void readsByteOrderMarksAndCrlf(Charset charset) throws IOException {
    byte[] content = ("\uFEFF" + VALID.replace("\n", "\r\n")).getBytes(charset);
    assertThat(loadTopology(content)).isEqualTo(loadTopology(VALID));
  }

  @Test
  void namesAnUnsupportedEncoding() {
    byte[] content = ("# Zürich\n" + VALID).getBytes(StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> loadTopology(content)).hasMessageContaining("neither UTF-8");
  }

  @Test
  void refusesDeepNesting() {
    assertThatThrownBy(() -> loadTopology("[".repeat(10_000)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Nesting Depth");
  }

  /** A slash in the content stands for a line break. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                                      | : the file is empty
          regions: {a: 1}/jiter: 2                | :2: jiter: unknown key
          regions:/  a: 1/  a: 2                  | :3: regions.a: duplicate key, first given on line 2
          regions: {a: 1.5}                       | :1: regions.a: expected an integer from 1 to 31, found '1.5'
          regions: {}                             | :1: regions: expected 1 to 31 replicas, found 0
          regions: [a]                            | :1: regions: expected a mapping, found a list
          regions: {leader: 1}                    | :1: regions.leader: this region name is reserved
          regions: {..: 1}                        | :1: regions...: a region name must match
          regions: {a: 1, a-1: 1}                 | :1: regions.a: the replica id a-1 is also the name
          regions: {a: 1}/jitter_percent: .nan    | :2: jitter_percent: expected a number from 0 to 100
          regions: {a: 1, b: 1}                   | :1: the key rtt_ms is missing
          regions: {a: 1, b: 1}/rtt_ms: {}        | :2: rtt_ms: the round trip between a and b is missing
          regions: {a: 1}/rtt_ms:/  a: {c: 1}     | :3: rtt_ms.a.c: unknown region
          regions: {a: 1, b: 1}/rtt_ms:/  a: {b: 1}/  b: {a: 1} | :4: rtt_ms.b.a: this pair is also given
          regions: {a: 1}/---/regions: {a: 1}     | :2: invalid YAML: expected a single document
          """)
  void errorsNameFileLineAndKey(String content, String expectedMessage) {
    assertThatThrownBy(() -> loadTopology(content.replace('/', '\n')))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("t.yaml" + expectedMessage);
  }
}
