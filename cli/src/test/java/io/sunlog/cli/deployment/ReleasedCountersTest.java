package io.sunlog.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.sunlog.node.CommandPage;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeSession;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Upgrades three embedded replicas that ran the counters example of a release. */
@Timeout(120)
class ReleasedCountersTest {
  /** Has the example's commands and snapshot format. */
  private record Counters(Map<String, Long> counts) implements StateMachine, StateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      counts.merge(new String(command, UTF_8), 1L, Long::sum);
      return executeQuery(command);
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return counts.getOrDefault(new String(query, UTF_8), 0L).toString().getBytes(UTF_8);
    }

    @Override
    public Snapshot captureSnapshot() {
      Map<String, Long> copy = new HashMap<>(counts);
      return output -> {
        output.writeInt(copy.size());
        for (Map.Entry<String, Long> entry : copy.entrySet()) {
          output.writeInt(entry.getKey().length());
          output.writeBytes(entry.getKey());
          output.writeLong(entry.getValue());
        }
      };
    }

    @Override
    public Counters createEmpty() {
      return new Counters(new HashMap<>());
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      Counters restored = createEmpty();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        restored.counts.put(new String(input.readNBytes(input.readInt()), UTF_8), input.readLong());
      }
      return restored;
    }
  }

  @TempDir Path directory;
  private final List<SunlogNode> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(SunlogNode::close);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "released-e15b2a44-counters.zip",
        "released-30b2e9ac-counters.zip",
        "released-1b393998-counters.zip"
      })
  void replicasContinueTheirCountsAndFeed(String archiveName) throws Exception {
    Fixture.extractArchive(archiveName, directory);
    JsonNode expected = RecordedJson.MAPPER.readTree(directory.resolve("expected.json").toFile());
    startNodes();

    NodeSession session = new NodeSession(nodes.getFirst(), Duration.ofSeconds(60));
    for (String name : List.of("visits", "late")) {
      assertThat(session.executeCommand(name.getBytes(UTF_8)))
          .asString(UTF_8)
          .isEqualTo(Long.toString(expected.get("counts").get(name).asLong() + 1));
    }
    TestDeployment.waitUntil(() -> countCommands() == expected.get("command_count").asInt() + 2);
  }

  private void startNodes() throws IOException {
    List<InetSocketAddress> addresses = LoopbackAddresses.findUnusedAddresses(3);
    for (int self = 0; self < addresses.size(); self++) {
      String id = "replica-" + self;
      NodeBuilder builder =
          new NodeBuilder("counters", id, directory.resolve("data").resolve(id))
              .setFeedRetention(1L << 30, Duration.ofDays(Fixture.RETENTION_DAYS));
      for (int replica = 0; replica < addresses.size(); replica++) {
        builder.addReplica(
            "replica-" + replica, "local", "127.0.0.1", addresses.get(replica).getPort());
      }
      nodes.add(SunlogNode.start(builder.buildConfiguration(), new Counters(Map.of())));
    }
  }

  private int countCommands() throws IOException {
    int commandCount = 0;
    long fromIndex = 1;
    while (true) {
      CommandPage page = nodes.getFirst().readCommands(fromIndex, 100);
      commandCount += page.commands().size();
      if (page.nextIndex() == fromIndex) {
        return commandCount;
      }
      fromIndex = page.nextIndex();
    }
  }
}
