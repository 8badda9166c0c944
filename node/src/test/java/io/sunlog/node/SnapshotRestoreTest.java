package io.sunlog.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.core.execution.machine.CheckedFactory;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The stream that {@link StateMachineFactory#restoreSnapshot} gets, and what it must read. */
final class SnapshotRestoreTest {
  @FunctionalInterface
  private interface ContentReader {
    byte[] readContent(DataInputStream input) throws IOException;
  }

  /** Its snapshot is {@code content} and a trailer of one byte. */
  private record ConstantMachine(byte[] content, ContentReader reader)
      implements StateMachine, StateMachineFactory {
    @Override
    public byte[] apply(long index, long logTimeMillis, byte[] command) {
      return command;
    }

    @Override
    public byte[] executeQuery(byte[] query) {
      return content;
    }

    @Override
    public Snapshot captureSnapshot() {
      return output -> {
        output.write(content);
        output.write(1);
      };
    }

    @Override
    public StateMachine createEmpty() {
      return new ConstantMachine(new byte[0], reader);
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return new ConstantMachine(reader.readContent(input), reader);
    }
  }

  private final byte[] content = new byte[600_000];
  @TempDir private Path directory;
  private Backup backup;
  private NodeConfiguration configuration;

  @BeforeEach
  void writeSnapshot() throws IOException {
    new Random(1).nextBytes(content);
    Snapshot snapshot = createFactory(DataInputStream::readAllBytes).captureSnapshot();
    backup = new Backup("source", Instant.now(), new StateImage(1, 0, 1, snapshot), null);
    configuration =
        new NodeBuilder("test", "only", directory.resolve("data"))
            .addReplica("only", "local", "127.0.0.1", 0)
            .buildConfiguration();
    Restorer.restoreBackup(backup, configuration);
  }

  @Test
  void availableCountsTheRemainingBytes() throws IOException {
    assertThat(restoreContent(input -> input.readNBytes(Math.max(0, input.available() - 1))))
        .isEqualTo(content);
  }

  @Test
  void startFailsIfContentStaysUnread() {
    assertThatThrownBy(() -> restoreContent(input -> input.readNBytes(content.length - 9)))
        .hasMessageContaining("left the last 10 bytes of the snapshot unread");
  }

  @Test
  void completeStateMayLeaveATrailerUnread() throws IOException {
    assertThat(restoreContent(input -> input.readNBytes(content.length))).isEqualTo(content);
  }

  @Test
  void streamOfABackupEndsWithTheState() throws IOException {
    Path file = writeBackupFile();
    ContentReader reader =
        input -> {
          assertThat(input.available()).isEqualTo(content.length + 1);
          assertThat(input.readAllBytes()).hasSize(content.length + 1);
          return content;
        };
    assertThat(Backup.readFile(file, createFactory(reader)).clusterId()).isEqualTo("source");
  }

  /** All byte strings that end in their own CRC32C have the same CRC32C. */
  @Test
  void unreadContentIsDetectedAlthoughTheChecksumsAreEqual() {
    byte[] snapshot = appendChecksum(content);
    byte[] partialSnapshot = createChecksummedBytesThatEndInOne();
    // The machine adds the last byte.
    ContentReader reader = _ -> Arrays.copyOf(partialSnapshot, partialSnapshot.length - 1);

    assertThatThrownBy(
            () ->
                new CheckedFactory(createFactory(reader))
                    .restoreSnapshot(new DataInputStream(new ByteArrayInputStream(snapshot))))
        .hasMessageContaining("unread");
  }

  private byte[] createChecksummedBytesThatEndInOne() {
    for (int length = 1; ; length++) {
      byte[] bytes = appendChecksum(Arrays.copyOf(content, length));
      if (bytes[bytes.length - 1] == 1) {
        return bytes;
      }
    }
  }

  private static byte[] appendChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return ByteBuffer.allocate(bytes.length + Integer.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(bytes)
        .putInt((int) checksum.getValue())
        .array();
  }

  @Test
  void restoreMayCloseItsStream() throws IOException {
    ContentReader reader =
        input -> {
          try (input) {
            return Arrays.copyOf(input.readAllBytes(), content.length);
          }
        };
    assertThat(Backup.readFile(writeBackupFile(), createFactory(reader)).clusterId())
        .isEqualTo("source");
    assertThat(restoreContent(reader)).isEqualTo(content);
  }

  /** The lengths put the end of the decoder's buffer at each position of the gzip trailer. */
  @Test
  void gzipTrailerIsReadAlthoughTheRestoredStateWritesOtherBytes() throws IOException {
    for (int length = 470; length < 1_050; length++) {
      byte[] expected = Arrays.copyOf(content, length);
      ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
      try (OutputStream output = new GZIPOutputStream(snapshot)) {
        output.write(expected);
      }
      ContentReader reader = input -> new GZIPInputStream(input).readNBytes(expected.length);

      StateMachine restored =
          new CheckedFactory(createFactory(reader))
              .restoreSnapshot(
                  new DataInputStream(new ByteArrayInputStream(snapshot.toByteArray())));

      assertThat(restored.executeQuery(new byte[0])).isEqualTo(expected);
    }
  }

  private Path writeBackupFile() throws IOException {
    Path file = directory.resolve("state.backup");
    try (OutputStream output = Files.newOutputStream(file)) {
      BackupWriter.startFile(backup, output).finishFile();
    }
    return file;
  }

  private ConstantMachine createFactory(ContentReader reader) {
    return new ConstantMachine(content, reader);
  }

  private byte[] restoreContent(ContentReader reader) throws IOException {
    try (SunlogNode node = SunlogNode.start(configuration, createFactory(reader))) {
      return new AsyncNodeSession(node, Duration.ofMinutes(1)).submitQuery(new byte[1]).join();
    }
  }
}
