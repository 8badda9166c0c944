import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * An embedded state machine whose command takes as many milliseconds as its one byte says. The
 * input line "COUNT MILLIS" submits a burst, and an empty one writes until that succeeds.
 * Arguments: DATA_DIRECTORY OWN_INDEX PORT...
 */
public final class SlowCommands implements StateMachine, StateMachineFactory {
  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    long endNanos = System.nanoTime() + command[0] * 1_000_000L;
    while (System.nanoTime() < endNanos) {
      LockSupport.parkNanos(endNanos - System.nanoTime());
    }
    return command;
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return query;
  }

  @Override
  public Snapshot captureSnapshot() {
    return output -> {};
  }

  @Override
  public StateMachine createEmpty() {
    return this;
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) {
    return this;
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("slow", "replica-" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++) {
      builder.addReplica(
          "replica-" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    }
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new SlowCommands())) {
      while (!node.isReady()) {
        Thread.sleep(20);
      }
      IO.println("ready");
      var session = new AsyncNodeSession(node, Duration.ofSeconds(2));
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        if (line.isEmpty()) {
          while (session.submitCommand(new byte[1]).exceptionally(failure -> null).join() == null) {
            Thread.sleep(20);
          }
          IO.println("term " + node.getStatus().term());
          continue;
        }
        String[] words = line.split(" ");
        AsyncNodeSession burstSession = null;
        for (int count = 0; count < Integer.parseInt(words[0]); count++) {
          if (count % 1000 == 0) {
            burstSession = new AsyncNodeSession(node, Duration.ofSeconds(30));
          }
          burstSession.submitCommand(new byte[] {Byte.parseByte(words[1])});
        }
      }
    }
  }
}
