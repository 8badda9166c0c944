import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * A counter. A request is [result size][padding]; a query of under 4 bytes throws. Arguments:
 * DIRECTORY SELF PORT...
 */
public final class Termination implements StateMachine, StateMachineFactory {
  static volatile String watcherResult = "pending";
  long count;

  public byte[] apply(long index, long time, byte[] command) {
    count++;
    return command.length < 4 ? new byte[0] : executeQuery(command);
  }

  public byte[] executeQuery(byte[] query) {
    return ByteBuffer.allocate(ByteBuffer.wrap(query).getInt()).putLong(count).array();
  }

  public Snapshot captureSnapshot() {
    long copy = count;
    return output -> output.writeLong(copy);
  }

  public StateMachine createEmpty() {
    return new Termination();
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    Termination state = new Termination();
    state.count = input.readLong();
    return state;
  }

  static byte[] createRequest(int sizeBytes, int resultBytes) {
    return sizeBytes < 4
        ? new byte[sizeBytes]
        : ByteBuffer.allocate(sizeBytes).putInt(resultBytes).array();
  }

  /** Input: "state", or "commands|queries|serial COUNT SIZE_BYTES RESULT_BYTES". */
  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("registry", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++) {
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    }
    SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new Termination());
    while (!node.isReady()) {
      Thread.sleep(20);
    }
    IO.println("ready");
    node.getTerminationFuture()
        .whenComplete((_, failure) -> watcherResult = "terminated: " + failure);
    var session = new AsyncNodeSession(node, Duration.ofSeconds(60));
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] words = line.split(" ");
      if (words[0].equals("watch")) {
        if (words[1].equals("timeout")) {
          node.getTerminationFuture().orTimeout(100, java.util.concurrent.TimeUnit.MILLISECONDS);
        }
        Thread.sleep(1000);
        IO.println("result " + watcherResult + "; ready " + node.isReady());
        continue;
      }
      if (words[0].equals("state")) {
        IO.println(
            "result "
                + (node.getTerminationFuture().isDone()
                    ? "stopped"
                    : node.isLeader() ? "leader" : "follower"));
        continue;
      }
      long startNanos = System.nanoTime();
      byte[] request = createRequest(Integer.parseInt(words[2]), Integer.parseInt(words[3]));
      Map<String, Integer> outcomes = new ConcurrentHashMap<>();
      var maxCount = new java.util.concurrent.atomic.AtomicLong();
      List<CompletableFuture<?>> futures = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(words[1]); index++) {
        futures.add(
            (words[0].equals("queries")
                    ? session.submitQuery(request)
                    : session.submitCommand(request))
                .handle(
                    (result, failure) -> {
                      if (result != null && result.length >= 8) {
                        maxCount.accumulateAndGet(ByteBuffer.wrap(result).getLong(), Math::max);
                      }
                      return outcomes.merge(
                          failure == null ? "ok" : failure.getMessage(), 1, Integer::sum);
                    }));
        if (words[0].equals("serial")) {
          futures.getLast().join();
        }
      }
      futures.forEach(CompletableFuture::join);
      IO.println(
          "result "
              + outcomes
              + " count "
              + maxCount
              + " after "
              + (System.nanoTime() - startNanos) / 1_000_000
              + " ms");
    }
  }
}
