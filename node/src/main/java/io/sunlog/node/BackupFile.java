package io.sunlog.node;

import io.sunlog.core.execution.machine.CheckedFactory;
import io.sunlog.core.execution.machine.LostIndexes;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload.ClusterVersion;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.model.support.Versions;
import io.sunlog.statemachine.PagedStateMachineFactory;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UTFDataFormatException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A backup file whose digest has been verified. It holds no open descriptor. */
public final class BackupFile {
  /** Writes the bytes of a backup file. */
  @FunctionalInterface
  public interface Content {
    void writeTo(OutputStream output) throws IOException;
  }

  private Path file;
  private final Backup backup;
  private final long stateOffset;
  private final long feedOffset;
  private final long firstFeedIndex;
  private final @Nullable Membership membership;

  /**
   * The digest of the bytes before the feed, so that a copy of the state need not read the feed.
   */
  private final byte[] stateDigest;

  /** Parses the header from the position of {@code channel}, and then the trailer. */
  private BackupFile(Path file, FileChannel channel, int version) throws IOException {
    this.file = file;
    DataInputStream input = new DataInputStream(Channels.newInputStream(channel));
    backup =
        new Backup(
            input.readUTF(),
            Instant.ofEpochMilli(input.readLong()),
            new StateImage(
                input.readLong(),
                input.readLong(),
                version == BackupFormat.STATE_ONLY_VERSION
                    ? StateMachine.INITIAL_VERSION
                    : input.readInt(),
                this::copyState,
                version > BackupFormat.VERSION_WITHOUT_LOST_INDEXES
                    ? LostIndexes.readIndexes(input)
                    : IndexSet.EMPTY),
            version > BackupFormat.VERSION_WITHOUT_NAME ? readName(input) : null);
    if (backup.image().version() < StateMachine.INITIAL_VERSION) {
      throw new IllegalArgumentException("the state's version is " + backup.image().version());
    }
    stateOffset = channel.position();
    long endOffset = channel.size() - BackupFormat.DIGEST_BYTES;
    if (version == BackupFormat.STATE_ONLY_VERSION) {
      feedOffset = endOffset;
      firstFeedIndex = backup.image().index() + 1;
    } else {
      endOffset -= BackupFormat.TRAILER_BYTES;
      channel.position(endOffset);
      feedOffset = input.readLong();
      firstFeedIndex = input.readLong();
    }
    if (feedOffset < stateOffset || feedOffset > endOffset) {
      throw new IllegalArgumentException("the feed's offset is " + feedOffset);
    }
    channel.position(0);
    stateDigest = copyRange(input, 0, feedOffset, OutputStream.nullOutputStream());
    membership = feedOffset == endOffset ? null : BackupFormat.readMembership(input);
  }

