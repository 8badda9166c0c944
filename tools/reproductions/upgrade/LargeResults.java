import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * An embedded replica whose commands of 1 byte have results of 40,000 bytes. Arguments: directory,
 * own index, first port.
 */
public final class LargeResults implements StateMachine, StateMachineFactory {
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    return new byte[command.length == 1 ? 40_000 : 1];
  }

  public byte[] executeQuery(byte[] query) {
    return query;
  }

  public Snapshot captureSnapshot() {
    return output -> output.writeInt(1);
  }

  public StateMachine createEmpty() {
    return new LargeResults();
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    input.readInt();
    return createEmpty();
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("large", "replica-" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < 3; index++)
      builder.addReplica(
          "replica-" + index, "local", "127.0.0.1", Integer.parseInt(arguments[2]) + index);
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new LargeResults())) {
      var session = new AsyncNodeSession(node, Duration.ofSeconds(60));
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        while (!node.isReady()) Thread.sleep(50);
        if (line.equals("burst")) {
          List<CompletableFuture<byte[]>> results = new ArrayList<>();
          // The action runs on the protocol thread, so the commands share a batch.
          session
              .submitCommand(new byte[2])
              .thenRun(
                  () -> {
                    for (int count = 0; count < 300; count++)
                      results.add(session.submitCommand(new byte[1]));
                  })
              .join();
          results.forEach(CompletableFuture::join);
        } else if (line.equals("pad")) {
          for (int count = 0; count < 90; count++) session.submitCommand(new byte[500_000]).join();
        }
        var status = node.getStatus();
        IO.println(
            "> "
                + status.countCompleteFeedCopies()
                + " complete; restart_safe "
                + status.isRestartSafe(2)
                + "; missing "
                + status.peers().get(status.self()).heartbeat().feed().getMissing());
      }
    }
  }
}
