import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;

/**
 * An embedded set of keys. Its snapshot is one writeUTF for each key, and the system property
 * "restore" selects how restoreSnapshot finds the end: "available" or "eof". Arguments:
 * DATA_DIRECTORY OWN_INDEX PORT...
 */
public final class SnapshotStreams implements StateMachine, StateMachineFactory {
  private final Set<String> keys = new TreeSet<>();

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    keys.add(new String(command, UTF_8).strip());
    return new byte[0];
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return Integer.toString(keys.size()).getBytes(UTF_8);
  }

  @Override
  public Snapshot captureSnapshot() {
    List<String> copy = List.copyOf(keys);
    return output -> {
      for (String key : copy) {
        output.writeUTF(key);
      }
    };
  }

  @Override
  public StateMachine createEmpty() {
    return new SnapshotStreams();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    SnapshotStreams restored = new SnapshotStreams();
    try {
      while (System.getProperty("restore").equals("eof") || input.available() > 0) {
        restored.keys.add(input.readUTF());
      }
    } catch (EOFException expected) {
      // The snapshot has ended.
    }
    return restored;
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("keys", "replica-" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++) {
      builder.addReplica(
          "replica-" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    }
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new SnapshotStreams())) {
      while (!node.isReady()) {
        Thread.sleep(20);
      }
      IO.println("ready");
      NodeSession session = new NodeSession(node, Duration.ofSeconds(30));
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        // The padding makes the log long enough for a snapshot.
        for (int key = 0; key < Integer.parseInt(line); key++) {
          session.executeCommand((key + " ".repeat(100_000)).getBytes(UTF_8));
        }
        IO.println("count " + new String(session.executeQuery(new byte[0]), UTF_8));
      }
    }
  }
}
