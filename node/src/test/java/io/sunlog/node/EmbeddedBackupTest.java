package io.sunlog.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.support.Limits;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.StateMachineFile;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(120)
final class EmbeddedBackupTest {
  private static final String COUNTER_NAME = "unnamed:io.sunlog.node.CounterMachine";

  private record NamedFactory(String name, boolean recognizesCommands)
      implements StateMachineFactory {
    NamedFactory(String name) {
      this(name, true);
    }

    @Override
    public StateMachine createEmpty() {
      return CounterMachine.FACTORY.createEmpty();
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return CounterMachine.FACTORY.restoreSnapshot(input);
    }

    @Override
    public String getStateMachineName() {
      return name;
    }

    @Override
    public boolean recognizesCommand(byte[] command) {
      return recognizesCommands;
    }
  }

  /** It shares its top-level class with {@link NamedFactory}. */
  private static final class UnnamedFactory implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return CounterMachine.FACTORY.createEmpty();
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return CounterMachine.FACTORY.restoreSnapshot(input);
    }
  }

  @TempDir Path directory;

  @Test
  void onlineBackupUnderLoadHasEveryAcknowledgedWriteAndRestores() throws Exception {
    long acknowledgedTotal;
    List<AppliedEntry> commands = new ArrayList<>();
    try (InProcessCluster source = createSource(3, InProcessCluster.BACKGROUND_LIMITS)) {
      source.startAllNodes();
      int follower = (source.waitForLeader() + 1) % 3;
      AtomicLong total = new AtomicLong();
      AtomicBoolean stopped = new AtomicBoolean();
      CompletableFuture<Void> load =
          CompletableFuture.runAsync(
              () -> {
                while (!stopped.get()) {
                  total.set(source.addToCounter(0, 1));
                }
              },
              Thread.ofPlatform()::start);
      source.waitUntil(() -> total.get() >= 300);
      acknowledgedTotal = total.get();

      long index = source.getNode(follower).writeBackup(getFile());

      stopped.set(true);
      load.join();
      BackupFile written = BackupFile.verifyFile(getFile());
      assertThat(written.getBackup().image().index()).isEqualTo(index);
      written.readFeed(
          1,
          record ->
              record.disposition() != AppliedEntry.Disposition.EXECUTED || commands.add(record));
      assertThatThrownBy(() -> source.getNode(follower).writeBackup(getFile()))
          .isInstanceOf(FileAlreadyExistsException.class);
    }

    assertThat(restoreAndReadCounter(CounterMachine.FACTORY))
        .isGreaterThanOrEqualTo(acknowledgedTotal)
        .isEqualTo(commands.size());
  }

  @Test
  void onlineBackupWithoutALeaderFailsAndLeavesNoFile() throws IOException {
    try (InProcessCluster source = createSource(3, Limits.DEFAULT)) {
      SunlogNode node = source.startNode(0);

      assertThatThrownBy(() -> node.writeBackup(getFile()))
          .isInstanceOf(IOException.class)
          .hasMessageContaining("not in sync with a leader");
    }
    assertThat(directory.toFile().list()).containsExactly("source");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void offlineBackupRestoresTheWholeState(boolean hasSnapshot) throws Exception {
    Limits limits = hasSnapshot ? InProcessCluster.BACKGROUND_LIMITS : Limits.DEFAULT;
    try (InProcessCluster source = createSource(1, limits)) {
      NodeConfiguration configuration = source.createConfiguration("test", 0);
      source.startAllNodes();
      for (int count = 0; count < 500; count++) {
        source.addToCounter(0, 2);
      }
      assertThatThrownBy(
              () -> Backups.writeOfflineBackup(configuration, CounterMachine.FACTORY, getFile()))
          .hasMessageContaining("in use");
      source.stopNode(0);
      assertThat(
              List.of(configuration.dataDirectory().toFile().list()).stream()
                  .anyMatch(name -> name.startsWith("snapshot-")))
          .isEqualTo(hasSnapshot);

      Backups.writeOfflineBackup(configuration, CounterMachine.FACTORY, getFile());
    }

    assertThat(restoreAndReadCounter(CounterMachine.FACTORY)).isEqualTo(1000);
  }

  @Test
  void otherStateMachineIsRefusedByStartBackupAndRestore() throws IOException {
    StateMachineFactory own = new NamedFactory("counter");
    try (InProcessCluster source = createStoppedSource(own)) {
      NodeConfiguration configuration = source.createConfiguration("test", 0);
      for (StateMachineFactory other :
          List.of(new NamedFactory("ledger"), CounterMachine.FACTORY)) {
        String message =
            "belongs to the state machine \"counter\", but this program runs \"%s\""
                .formatted(other.equals(CounterMachine.FACTORY) ? COUNTER_NAME : "ledger");
        assertThatThrownBy(() -> source.startNode(0, other)).hasMessageContaining(message);
        assertThatThrownBy(() -> Backups.writeOfflineBackup(configuration, other, getFile()))
            .hasMessageContaining(message);
        assertThat(getFile()).doesNotExist();

        Backups.writeOfflineBackup(configuration, own, getFile());
        assertThatThrownBy(() -> restoreAndReadCounter(other)).hasMessageContaining(message);
        assertThat(directory.resolve("restored")).doesNotExist();
        Files.delete(getFile());
      }
    }
  }

  /** WRONG-333. */
  @Test
  void unnamedProgramRefusesTheDataOfAnotherUnnamedOne() throws IOException {
    StateMachineFactory other = new NamedFactory(StateMachineFactory.DEFAULT_NAME);
    try (InProcessCluster source = createStoppedSource(CounterMachine.FACTORY)) {
      NodeConfiguration configuration = source.createConfiguration("test", 0);
      String remedy = "override getStateMachineName";

      assertThatThrownBy(() -> source.startNode(0, other)).hasMessageContaining(remedy);
      assertThatThrownBy(() -> Backups.writeOfflineBackup(configuration, other, getFile()))
          .hasMessageContaining(remedy);
      Backups.writeOfflineBackup(configuration, CounterMachine.FACTORY, getFile());
      assertThatThrownBy(() -> restoreAndReadCounter(other)).hasMessageContaining(remedy);
    }
  }

  @Test
  void unnamedProgramRefusesTheDataOfAnotherInTheSameTopLevelClass() throws IOException {
    try (InProcessCluster source = createStoppedSource(new UnnamedFactory())) {
      assertThatThrownBy(
              () -> source.startNode(0, new NamedFactory(StateMachineFactory.DEFAULT_NAME)))
          .hasMessageContaining("override getStateMachineName");
    }
  }

  /** The next test has the same directory, and must accept it. */
  @Test
  @ExpectedToFail(value = "WRONG-333", withExceptions = AssertionError.class)
  void unnamedProgramRefusesTheDataThatAnotherLeftWithoutAClass() throws IOException {
    try (InProcessCluster source = createStoppedSource(CounterMachine.FACTORY)) {
      var files = LocalFileSystem.open(source.createConfiguration("test", 0).dataDirectory());
      StateMachineFile.recordName(files, StateMachineFactory.DEFAULT_NAME);

      assertThatThrownBy(() -> source.startNode(0, new UnnamedFactory()));
    }
  }

  @Test
  void unnamedDirectoryWithoutAClassGetsThatOfItsNextStart() throws IOException {
    try (InProcessCluster source = createStoppedSource(CounterMachine.FACTORY)) {
      var files = LocalFileSystem.open(source.createConfiguration("test", 0).dataDirectory());
      StateMachineFile.recordName(files, StateMachineFactory.DEFAULT_NAME);

      source.startNode(0, CounterMachine.FACTORY);

      assertThat(source.readCounter(0)).isEqualTo(7);
      assertThat(StateMachineFile.readName(files)).isEqualTo(COUNTER_NAME);
    }
  }

  @Test
  void restoredDirectoryHasTheNameBeforeItsFirstStart() throws IOException {
    StateMachineFactory own = new NamedFactory("counter");
    try (InProcessCluster source = createStoppedSource(own);
        var restored = new InProcessCluster(directory.resolve("restored"), 1, Limits.DEFAULT)) {
      Backups.writeOfflineBackup(source.createConfiguration("test", 0), own, getFile());
      NodeConfiguration configuration = restored.createConfiguration("restored", 0);

      Backups.restoreBackup(getFile(), configuration, own);

      assertThatThrownBy(() -> SunlogNode.start(configuration, new NamedFactory("ledger")))
          .hasMessageContaining("belongs to the state machine \"counter\"");
    }
  }

  @Test
  void unnamedDirectoryAcceptsAFirstNameThatIsNotReserved() throws IOException {
    try (InProcessCluster source = createStoppedSource(CounterMachine.FACTORY)) {
      assertThatThrownBy(() -> source.startNode(0, new NamedFactory("sunlog-inventory")))
          .hasMessageContaining("belongs to the state machine \"" + COUNTER_NAME + "\"");

      source.startNode(0, new NamedFactory("counter"));

      assertThat(source.readCounter(0)).isEqualTo(7);
      source.stopNode(0);
      assertThatThrownBy(() -> source.startNode(0, CounterMachine.FACTORY))
          .hasMessageContaining("belongs to the state machine \"counter\"");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryWithoutAReadableNameNeedsRecognizedCommands(boolean corrupt) throws IOException {
    try (InProcessCluster source = createStoppedSource(CounterMachine.FACTORY)) {
      NodeConfiguration configuration = source.createConfiguration("test", 0);
      Path nameFile = configuration.dataDirectory().resolve("state-machine");
      Files.delete(nameFile);
      if (corrupt) {
        Files.write(nameFile, new byte[40]);
      }
      StateMachineFactory other = new NamedFactory("ledger", false);

      assertThatThrownBy(() -> source.startNode(0, other))
          .hasMessageContaining("is no command of \"ledger\"");
      assertThatThrownBy(() -> Backups.writeOfflineBackup(configuration, other, getFile()))
          .hasMessageContaining("is no command of \"ledger\"");

      source.startNode(0, CounterMachine.FACTORY);
      assertThat(source.readCounter(0)).isEqualTo(7);
      assertThat(nameFile).content(ISO_8859_1).endsWith(COUNTER_NAME);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "two words"})
  void invalidNameIsRefused(String name) throws IOException {
    try (InProcessCluster source = createSource(1, Limits.DEFAULT)) {
      assertThatThrownBy(() -> source.startNode(0, new NamedFactory(name)))
          .hasMessageContaining("getStateMachineName returned \"" + name + "\"");
    }
  }

  private InProcessCluster createSource(int replicaCount, Limits limits) throws IOException {
    return new InProcessCluster(directory.resolve("source"), replicaCount, limits);
  }

  private InProcessCluster createStoppedSource(StateMachineFactory factory) throws IOException {
    InProcessCluster source = createSource(1, Limits.DEFAULT);
    source.startNode(0, factory);
    source.addToCounter(0, 7);
    source.stopNode(0);
    return source;
  }

  private Path getFile() {
    return directory.resolve("counter.backup");
  }

  /** Restores on the first of three replicas, and reads through the last. */
  private long restoreAndReadCounter(StateMachineFactory factory) throws Exception {
    try (var restored = new InProcessCluster(directory.resolve("restored"), 3, Limits.DEFAULT)) {
      Backups.restoreBackup(getFile(), restored.createConfiguration("restored", 0), factory);
      try (SunlogNode _ = SunlogNode.start(restored.createConfiguration("restored", 0), factory);
          SunlogNode _ = SunlogNode.start(restored.createConfiguration("restored", 1), factory);
          SunlogNode last =
              SunlogNode.start(restored.createConfiguration("restored", 2), factory)) {
        return CounterMachine.decodeValue(
            new NodeSession(last, Duration.ofSeconds(60)).executeQuery(new byte[0]));
      }
    }
  }
}
