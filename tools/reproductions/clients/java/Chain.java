import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * Four scoped counters with hash chains. A request is
 * [id][scope][resultBytes][costMicros][padding]; a result is [id][count][hash][pattern]. Arguments:
 * DIRECTORY SELF PORT... Outcomes are appended to DIRECTORY.history. Input: "commands|queries COUNT
 * RESULT_BYTES COST_MICROS PADDING", "steady", "quiet", "dump FROM", "read INDEX...", "state".
 */
public final class Chain implements StateMachine, StateMachineFactory {
  final long[] values = new long[8];
  static PrintStream history;
  static volatile boolean steady;

  byte[] createResult(byte[] request) {
    ByteBuffer input = ByteBuffer.wrap(request);
    for (long end = System.nanoTime() + input.getInt(16) * 1000L; System.nanoTime() < end; ) {}
    int scope = input.getInt(8);
    byte[] result = new byte[Math.max(24, input.getInt(12))];
    for (int offset = 24; offset < result.length; offset += 1021)
      result[offset] = (byte) (offset / 1021 + values[scope + 4]);
    ByteBuffer.wrap(result)
        .putLong(input.getLong(0))
        .putLong(values[scope])
        .putLong(values[scope + 4]);
    return result;
  }

  static String describeResult(byte[] request, byte[] result) {
    ByteBuffer input = ByteBuffer.wrap(request), output = ByteBuffer.wrap(result);
    if (result.length != Math.max(24, input.getInt(12)) || input.getLong(0) != output.getLong(0))
      return "corrupt 0 0";
    long hash = output.getLong(16);
    for (int offset = 24; offset < result.length; offset += 1021)
      if (result[offset] != (byte) (offset / 1021 + hash)) return "corrupt 0 0";
    return "ok " + output.getLong(8) + " " + hash;
  }

  public byte[] apply(long index, long time, byte[] command) {
    int scope = ByteBuffer.wrap(command).getInt(8);
    values[scope]++;
    values[scope + 4] =
        values[scope + 4] * 1000003 + ByteBuffer.wrap(command).getLong(0) + index * 31 + time;
    return createResult(command);
  }

  public byte[] executeQuery(byte[] query) {
    return createResult(query);
  }

  public long getCommandScope(byte[] command) {
    return 1 + ByteBuffer.wrap(command).getInt(8);
  }

  public long getQueryScope(byte[] query) {
    return ByteBuffer.wrap(query).getLong(0) % 5 == 0 ? GLOBAL_SCOPE : getCommandScope(query);
  }

  public boolean supportsConcurrentQueries() {
    return true;
  }

  public StateMachine createEmpty() {
    return new Chain();
  }

  public Snapshot captureSnapshot() {
    long[] copy = values.clone();
    return output -> {
      for (long value : copy) output.writeLong(value);
    };
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    Chain state = new Chain();
    for (int index = 0; index < 8; index++) state.values[index] = input.readLong();
    return state;
  }

