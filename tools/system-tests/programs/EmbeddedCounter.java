import io.sunlog.node.AsyncNodeSession;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.SunlogNode;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * An embedded replica whose state is the number of its commands. A request starts with the size of
 * its result. Arguments: DIRECTORY REPLICA_INDEX PORT...
 *
 * <p>Each input line runs in a new session and thread, and prints a line with the same first word:
 *
 * <ul>
 *   <li>{@code burst COUNT COMMAND_BYTES RESULT_BYTES} pipelines commands, and counts the outcomes.
 *   <li>{@code count} queries the state.
 *   <li>{@code probe} sends small requests until {@code stop}, and prints the longest wait in ms.
 * </ul>
 */
public final class EmbeddedCounter implements StateMachine, StateMachineFactory {
  private static final Duration TIMEOUT = Duration.ofSeconds(15);
  private static final long NANOS_PER_RESULT_BYTE = Long.getLong("nanosPerResultByte", 0);
  private static volatile boolean stopped;
  private long count;

  @Override
  public byte[] apply(long index, long logTimeMillis, byte[] command) {
    count++;
    return executeQuery(command);
  }

  @Override
  public byte[] executeQuery(byte[] query) {
    return ByteBuffer.allocate(ByteBuffer.wrap(query).getInt()).putLong(count).array();
  }

  @Override
  public long estimateCommandNanos(byte[] command) {
    return NANOS_PER_RESULT_BYTE * ByteBuffer.wrap(command).getInt();
  }

  @Override
  public Snapshot captureSnapshot() {
    long capturedCount = count;
    return output -> output.writeLong(capturedCount);
  }

  @Override
  public StateMachine createEmpty() {
    return new EmbeddedCounter();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    EmbeddedCounter counter = new EmbeddedCounter();
    counter.count = input.readLong();
    return counter;
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("counter", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++) {
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    }
    builder.setFeedRetention(1_000_000_000, Duration.ofDays(1));
    SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new EmbeddedCounter());
    node.getTerminationFuture()
        .whenComplete(
            (_, failure) -> {
              IO.println("terminated " + failure);
              Runtime.getRuntime().halt(1);
            });
    while (!node.isReady()) {
      Thread.sleep(20);
    }
    IO.println("ready");
    for (String line = IO.readln(); line != null; line = IO.readln()) {
      String[] words = line.split(" ");
      Thread.ofPlatform().start(() -> IO.println(words[0] + " " + runLine(node, words)));
    }
    System.exit(0);
  }

  private static Object runLine(SunlogNode node, String[] words) {
    var session = new AsyncNodeSession(node, TIMEOUT);
    try {
      return switch (words[0]) {
        case "burst" ->
            submitBurst(
                session,
                Integer.parseInt(words[1]),
                createRequest(Integer.parseInt(words[2]), Integer.parseInt(words[3])));
        case "count" -> ByteBuffer.wrap(session.submitQuery(createRequest(8, 8)).join()).getLong();
        case "probe" -> measureLongestWaitMillis(session);
        case "stop" -> stopped = true;
        default -> throw new IllegalArgumentException("unknown command " + words[0]);
      };
    } catch (RuntimeException | InterruptedException failure) {
      return failure;
    }
  }

  private static byte[] createRequest(int requestBytes, int resultBytes) {
    return ByteBuffer.allocate(requestBytes).putInt(resultBytes).array();
  }

  private static Map<String, Integer> submitBurst(
      AsyncNodeSession session, int commandCount, byte[] command) {
    List<CompletableFuture<String>> outcomes = new ArrayList<>();
    for (int index = 0; index < commandCount; index++) {
      outcomes.add(
          session
              .submitCommand(command.clone())
              .handle((_, failure) -> failure == null ? "ok" : failure.getMessage()));
    }
    Map<String, Integer> counts = new TreeMap<>();
    outcomes.forEach(outcome -> counts.merge(outcome.join(), 1, Integer::sum));
    return counts;
  }

  private static long measureLongestWaitMillis(AsyncNodeSession session)
      throws InterruptedException {
    long maxNanos = 0;
    for (int index = 0; !stopped; index++) {
      long startNanos = System.nanoTime();
      byte[] request = createRequest(8, 8);
      (index % 2 == 0 ? session.submitCommand(request) : session.submitQuery(request)).join();
      maxNanos = Math.max(maxNanos, System.nanoTime() - startNanos);
      Thread.sleep(10);
    }
    return Duration.ofNanos(maxNanos).toMillis();
  }
}
