import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.zip.*;

/**
 * A counter whose version 2 adds 2 and writes another snapshot format. Input: "add N", "v2", "get",
 * "reopen", "fail", "close", "state".
 */
public final class Versioned implements StateMachine, StateMachineFactory {
  static final int VERSION = Integer.getInteger("version", 1);
  long count;
  int enabled = 1;

  public int getVersion() {
    return VERSION;
  }

  public void enableVersion(int version) {
    enabled = version;
  }

  public int getCommandVersion(byte[] command) {
    return command.length == 1 ? 2 : 1;
  }

  public byte[] apply(long index, long time, byte[] command) {
    if (command.length == 2) throw new IllegalStateException("requested failure");
    count += enabled;
    return Long.toString(count).getBytes();
  }

  public byte[] executeQuery(byte[] query) {
    return (count + " v" + enabled).getBytes();
  }

  public Snapshot captureSnapshot() {
    long copy = count;
    int format = enabled;
    return output -> {
      try (var zipped = new ObjectOutputStream(new GZIPOutputStream(output))) {
        zipped.writeInt(format);
        zipped.writeLong(copy);
      }
    };
  }

  public StateMachine createEmpty() {
    return new Versioned();
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    try (var zipped = new ObjectInputStream(new GZIPInputStream(input))) {
      Versioned state = new Versioned();
      zipped.readInt();
      state.count = zipped.readLong();
      return state;
    }
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("v", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++)
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new Versioned());
    while (!node.isReady()) Thread.sleep(20);
    IO.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
      NodeSession session = new NodeSession(node, Duration.ofSeconds(10));
      String result = "";
      try {
        switch (line.split(" ")[0]) {
          case "add" -> {
            for (int n = Integer.parseInt(line.substring(4)); n > 0; n--)
              result = new String(session.executeCommand(new byte[n % 2 * 400_000]));
          }
          case "v2" -> result = new String(session.executeCommand(new byte[1]));
          case "get" -> result = new String(session.executeQuery(new byte[0]));
          case "reopen" -> {
            for (int n = 0; n < 10; n++) {
              node.close();
              node = SunlogNode.start(builder.buildConfiguration(), new Versioned());
              new NodeSession(node, Duration.ofSeconds(10)).executeCommand(new byte[0]);
              result +=
                  Thread.getAllStackTraces().size()
                      + "/"
                      + new File("/proc/self/fd").list().length
                      + " ";
            }
          }
          case "fail" -> {
            var pipeline = new AsyncNodeSession(node, Duration.ofSeconds(5));
            List<CompletableFuture<?>> futures = new ArrayList<>();
            for (int n = 0; n < 20000; n++)
              futures.add(
                  n % 3 == 1
                      ? pipeline.submitQuery(new byte[0])
                      : pipeline.submitCommand(new byte[n == 3000 ? 2 : 0]));
            Thread.sleep(12000);
            result =
                futures.stream().filter(f -> !f.isDone()).count()
                    + " pending; "
                    + node.getTerminationFuture()
                    + " ready "
                    + node.isReady()
                    + " leader "
                    + node.isLeader();
          }
          case "close" -> {
            node.close();
            result = "closed";
          }
          case "state" ->
              result =
                  node.getTerminationFuture()
                      + " ready "
                      + node.isReady()
                      + " leader "
                      + node.isLeader();
          default -> {}
        }
      } catch (Exception e) {
        result = e.toString();
      }
      IO.println("= " + line + ": " + result);
    }
  }
}