  static CompletableFuture<String> submitRequest(
      AsyncNodeSession session, boolean write, int resultBytes, int costMicros, int padding) {
    long id = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);
    byte[] request =
        ByteBuffer.allocate(20 + padding)
            .putLong(id)
            .putInt((int) (id % 4))
            .putInt(resultBytes)
            .putInt(costMicros)
            .array();
    long start = System.nanoTime();
    return (write ? session.submitCommand(request) : session.submitQuery(request))
        .handle(
            (result, failure) -> {
              history.println(
                  (write ? "W " : "R ")
                      + id
                      + " "
                      + start
                      + " "
                      + System.nanoTime()
                      + " "
                      + (failure == null
                          ? describeResult(request, result)
                          : ((RequestFailedException) failure).isOutcomeUnknown()
                              ? "unknown 0 0"
                              : "failed 0 0"));
              return failure == null ? "ok" : failure.getMessage();
            });
  }

  static String runLine(SunlogNode node, String directory, String[] words) throws Exception {
    int[] values = Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray();
    var session = new AsyncNodeSession(node, Duration.ofSeconds(Integer.getInteger("timeout", 15)));
    Map<String, Integer> outcomes = new ConcurrentHashMap<>();
    switch (words[0]) {
      case "state" -> {
        return node.isReady()
            + " "
            + node.isLeader()
            + " "
            + node.getStatus().term()
            + " "
            + node.getFirstFeedIndex()
            + " "
            + node.getLastFeedIndex()
            + " "
            + node.getStatus().commitIndex();
      }
      case "quiet" -> steady = false;
      case "steady" -> {
        steady = true;
        long maxNanos = 0;
        for (int count = 0; steady; count++) {
          long start = System.nanoTime();
          outcomes.merge(submitRequest(session, count % 2 == 0, 24, 0, 0).join(), 1, Integer::sum);
          maxNanos = Math.max(maxNanos, System.nanoTime() - start);
          Thread.sleep(10);
        }
        return maxNanos / 1_000_000 + " " + outcomes;
      }
      case "dump" -> {
        try (var output =
            new PrintStream(new BufferedOutputStream(new FileOutputStream(directory + ".feed")))) {
          for (long index = values[0], last = node.getLastFeedIndex(); index <= last; ) {
            try {
              CommandPage page = node.readCommands(index, 1000);
              if (page.firstIndex() > index)
                outcomes.put("gap " + index + "-" + page.firstIndex(), 1);
              for (var command : page.commands())
                output.println(
                    command.index()
                        + " "
                        + command.logTimeMillis()
                        + " "
                        + ByteBuffer.wrap(command.command()).getLong()
                        + " "
                        + describeResult(command.command(), command.result()));
              index = page.nextIndex();
            } catch (FeedUnavailableException failure) {
              outcomes.merge("unavailable", 1, Integer::sum);
            }
          }
        }
      }
      case "read" -> {
        try (var threads = Executors.newCachedThreadPool()) {
          for (int index : values)
            threads.submit(
                () -> {
                  String outcome;
                  try {
                    var commands = node.readCommands(index, 1).commands();
                    outcome =
                        commands.isEmpty()
                            ? "empty"
                            : describeResult(
                                        commands.getFirst().command(), commands.getFirst().result())
                                    .split(" ")[0]
                                + commands.getFirst().result().length;
                  } catch (Throwable failure) {
                    outcome = failure.getClass().getSimpleName();
                  }
                  outcomes.merge(outcome, 1, Integer::sum);
                });
        }
      }
      default -> {
        List<CompletableFuture<String>> futures = new ArrayList<>();
        for (int count = 0; count < values[0]; count++) {
          futures.add(
              submitRequest(
                  session, words[0].endsWith("commands"), values[1], values[2], values[3]));
          if (words[0].startsWith("serial")) futures.getLast().join();
        }
        futures.forEach(future -> outcomes.merge(future.join(), 1, Integer::sum));
      }
    }
    return outcomes.toString();
  }

  public static void main(String[] arguments) throws Exception {
    history = new PrintStream(new FileOutputStream(arguments[0] + ".history", true));
    history.println();
    var builder = new NodeBuilder("chain", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++)
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    if (Long.getLong("retention") != null)
      builder.setFeedRetention(Long.getLong("retention"), Duration.ofDays(1));
    SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new Chain());
    node.getTerminationFuture()
        .whenComplete(
            (_, failure) -> {
              IO.println("terminated " + failure);
              Runtime.getRuntime().halt(9);
            });
    while (!node.isReady()) Thread.sleep(20);
    IO.println("ready");
    for (String line; (line = IO.readln()) != null; ) {
      String[] words = line.split(" ");
      Thread.ofPlatform()
          .daemon()
          .start(
              () -> {
                long start = System.nanoTime();
                String result;
                try {
                  result = runLine(node, arguments[0], words);
                } catch (Exception failure) {
                  result = failure.toString();
                }
                IO.println(words[0] + " " + (System.nanoTime() - start) / 1_000_000 + " " + result);
              });
    }
  }
}
