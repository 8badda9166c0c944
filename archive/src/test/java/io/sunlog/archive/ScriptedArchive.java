package io.sunlog.archive;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.node.archive.ChunkHash;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Archiver} of a {@link ScriptedCluster}. The test runs the steps of both its threads.
 */
final class ScriptedArchive {
  static final Duration BASE_INTERVAL = Duration.ofMinutes(1);

  final ScriptedCluster cluster = new ScriptedCluster();
  final MemoryStore store = new MemoryStore();
  final Archive archive = new Archive(store);

  /** The writer's changes of the store fail once this many steps of them have passed. */
  final AtomicInteger stepsBeforeKill = new AtomicInteger();

  ArchiveSource source = cluster;
  long writerErrorMillis;
  @Nullable Duration retention;
  Archiver archiver;

  private final Random random = new Random(1);

  /** Starts the writer, and waits for its first base. */
  ScriptedArchive(@Nullable Duration retention) throws Exception {
    this.retention = retention;
    cluster.baseEndAction = this::followFeed;
    for (int count = 0; count < 8; count++) {
      appendCommand();
    }
    archiver = createArchiver();
    runSteps();
  }

  void restartWriter() throws IOException {
    archiver = createArchiver();
  }

  long appendCommand() {
    byte[] command = new byte[100];
    random.nextBytes(command);
    cluster.advanceTime(Duration.ofMillis(100));
    return cluster.appendCommand(command);
  }

  /** Appends a command, and archives it. */
  long archiveCommand() throws IOException {
    long index = appendCommand();
    followFeed();
    return index;
  }

  /** Lets a second pass, and reads streams until one is not cut short by a loss in the store. */
  void followFeed() throws IOException {
    cluster.advanceTime(Duration.ofSeconds(1));
    for (int attempt = 0; ; attempt++) {
      try {
        archiver.getFollower().followStream();
      } catch (EOFException end) {
        archiver.getFollower().writeRemainingRecords();
        return;
      } catch (IOException e) {
        if (attempt > 0 || !String.valueOf(e.getMessage()).endsWith("has lost its last segment")) {
          throw e;
        }
      }
    }
  }

  void runSteps() throws Exception {
    followFeed();
    archiver.getMaintainer().runStep();
  }

  /** Runs the writer for at least {@code duration}, with a command every 10 s. */
  void runWriter(Duration duration) throws Exception {
    for (long endMillis = cluster.nowMillis + duration.toMillis();
        cluster.nowMillis < endMillis; ) {
      cluster.advanceTime(Duration.ofSeconds(9));
      appendCommand();
      runSteps();
    }
  }

  ArchiveReader openReader() throws IOException {
    return ArchiveReader.open(store);
  }

  /** Restores {@code index} under {@code parent}, and compares the state with the cluster's. */
  void verifyRestore(long index, Path parent) throws IOException {
    List<ListMachine> machines = new ArrayList<>();
    StateMachineFactory factory =
        new StateMachineFactory() {
          @Override
          public StateMachine createEmpty() {
            return ListMachine.FACTORY.createEmpty();
          }

          @Override
          public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
            machines.add((ListMachine) ListMachine.FACTORY.restoreSnapshot(input));
            return machines.getLast();
          }

          @Override
          public String getStateMachineName() {
            return "list";
          }
        };
    Path directory = Files.createTempDirectory(parent, "restored");
    openReader()
        .restoreIndex(index, ScriptedCluster.createConfiguration("restored", directory), factory);
    assertThat(machines.getFirst().commands())
        .as("the state at index %d", index)
        .containsExactlyElementsOf(cluster.listCommands(index));
  }

  private Archiver createArchiver() throws IOException {
    stepsBeforeKill.set(Integer.MAX_VALUE);
    ArchiveSource currentSource =
        new ArchiveSource() {
          @Override
          public InputStream openFeed(long fromIndex) throws IOException {
            return source.openFeed(fromIndex);
          }

          @Override
          public InputStream openBase(Set<ChunkHash> knownChunks) throws IOException {
            return source.openBase(knownChunks);
          }
        };
    return new Archiver(
        new Archive(new FaultyStore(store, () -> stepsBeforeKill.decrementAndGet() < 0)),
        currentSource,
        new Archiver.Options(BASE_INTERVAL, retention),
        new WriterClock(
            () -> cluster.nowMillis + writerErrorMillis, () -> cluster.nowMillis * 1_000_000));
  }
}
