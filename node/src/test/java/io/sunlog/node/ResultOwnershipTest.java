package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResultOwnershipTest {
  /** Returns the array that stores its state. */
  private record ByteCounter(byte[] value) implements StateMachine, StateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      value[0]++;
      return value;
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return value;
    }

    @Override
    public Snapshot captureSnapshot() {
      byte[] copy = value.clone();
      return output -> output.write(copy);
    }

    @Override
    public StateMachine createEmpty() {
      return new ByteCounter(new byte[1]);
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return new ByteCounter(input.readNBytes(1));
    }
  }

  @Test
  void resultsShareNoArrayWithTheStateMachine(@TempDir Path directory) throws IOException {
    NodeConfiguration configuration =
        new NodeBuilder("test", "only", directory)
            .addReplica("only", "local", "127.0.0.1", 0)
            .buildConfiguration();
    try (SunlogNode node = SunlogNode.start(configuration, new ByteCounter(new byte[1]))) {
      AsyncNodeSession session = new AsyncNodeSession(node, Duration.ofMinutes(1));

      var results =
          IntStream.range(0, 100).mapToObj(_ -> session.submitCommand(new byte[1])).toList();
      assertThat(results.stream().map(result -> result.join()[0])).doesNotHaveDuplicates();
      session.submitQuery(new byte[1]).join()[0] = 0;

      assertThat(session.submitQuery(new byte[1]).join()).containsExactly(100);
    }
  }
}
