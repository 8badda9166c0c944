package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.sunlog.api.v1.BackupRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.node.BackupFile;
import io.sunlog.node.NodeBuilder;
import io.sunlog.node.NodeConfiguration;
import io.sunlog.node.NodeSession;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.transport.LoopbackAddresses;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class BackupRetentionTest {
  private static final int RETENTION_BYTES = 1 << 20;
  private static final int COMMAND_BYTES = 64 << 10;

  @Test
  void writesDuringBackupDeleteNoEntryOfIt(@TempDir Path directory) throws Exception {
    int port = LoopbackAddresses.findUnusedAddresses(1).getFirst().getPort();
    NodeConfiguration configuration =
        new NodeBuilder("test", "a-1", directory.resolve("data"))
            .addReplica("a-1", "a", "127.0.0.1", port)
            .setFeedRetention(RETENTION_BYTES, Duration.ofDays(1))
            .buildConfiguration();
    try (SunlogNode node = SunlogNode.start(configuration, new StatelessMachine())) {
      WritingSubscriber subscriber =
          new WritingSubscriber(new NodeSession(node, Duration.ofSeconds(60)));
      subscriber.writeCommands(RETENTION_BYTES * 3 / 4);

      new BackupService(node, configuration)
          .streamBackup(BackupRequest.getDefaultInstance(), subscriber);
      subscriber.ended.await();

      Path file = Files.write(directory.resolve("backup"), subscriber.content.toByteArray());
      assertThat(BackupFile.verifyFile(file).getFirstFeedIndex()).isOne();
      subscriber.writeCommands(RETENTION_BYTES);
      while (node.getFirstFeedIndex() == 1) {
        // Retention resumes after the backup, or the test times out.
        Thread.sleep(10);
      }
    }
  }

  /** Exceeds the feed's size limit before it takes the first chunk. */
  private static final class WritingSubscriber implements BackupService.Receiver {
    final ByteArrayOutputStream content = new ByteArrayOutputStream();
    final CountDownLatch ended = new CountDownLatch(1);
    private final NodeSession session;

    WritingSubscriber(NodeSession session) {
      this.session = session;
    }

    void writeCommands(int totalBytes) {
      for (int count = 0; count < totalBytes / COMMAND_BYTES; count++) {
        assertDoesNotThrow(() -> session.executeCommand(new byte[COMMAND_BYTES]));
      }
    }

    @Override
    public boolean sendResponse(Response response) {
      if (content.size() == 0) {
        writeCommands(3 * RETENTION_BYTES);
      }
      content.writeBytes(response.getBackupChunk().getData().toByteArray());
      return true;
    }

    @Override
    public void endStream() {
      ended.countDown();
    }
  }

  private static final class StatelessMachine implements StateMachine, StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return this;
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) {
      return this;
    }

    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return new byte[0];
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return new byte[0];
    }

    @Override
    public Snapshot captureSnapshot() {
      return _ -> {};
    }
  }
}
