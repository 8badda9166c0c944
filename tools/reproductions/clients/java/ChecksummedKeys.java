import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.zip.*;

/**
 * An embedded set of keys whose restoreSnapshot reads nothing. With -Dtrailer=true a snapshot ends
 * in its CRC32C.
 */
public final class ChecksummedKeys implements StateMachine, StateMachineFactory {
  private final Set<String> keys = new TreeSet<>();

  public byte[] apply(long index, long time, byte[] command) {
    keys.add(new String(command, UTF_8).strip());
    return new byte[0];
  }

  public byte[] executeQuery(byte[] query) {
    return Integer.toString(keys.size()).getBytes(UTF_8);
  }

  public Snapshot captureSnapshot() {
    List<String> copy = List.copyOf(keys);
    return output -> {
      var checked = new CheckedOutputStream(output, new CRC32C());
      var content = new DataOutputStream(checked);
      for (String key : copy) content.writeUTF(key);
      if (Boolean.getBoolean("trailer"))
        output.writeInt(Integer.reverseBytes((int) checked.getChecksum().getValue()));
    };
  }

  public StateMachine createEmpty() {
    return new ChecksummedKeys();
  }

  public StateMachine restoreSnapshot(DataInputStream input) {
    return new ChecksummedKeys();
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("keys", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++)
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new ChecksummedKeys())) {
      while (!node.isReady()) Thread.sleep(20);
      IO.println("ready");
      NodeSession session = new NodeSession(node, Duration.ofSeconds(30));
      for (String line; (line = IO.readln()) != null; ) {
        for (int key = 0; key < Integer.parseInt(line); key++)
          session.executeCommand((key + " ".repeat(100_000)).getBytes(UTF_8));
        IO.println("count " + new String(session.executeQuery(new byte[0]), UTF_8));
      }
    }
  }
}
