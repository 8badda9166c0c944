import io.sunlog.node.*;
import io.sunlog.statemachine.*;
import java.io.*;
import java.nio.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/**
 * An embedded counter. A request is [keyLength][resultBytes][costMicros][padding]. Arguments:
 * DIRECTORY SELF PORT... Input: "commands|queries COUNT RESULT_BYTES COST_MICROS [PADDING]", "write
 * [KEY_LENGTH]", "leader", "feed FROM", "loop COUNT RESULT_BYTES WAIT".
 */
public final class Blobs implements StateMachine, StateMachineFactory {
  private long count;

  private byte[] createResult(byte[] request) {
    ByteBuffer input = ByteBuffer.wrap(request);
    for (long end = System.nanoTime() + input.getInt(8) * 1000L; System.nanoTime() < end; ) {}
    return ByteBuffer.allocate(input.getInt(4)).putLong(count).array();
  }

  public byte[] apply(long index, long time, byte[] command) {
    count++;
    return createResult(command);
  }

  public byte[] executeQuery(byte[] query) {
    return createResult(query);
  }

  /**
   * Parses a length-prefixed key without validating the length. -2 selects a checked exception, as
   * Kotlin code throws.
   */
  public long getCommandScope(byte[] command) {
    int keyLength = ByteBuffer.wrap(command).getInt();
    if (keyLength == -2)
      Blobs.<RuntimeException>throwUnchecked(new EOFException("the command is truncated"));
    return Arrays.hashCode(new byte[keyLength]);
  }

  @SuppressWarnings("unchecked")
  static <T extends Throwable> void throwUnchecked(Throwable failure) throws T {
    throw (T) failure;
  }

  public Snapshot captureSnapshot() {
    long copy = count;
    return output -> output.writeLong(copy);
  }

  public StateMachine createEmpty() {
    return new Blobs();
  }

  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    Blobs state = new Blobs();
    state.count = input.readLong();
    return state;
  }

  static byte[] encodeRequest(int keyLength, int resultBytes, int costMicros, int padding) {
    return ByteBuffer.allocate(12 + padding)
        .putInt(keyLength)
        .putInt(resultBytes)
        .putInt(costMicros)
        .array();
  }

  public static void main(String[] arguments) throws Exception {
    var builder = new NodeBuilder("blobs", "r" + arguments[1], Path.of(arguments[0]));
    for (int index = 0; index < arguments.length - 2; index++)
      builder.addReplica("r" + index, "local", "127.0.0.1", Integer.parseInt(arguments[index + 2]));
    SunlogNode node = SunlogNode.start(builder.buildConfiguration(), new Blobs());
    node.getTerminationFuture()
        .whenComplete(
            (_, failure) -> {
              IO.println("terminated " + failure);
              Runtime.getRuntime().halt(9);
            });
    while (!node.isReady()) Thread.sleep(20);
    IO.println("ready");
    NodeSession session =
        new NodeSession(node, Duration.ofSeconds(Integer.getInteger("timeout", 15)));
    for (String line; (line = IO.readln()) != null; ) {
      String[] words = line.split(" ");
      int[] values =
          Arrays.copyOf(Arrays.stream(words).skip(1).mapToInt(Integer::parseInt).toArray(), 4);
      long start = System.nanoTime();
      switch (words[0]) {
        case "leader" -> IO.println("leader " + node.isLeader());
        case "write" ->
            Thread.ofPlatform()
                .daemon()
                .start(
                    () -> {
                      String outcome;
                      try {
                        outcome =
                            "ok "
                                + ByteBuffer.wrap(
                                        session.executeCommand(encodeRequest(values[0], 8, 0, 0)))
                                    .getLong();
                      } catch (Throwable failure) {
                        outcome = "failed " + failure;
                      }
                      IO.println(
                          "write "
                              + (System.nanoTime() - start) / 1_000_000
                              + " "
                              + node.getStatus().term()
                              + " "
                              + outcome);
                    });
        // An event loop submits COUNT queries, and stops before their answers arrive, or after them
        // if WAIT is 1.
        case "loop" -> {
          ExecutorService loop = Executors.newSingleThreadExecutor();
          var submitter = node.createSubmitter(loop);
          CountDownLatch answered = new CountDownLatch(values[0]);
          loop.submit(
                  () -> {
                    for (int count = 0; count < values[0]; count++) {
                      submitter.submitRequest(
                          new io.sunlog.core.model.request.Request.Read(
                              encodeRequest(0, values[1], 0, 0)),
                          (_, _, _) -> answered.countDown(),
                          count);
                    }
                    if (values[2] == 0) loop.shutdown();
                  })
              .get();
          if (values[2] == 1) answered.await();
          loop.close();
          IO.println("loop stopped");
        }
        case "feed" -> {
          try {
            CommandPage page = node.readCommands(values[0], 1000);
            IO.println("feed ok " + page.nextIndex() + " " + node.getLastFeedIndex());
          } catch (IOException e) {
            IO.println("feed failed " + e);
          }
        }
        default ->
            Thread.ofPlatform()
                .daemon()
                .start(
                    () -> {
                      AsyncNodeSession pipeline =
                          new AsyncNodeSession(
                              node, Duration.ofSeconds(Integer.getInteger("timeout", 15)));
                      Map<String, Integer> outcomes = new ConcurrentHashMap<>();
                      List<CompletableFuture<?>> futures = new ArrayList<>();
                      byte[] request = encodeRequest(0, values[1], values[2], values[3]);
                      for (int count = 0; count < values[0]; count++) {
                        futures.add(
                            (words[0].endsWith("commands")
                                    ? pipeline.submitCommand(request)
                                    : pipeline.submitQuery(request))
                                .handle(
                                    (result, failure) ->
                                        outcomes.merge(
                                            failure == null ? "ok" : failure.getMessage(),
                                            1,
                                            Integer::sum)));
                        if (words[0].startsWith("serial")) futures.getLast().join();
                      }
                      futures.forEach(CompletableFuture::join);
                      IO.println(
                          "burst " + (System.nanoTime() - start) / 1_000_000 + " " + outcomes);
                    });
      }
    }
  }
}
