package io.sunlog.examples.counters;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeSession;
import io.sunlog.node.SunlogNode;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;

/** Named counters. A command is the name of the counter to increment, a query the one to read. */
public final class Counters implements StateMachine {
  private final Map<String, Long> counts = new HashMap<>();

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    return counts.merge(new String(command, UTF_8), 1L, Long::sum).toString().getBytes(UTF_8);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return counts.getOrDefault(new String(query, UTF_8), 0L).toString().getBytes(UTF_8);
  }

  @Override
  public byte[] moveCommand(byte[] command, LongUnaryOperator moveIndex) {
    return command; // A counter's name contains no log index.
  }

  @Override
  public Snapshot captureSnapshot() {
    Map<String, Long> copy = new HashMap<>(counts); // Another thread writes the snapshot.
    return output -> {
      output.writeInt(copy.size());
      for (Map.Entry<String, Long> entry : copy.entrySet()) {
        byte[] name = entry.getKey().getBytes(UTF_8);
        output.writeInt(name.length);
        output.write(name);
        output.writeLong(entry.getValue());
      }
    };
  }

  static final class Factory implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return new Counters();
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      Counters restored = new Counters();
      for (int remaining = input.readInt(); remaining > 0; remaining--) {
        restored.counts.put(new String(input.readNBytes(input.readInt()), UTF_8), input.readLong());
      }
      return restored;
    }
  }

  /** Runs one replica, and executes the lines of the standard input. */
  public static void main(String[] arguments) throws Exception {
    if (arguments.length < 3) {
      System.err.println("usage: counters DATA_DIRECTORY OWN_INDEX PORT_0 [PORT_1]...");
      System.exit(2);
    }
    var builder = new NodeBuilder("counters", "replica-" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++) {
      int port = Integer.parseInt(arguments[index + 2]);
      builder.addReplica("replica-" + index, "local", "127.0.0.1", port);
    }
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new Factory())) {
      NodeSession session = new NodeSession(node, Duration.ofMinutes(1));
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        if (line.indexOf(0xFFFD) >= 0) { // It replaces undecodable bytes, which would merge names.
          IO.println("expected: text in the locale's character encoding");
          continue;
        }
        String[] words = line.split(" ", 2);
        byte[] result =
            switch (words.length == 2 ? words[0] : "") {
              case "increment" -> session.executeCommand(words[1].getBytes(UTF_8));
              case "get" -> session.executeQuery(words[1].getBytes(UTF_8));
              default -> "expected: increment NAME, or get NAME".getBytes(UTF_8);
            };
        IO.println(new String(result, UTF_8));
      }
    }
  }
}
