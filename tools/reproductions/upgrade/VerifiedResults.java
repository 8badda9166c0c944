import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.CompletableFuture;

/**
 * An embedded replica whose commands name their result size. Arguments: directory, own index, first
 * port.
 */
public final class VerifiedResults implements StateMachine, StateMachineFactory {
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    byte[] result = new byte[ByteBuffer.wrap(command).getInt()];
    Arrays.fill(result, (byte) index);
    return result;
  }

  public byte[] executeQuery(byte[] query) {
    return query;
  }

  public Snapshot captureSnapshot() {
    return output -> output.writeInt(1);
  }

  public StateMachine createEmpty() {
    return new VerifiedResults();
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    input.readInt();
    return createEmpty();
  }

  static byte[] encodeCommand(int resultBytes, int commandBytes) {
    return ByteBuffer.allocate(commandBytes).putInt(resultBytes).array();
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("large", "replica-" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < 3; index++)
      builder.addReplica(
          "replica-" + index, "local", "127.0.0.1", Integer.parseInt(arguments[2]) + index);
    try (SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new VerifiedResults())) {
      node.getTerminationFuture()
          .whenComplete(
              (_, failure) -> {
                System.err.println("replica " + arguments[1] + " terminated: " + failure);
                if (failure != null) failure.printStackTrace();
                Runtime.getRuntime().halt(9);
              });
      var session = new AsyncNodeSession(node, Duration.ofSeconds(60));
      for (String line = IO.readln(); line != null; line = IO.readln()) {
        String[] words = line.split(" ");
        while (!words[0].equals("status") && !node.isReady()) Thread.sleep(50);
        String detail = "";
        if (words[0].equals("burst")) {
          List<CompletableFuture<byte[]>> results = new ArrayList<>();
          // The action runs on the protocol thread, so the commands share a batch.
          session
              .submitCommand(encodeCommand(1, 4))
              .thenRun(
                  () -> {
                    for (int offset = 1; offset < words.length; offset++)
                      results.add(
                          session.submitCommand(encodeCommand(Integer.parseInt(words[offset]), 4)));
                  })
              .join();
          detail =
              "failed "
                  + results.stream()
                      .filter(result -> result.handle((_, failure) -> failure != null).join())
                      .count();
        } else if (words[0].equals("pad")) {
          for (int count = 0; count < 90; count++)
            session.submitCommand(encodeCommand(1, 500_000)).join();
        } else if (words[0].equals("verify")) {
          long index = 1, commandCount = 0, wrongCount = 0;
          try {
            while (index <= node.getLastFeedIndex()) {
              CommandPage page = node.readCommands(index, 1000);
              for (var command : page.commands()) {
                commandCount++;
                if (!Arrays.equals(
                    command.result(),
                    new VerifiedResults().apply(command.index(), 0, command.command())))
                  wrongCount++;
              }
              index = page.nextIndex();
            }
            detail = "commands " + commandCount + " wrong " + wrongCount;
          } catch (IOException failure) {
            detail = "read failed at " + index + ": " + failure;
          }
        }
        var status = node.getStatus();
        IO.println(
            "> "
                + status.countCompleteFeedCopies()
                + " complete; restart_safe "
                + status.isRestartSafe(2)
                + "; missing "
                + status.peers().get(status.self()).heartbeat().feed().getMissing()
                + "; "
                + detail);
      }
    }
  }
}
