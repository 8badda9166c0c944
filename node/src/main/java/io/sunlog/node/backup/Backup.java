package io.sunlog.node.backup;

import io.sunlog.core.apply.StateImage;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UTFDataFormatException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Instant;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the cluster {@code clusterId} at one log index. docs/storage.md describes
 * the file.
 */
public record Backup(String clusterId, Instant creationTime, StateImage image) {
  private static final int MAGIC = 0x534c424b;
  private static final int FORMAT_VERSION = 1;
  private static final int DIGEST_BYTES = 32;
  private static final int BUFFER_BYTES = 64 << 10;

  /** Writes the file's bytes to {@code output} in steps of about 64 KiB, and leaves it open. */
  public void writeTo(OutputStream output) throws IOException {
    MessageDigest digest = createDigest();
    DataOutputStream data =
        new DataOutputStream(
            new BufferedOutputStream(new DigestOutputStream(output, digest), BUFFER_BYTES));
    data.writeInt(MAGIC);
    data.writeInt(FORMAT_VERSION);
    data.writeUTF(clusterId);
    data.writeLong(creationTime.toEpochMilli());
    data.writeLong(image.index());
    data.writeLong(image.logTimeMillis());
    image.stateMachine().writeTo(data);
    data.flush();
    output.write(digest.digest());
  }

  /**
   * Verifies all of {@code file}. The result's state is read from the file when it is written.
   *
   * @throws IOException also if the file is no backup, has another version, or is damaged
   */
  public static Backup readFile(Path file) throws IOException {
    return readFile(file, null);
  }

  /** Like {@link #readFile(Path)}, but also refuses a state that {@code factory} cannot restore. */
  public static Backup readFile(Path file, @Nullable StateMachineFactory factory)
      throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    }
    try (FileChannel channel = FileChannel.open(file)) {
      DataInputStream input = new DataInputStream(Channels.newInputStream(channel));
      if (channel.size() < 2 * Integer.BYTES || input.readInt() != MAGIC) {
        throw new IOException(file + " is not a sunlog backup");
      }
      int version = input.readInt();
      if (version != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + version + "; expected version " + FORMAT_VERSION);
      }
      copyContent(file, 0, OutputStream.nullOutputStream());
      String clusterId = input.readUTF();
      Instant creationTime = Instant.ofEpochMilli(input.readLong());
      long index = input.readLong();
      long logTimeMillis = input.readLong();
      long stateOffset = channel.position();
      if (factory != null) {
        validateState(
            file, new DataInputStream(new BufferedInputStream(input, BUFFER_BYTES)), factory);
      }
      return new Backup(
          clusterId,
          creationTime,
          new StateImage(index, logTimeMillis, output -> copyContent(file, stateOffset, output)));
    } catch (EOFException | UTFDataFormatException e) {
      throw new IOException(file + " has a malformed header", e);
    }
  }

  private static void validateState(Path file, DataInputStream input, StateMachineFactory factory)
      throws IOException {
    try {
      var _ = factory.restoreSnapshot(input);
      if (input.readNBytes(DIGEST_BYTES + 1).length != DIGEST_BYTES) {
        throw new IOException("it does not end at the digest");
      }
    } catch (IOException e) {
      String cause = e instanceof EOFException ? "it is incomplete" : e.getMessage();
      throw new IOException(file + " has a state that cannot be restored: " + cause, e);
    }
  }

  /** Copies the bytes from {@code offset} up to the digest, and then verifies the whole file. */
  private static void copyContent(Path file, long offset, OutputStream output) throws IOException {
    MessageDigest digest = createDigest();
    long remainingBytes = Files.size(file) - DIGEST_BYTES - offset;
    try (InputStream input = Files.newInputStream(file)) {
      digest.update(input.readNBytes(Math.toIntExact(offset)));
      byte[] buffer = new byte[BUFFER_BYTES];
      int length;
      do {
        length = input.readNBytes(buffer, 0, Math.clamp(remainingBytes, 0, BUFFER_BYTES));
        digest.update(buffer, 0, length);
        output.write(buffer, 0, length);
        remainingBytes -= length;
      } while (length > 0);
      if (!Arrays.equals(digest.digest(), input.readNBytes(DIGEST_BYTES))) {
        throw new IOException(file + " is truncated or corrupt: its SHA-256 does not match");
      }
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has SHA-256", e);
    }
  }
}
