package io.sunlog.cli.deployment;

import static io.sunlog.cli.Execution.executeCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.cli.Execution;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.support.Digests;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.node.Backup;
import io.sunlog.node.Backups;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.NodeSession;
import io.sunlog.node.SunlogNode;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The archive has what the counters example left under 30b2e9ac after three increments of "a": its
 * directory, without a snapshot or a name, and that release's offline backup, without the state.
 */
@Timeout(120)
class EmbeddedDirectoryTest {
  private static final String OWNER =
      "belongs to the state machine"
          + " \"unnamed:io.sunlog.cli.deployment.EmbeddedDirectoryTest$CommandCounter\"";

  /** What {@code backup --data-directory --no-feed} of 30b2e9ac wrote for that directory. */
  private static final String BACKUP_WITHOUT_FEED =
      "534c424b000000020008636f756e74657273000001a301a83ffb00000000000000060000"
          + "00000000050100000001000000020000000000000006000000000001000b7265706c6963"
          + "61735b305d0007756e6b6e6f776eff000000000000003f0000000000000007230e921e31"
          + "2285caa65e20f55a664aa8f9dc2d3647b747855fe9ce568a144908";

  /** Counts its commands, and uses only methods that 30b2e9ac had. */
  private static final class CommandCounter implements StateMachine, StateMachineFactory {
    private int count;

    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      count++;
      return command;
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return Integer.toString(count).getBytes(UTF_8);
    }

    @Override
    public Snapshot captureSnapshot() {
      int capturedCount = count;
      return output -> output.writeInt(capturedCount);
    }

    @Override
    public StateMachine createEmpty() {
      return new CommandCounter();
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      CommandCounter restored = new CommandCounter();
      restored.count = input.readInt();
      return restored;
    }
  }

  @TempDir Path directory;
  private Path content;
  private Path data;
  private Path file;

  @BeforeEach
  void extractArchive() throws Exception {
    content = Fixture.extractArchive("released-30b2e9ac-embedded.zip", directory.resolve("old"));
    data = content.resolve("data");
    file = directory.resolve("new.backup");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commandsRefuseTheEntriesOfAnEmbeddedReplica(boolean upgraded) throws Exception {
    if (upgraded) {
      assertThat(readCount("counters", data)).isEqualTo("3");
    }
    String reason = upgraded ? OWNER : "belongs to another state machine";

    Execution backup = executeCommand("backup", file.toString(), "--data-directory=" + data);
    Execution log = executeCommand("log", "--data-directory=" + data);

    assertThat(backup.exitCode()).isOne();
    assertThat(backup.error()).contains(reason, "io.sunlog.node.Backups");
    assertThat(file).doesNotExist();
    assertThat(log.exitCode()).isZero();
    assertThat(log.output()).endsWith("damage    none\n");
    assertThat(log.error()).contains("the entries are not printed", reason);
  }

  @Test
  void backupOfTheOldDirectoryRestoresOnlyInItsProgram() throws Exception {
    Backups.writeOfflineBackup(configureNode("counters", data), new CommandCounter(), file);

    assertCommandsRefuse(file, OWNER);
    Path restored = directory.resolve("restored");
    Backups.restoreBackup(file, configureNode("restored", restored), new CommandCounter());
    assertThat(readCount("restored", restored)).isEqualTo("3");
  }

  @Test
  void oldBackupWithoutTheStateIsRefused() throws Exception {
    Path stateless = content.resolve("stateless.backup");
    NodeConfiguration configuration = configureNode("restored", directory.resolve("restored"));

    assertCommandsRefuse(stateless, "belongs to another state machine");
    assertThatThrownBy(() -> Backups.restoreBackup(stateless, configuration, new CommandCounter()))
        .hasMessageContaining("has a state that cannot be restored");
  }

  @Test
  @ExpectedToFail(value = "WRONG-333", withExceptions = AssertionError.class)
  void oldBackupWithoutTheStateAndTheFeedIsRefused() throws Exception {
    Files.write(file, HexFormat.of().parseHex(BACKUP_WITHOUT_FEED));

    try (TestDeployment server = new TestDeployment(directory.resolve("server"), 1)) {
      server.writeFiles("");
      String configuration = "--config=" + server.getReplicaFile(0, "sunlog.yaml");

      assertThat(executeCommand("restore", file.toString(), configuration).exitCode()).isOne();
    }
  }

  /** WRONG-333: without its feed, that file equals a ticket server's backup without events. */
  @Test
  void oldBackupHasTheStateOfAnInventoryOfRecords() throws Exception {
    StateImage image = Backup.readFile(content.resolve("stateless.backup")).image();
    var stored = new ByteArrayOutputStream();
    image.stateMachine().writeTo(new DataOutputStream(stored));
    StateMachine stateless =
        new InventoryFactory()
            .restoreSnapshot(new DataInputStream(new ByteArrayInputStream(stored.toByteArray())));
    StateMachine valid = new InventoryFactory().createEmpty();

    valid.apply(
        image.index(),
        image.logTimeMillis(),
        CommandCodec.encodeCommand(new Command.AppendRecord(new byte[1])));

    assertThat(Digests.computeDigest(stateless.captureSnapshot()))
        .isEqualTo(Digests.computeDigest(valid.captureSnapshot()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void embeddedProgramRefusesTheTicketServersDirectory(boolean format3) throws Exception {
    if (format3) {
      Files.createFile(data.resolve("configuration-directories"));
    } else {
      try (TestDeployment server = new TestDeployment(directory.resolve("server"), 1)) {
        server.writeFiles("");
        server.startServer(0);
        data = server.getReplicaFile(0, "data").resolve("a-1");
      }
    }

    assertThatThrownBy(() -> readCount("counters", data))
        .hasMessageContaining("belongs to the state machine \"sunlog-inventory\"");
  }

  private void assertCommandsRefuse(Path backup, String reason) throws Exception {
    try (TestDeployment server = new TestDeployment(directory.resolve("server"), 1)) {
      server.writeFiles("");
      String configuration = "--config=" + server.getReplicaFile(0, "sunlog.yaml");
      Execution restore = executeCommand("restore", backup.toString(), configuration);
      Execution log = executeCommand("log", "--backup=" + backup);

      assertThat(restore.exitCode()).isOne();
      assertThat(restore.error()).contains(reason);
      assertThat(log.exitCode()).isOne();
      assertThat(log.error()).contains(reason);
    }
  }

  private static NodeConfiguration configureNode(String clusterId, Path dataDirectory) {
    return new NodeBuilder(clusterId, "replica-0", dataDirectory)
        .addReplica("replica-0", "local", "127.0.0.1", 0)
        .buildConfiguration();
  }

  private static String readCount(String clusterId, Path dataDirectory) throws Exception {
    try (SunlogNode node =
        SunlogNode.start(configureNode(clusterId, dataDirectory), new CommandCounter())) {
      byte[] count = new NodeSession(node, Duration.ofSeconds(60)).executeQuery(new byte[0]);
      return new String(count, UTF_8);
    }
  }
}