  /**
   * Reads all of {@code file}.
   *
   * @throws IOException also if the file is no backup, has an unknown version, or is damaged
   */
  public static BackupFile verifyFile(Path file) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new IOException(file + " is not a regular file");
    }
    try (FileChannel channel = FileChannel.open(file)) {
      DataInputStream input = new DataInputStream(Channels.newInputStream(channel));
      if (channel.size() < 2 * Integer.BYTES || input.readInt() != BackupFormat.MAGIC) {
        throw new IOException(file + " is not a sunlog backup");
      }
      int version = input.readInt();
      if (version < BackupFormat.STATE_ONLY_VERSION || version > BackupFormat.VERSION) {
        throw new IOException(
            "%s has format version %s; expected version %s to %s"
                .formatted(file, version, BackupFormat.STATE_ONLY_VERSION, BackupFormat.VERSION));
      }
      channel.position(0);
      long contentBytes = channel.size() - BackupFormat.DIGEST_BYTES;
      byte[] digest = copyRange(input, 0, contentBytes, OutputStream.nullOutputStream());
      requireDigest(file, digest, input.readNBytes(BackupFormat.DIGEST_BYTES));
      return new BackupFile(file, channel.position(2L * Integer.BYTES), version);
    } catch (EOFException | UTFDataFormatException | IllegalArgumentException e) {
      throw new IOException(file + " has a malformed header or trailer", e);
    }
  }

  /**
   * Creates {@code file} with mode 0600. It appears once it is complete, verified and durable.
   *
   * @throws FileAlreadyExistsException if {@code file} exists
   */
  public static BackupFile createFile(Path file, Content content) throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path directory = file.toAbsolutePath().resolveSibling("").toRealPath();
    Path temporary = Files.createTempFile(directory, ".sunlog-backup-", ".tmp");
    temporary.toFile().deleteOnExit();
    BackupFile backup;
    try (FileChannel channel = FileChannel.open(temporary, StandardOpenOption.WRITE)) {
      content.writeTo(Channels.newOutputStream(channel));
      channel.force(true);
      backup = verifyFile(temporary);
      backup.file = Files.move(temporary, file);
    } finally {
      Files.deleteIfExists(temporary);
    }
    try (FileChannel channel = FileChannel.open(directory)) {
      channel.force(true);
    }
    return backup;
  }

  public Path getPath() {
    return file;
  }

  /** Returns the backup, whose state is read from the file when it is written. */
  public Backup getBackup() {
    return backup;
  }

  /** Returns the replicas that the feed's entries name, or null if the file has no feed. */
  public @Nullable Membership findMembership() {
    return membership;
  }

  /**
   * Returns the index from which the feed has no gap up to the backup's index; that index plus 1 if
   * there is none. Records before a gap are readable too.
   */
  public long getFirstFeedIndex() {
    return firstFeedIndex;
  }

  /** Passes the feed's records from {@code fromIndex} to {@code visitor} until it returns false. */
  public void readFeed(long fromIndex, Predicate<AppliedEntry> visitor) throws IOException {
    if (membership == null) {
      return;
    }
    try (DataInputStream input = openInput(feedOffset)) {
      var _ = BackupFormat.readMembership(input);
      AppliedEntry record;
      do {
        record = BackupFormat.readRecord(input);
      } while (record != null && (record.entry().getIndex() < fromIndex || visitor.test(record)));
    } catch (EOFException | IllegalArgumentException e) {
      throw new IOException(file + " has a malformed change feed record", e);
    }
  }

  /** Returns the feed's first entry, or null if it has none. */
  public @Nullable LogEntry readFirstEntry() throws IOException {
    List<LogEntry> entries = new ArrayList<>();
    readFeed(
        1,
        record -> {
          entries.add(record.entry());
          return false;
        });
    return entries.isEmpty() ? null : entries.getFirst();
  }

  /** Throws if the feed lacks an entry between its first one and the state. */
  public void requireGaplessFeed() throws IOException {
    LogEntry firstEntry = readFirstEntry();
    if (firstEntry != null && firstEntry.getIndex() < firstFeedIndex) {
      throw new IOException(
          "the change feed of %s starts at index %s, but has a gap before index %s"
              .formatted(file, firstEntry.getIndex(), firstFeedIndex));
    }
  }

  void validateState(StateMachineFactory factory) throws IOException {
    UnsupportedVersionException.requireSupport(
        file.toString(),
        new ClusterVersion(Versions.MIN_PROTOCOL, backup.image().version()),
        ClusterVersion.getSupported(factory.createEmpty()));
    try (FileChannel channel = FileChannel.open(file).position(stateOffset)) {
      var input =
          new BufferedInputStream(
              new RangeInputStream(channel, feedOffset), BackupFormat.BUFFER_BYTES);
      if (factory instanceof PagedStateMachineFactory paged) {
        paged.verifySnapshot(new DataInputStream(input));
        if (input.available() > 0) {
          throw new IOException("its last " + input.available() + " bytes are not part of it");
        }
      } else {
        var _ = new CheckedFactory(factory).restoreSnapshot(new DataInputStream(input));
      }
    } catch (IOException e) {
      String cause = e instanceof EOFException ? "it is incomplete" : e.getMessage();
      throw new IOException(file + " has a state that cannot be restored: " + cause, e);
    }
  }

  private static @Nullable String readName(DataInputStream input) throws IOException {
    String name = input.readUTF();
    return name.isEmpty() ? null : name;
  }

  private DataInputStream openInput(long offset) throws IOException {
    return new DataInputStream(
        new BufferedInputStream(
            Channels.newInputStream(FileChannel.open(file).position(offset)),
            BackupFormat.BUFFER_BYTES));
  }

  private void copyState(OutputStream output) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      requireDigest(file, copyRange(input, stateOffset, feedOffset, output), stateDigest);
    }
  }

  /**
   * Copies a range of {@code input}, and returns the digest of all bytes before {@code endOffset}.
   */
  private static byte[] copyRange(
      InputStream input, long startOffset, long endOffset, OutputStream output) throws IOException {
    MessageDigest digest = Digests.createSha256();
    digest.update(input.readNBytes(Math.toIntExact(startOffset)));
    long remainingBytes = endOffset - startOffset;
    byte[] buffer = new byte[BackupFormat.BUFFER_BYTES];
    int length;
    do {
      length = input.readNBytes(buffer, 0, Math.clamp(remainingBytes, 0, buffer.length));
      digest.update(buffer, 0, length);
      output.write(buffer, 0, length);
      remainingBytes -= length;
    } while (length > 0);
    return digest.digest();
  }

  private static void requireDigest(Path file, byte[] actual, byte[] expected) throws IOException {
    if (!Arrays.equals(actual, expected)) {
      throw new IOException(file + " is truncated or corrupt: its SHA-256 does not match");
    }
  }

  /** Ends with the state, as the stream of a snapshot does. */
  private static final class RangeInputStream extends InputStream {
    private final FileChannel channel;
    private final long endOffset;

    RangeInputStream(FileChannel channel, long endOffset) {
      this.channel = channel;
      this.endOffset = endOffset;
    }

    @Override
    public int available() throws IOException {
      return Math.clamp(endOffset - channel.position(), 0, Integer.MAX_VALUE);
    }

    @Override
    public int read() throws IOException {
      byte[] bytes = readNBytes(1);
      return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
    }

    @Override
    public int read(byte[] bytes, int start, int length) throws IOException {
      int byteCount = Math.min(length, available());
      return length > 0 && byteCount == 0
          ? -1
          : channel.read(ByteBuffer.wrap(bytes, start, byteCount));
    }
  }
}
