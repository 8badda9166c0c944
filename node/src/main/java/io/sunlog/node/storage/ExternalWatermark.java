package io.sunlog.node.storage;

import static io.sunlog.core.model.support.Invariants.checkInvariant;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.model.disk.LostState;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.state.durable.Metadata;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a voter's last durable metadata and log position in a {@link RuntimeDirectory}, where a
 * rollback of the data volume does not change them.
 *
 * <p>Only a voter writes the file, before each acknowledgement. A learner has promised nothing, so
 * a start on an empty, copied or old directory leaves the evidence intact. Each write fills one of
 * the file's two slots, and after the fsync the other one. So the acknowledged state survives a
 * torn write and the corruption of either slot, which a reader cannot distinguish.
 *
 * <p>A copy of the cluster selects the same file. So the writer holds a lock, and never replaces a
 * state that exposes a directory which its own would pass.
 *
 * <p>The file has no header, and its slots start at the offsets 0 and 8,192. Each is a record with
 * a sequence number, the last entry's term and index (8 bytes each), and the metadata.
 */
final class ExternalWatermark implements Closeable {
  static final int SLOT_BYTES = 8 << 10;

  private static final String NAME_PREFIX = "watermark-";
  private static final String LOCK_PREFIX = "lock-";
  private static final int FIELD_BYTES = 3 * Long.BYTES;
  private static final int MAX_LABEL_LENGTH = 64;

  /** A failure of the runtime directory, and not of the data directory. */
  static final class UnusableException extends IOException {
    private static final long serialVersionUID = 1;

    UnusableException(String path, IOException cause) {
      super(
          ("cannot keep the rollback watermark in %s, so this replica can acknowledge nothing;"
                  + " repair that, or set %s to another writable directory outside the data volume:"
                  + " %s")
              .formatted(path, RuntimeDirectory.VARIABLE_NAME, cause),
          cause);
    }
  }

  private record Slot(long sequence, LostState state) {}

  private final @Nullable FileSystem directory;
  private final StorageIdentity identity;
  private final ByteBuffer buffer = ByteBuffer.allocate(SLOT_BYTES);

  /** Null until this start has become a voter. */
  private FileSystem.@Nullable File file;

  private @Nullable Closeable lock;
  private String fileName = "";
  private long sequence;

  /** The name of the file that {@link #verifyLog} has looked for, until it is opened. */
  private String verifiedName = "";

  /** That file's sequence number then, or -1 if it was absent or corrupt. */
  private long verifiedSequence = -1;

  /** {@code directory} is null only if no replica acknowledges the writes, as in a restore. */
  ExternalWatermark(@Nullable FileSystem directory, StorageIdentity identity) {
    this.directory = directory;
    this.identity = identity;
  }

  /**
   * Reports damage to {@code log} if its directory is behind the watermark, or that is corrupt.
   * Reaching the watermark excludes no rollback, as the replica may since have run elsewhere.
   *
   * @return the watermark's state if the directory is behind it
   */
  @Nullable LostState verifyLog(FileSystem dataDirectory, LogRecovery log) throws IOException {
    byte[] storedMetadata = log.getMetadata();
    if (directory == null || storedMetadata == null) {
      return null;
    }
    Metadata metadata =
        Metadata.decodeMetadata(
            new PeriodicMetadataFile(dataDirectory).readMetadata(storedMetadata));
    if (metadata.isRejoinRequired()) {
      return null;
    }
    String name = computeName(metadata);
    String path = directory.getPath(name);
    verifiedName = name;
    Slot slot;
    try (FileSystem.File existing = directory.openFile(name)) {
      slot = readNewestSlot(existing);
    } catch (NoSuchFileException _) {
      // The machine has restarted, or the replica has not voted on it with this format.
      LegacyMark.verifyLog(directory, dataDirectory, identity, log);
      return null;
    } catch (IOException e) {
      throw new UnusableException(path, e);
    }
    if (slot == null) {
      log.reportRollback(path, "nothing, because it is corrupt");
      return null;
    }
    verifiedSequence = slot.sequence();
    LogPosition position = slot.state().lastPosition();
    Metadata marked = Metadata.decodeMetadata(slot.state().metadata());
    Epoch.Relation relation = metadata.getEpoch().getRelationTo(marked.getEpoch());
    if (relation == Epoch.Relation.DESCENDANT) {
      // A recovery has accepted the loss, and its terms can be lower than those of a lost disk.
      return null;
    }
    if (relation == Epoch.Relation.SAME
        && !position.isAfter(log.getHighestPosition())
        && metadata.getTerm() >= marked.getTerm()
        && !marked.getMark(position).isAfter(metadata.getMark(log.getHighestPosition()))) {
      return null;
    }
    log.reportRollback(
        path,
        "this replica had reached index %d of term %d in epoch %s, at %s"
            .formatted(
                position.index(), position.term(), marked.getEpoch(), marked.getMark(position)));
    return slot.state();
  }

  /** See {@link LegacyMark#findCopyEvidence}. */
  @Nullable String findLegacyCopyEvidence(FileSystem dataDirectory, @Nullable String listenAddress)
      throws IOException {
    return directory == null
        ? null
        : LegacyMark.findCopyEvidence(directory, dataDirectory, identity, listenAddress);
  }

  /** Call this after each fsync of {@code log}, before anything reports that as durable. */
  void recordWrite(LogWriter log, boolean metadataChanged) throws UnusableException {
    byte[] storedMetadata = log.getMetadata();
    if (directory == null || storedMetadata == null) {
      return;
    }
    try {
      if (metadataChanged) {
        selectFile(directory, Metadata.decodeMetadata(storedMetadata), log);
      }
      if (file != null) {
        sequence++;
        ByteBuffer slot = encodeSlot(log, storedMetadata);
        file.write(slot.duplicate(), sequence % 2 * SLOT_BYTES);
        file.sync();
        // The next write begins with this slot, so one slot is durable at all times.
        file.write(slot, (sequence + 1) % 2 * SLOT_BYTES);
      }
    } catch (IOException e) {
      throw new UnusableException(directory.getPath(fileName), e);
    }
  }

  @Override
  public void close() throws IOException {
    try (Closeable _ = lock;
        FileSystem.File _ = file) {
      lock = null;
      file = null;
    }
  }

  /** Opens the file at the promotion to voter, and creates it again if something has deleted it. */
  private void selectFile(FileSystem directory, Metadata metadata, LogWriter log)
      throws IOException {
    if (file == null && (metadata.isRejoinRequired() || metadata.getStartMark() != null)) {
      return;
    }
    String name = computeName(metadata);
    if (file != null && name.equals(fileName) && hasFile(directory)) {
      return;
    }
    close();
    fileName = name;
    lock = directory.tryLockFile(LOCK_PREFIX + name);
    if (lock == null) {
      throw new IOException("a running copy of this replica has locked it");
    }
    if (!hasFile(directory)) {
      verifiedName = "";
      TemporaryFile.publishFile(
          directory, name, encodeSlot(log, Objects.requireNonNull(log.getMetadata())));
    }
    file = directory.openFile(name);
    Slot slot = readNewestSlot(file);
    if (slot != null) {
      if (name.equals(verifiedName) && slot.sequence() != verifiedSequence) {
        throw new IOException("a copy of this replica has written it since this start");
      }
      checkReplaceable(Metadata.decodeMetadata(slot.state().metadata()), metadata);
    }
    verifiedName = "";
    sequence = slot == null ? 0 : slot.sequence();
  }

  private boolean hasFile(FileSystem directory) throws IOException {
    try {
      var _ = directory.readFileSize(fileName);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Within one cluster, a voter's epoch and its rejoin entry never return to earlier ones. */
  private static void checkReplaceable(Metadata marked, Metadata metadata) throws IOException {
    Epoch.Relation relation = metadata.getEpoch().getRelationTo(marked.getEpoch());
    LogPosition markedRejoin = marked.getMark(LogPosition.ORIGIN).rejoin();
    if (relation == Epoch.Relation.ANCESTOR
        || (relation == Epoch.Relation.SAME
            && markedRejoin.isAfter(metadata.getMark(LogPosition.ORIGIN).rejoin()))) {
      throw new IOException(
          ("it belongs to a copy of this replica that joined epoch %s at index %d; delete it only"
                  + " if that copy never starts again")
              .formatted(marked.getEpoch(), markedRejoin.index()));
    }
  }

  private ByteBuffer encodeSlot(LogWriter log, byte[] metadata) {
    checkInvariant(
        Records.HEADER_BYTES + FIELD_BYTES + metadata.length <= SLOT_BYTES,
        "metadata of %d bytes exceeds the watermark's slot of %d",
        metadata.length,
        SLOT_BYTES);
    LogPosition position = log.getLastPosition();
    int start = Records.beginRecord(buffer.clear());
    buffer.putLong(sequence).putLong(position.term()).putLong(position.index()).put(metadata);
    Records.endRecord(buffer, start);
    return buffer.flip();
  }

  private static @Nullable Slot readNewestSlot(FileSystem.File file) throws IOException {
    Slot newest = null;
    for (long offset : new long[] {0, SLOT_BYTES}) {
      ByteBuffer body = Records.readRecord(Records.readRange(file, offset, SLOT_BYTES));
      if (body != null && body.remaining() > FIELD_BYTES) {
        long slotSequence = body.getLong();
        LogPosition position = new LogPosition(body.getLong(), body.getLong());
        if (newest == null || slotSequence > newest.sequence()) {
          byte[] metadata = Records.readBytes(body, body.remaining());
          newest = new Slot(slotSequence, new LostState(metadata, position));
        }
      }
    }
    return newest;
  }

  /**
   * The bootstrap's random id identifies the log. The log id would not: several logs can derive it
   * from one cluster id, and a directory without one takes a configured one.
   */
  private String computeName(Metadata metadata) {
    String key =
        String.join(
            "\0",
            identity.clusterId(),
            Long.toString(metadata.getEpoch().getRootId()),
            identity.replicaId());
    String label = identity.replicaId().replaceAll("[^A-Za-z0-9._-]", "_");
    return NAME_PREFIX
        + label.substring(0, Math.min(label.length(), MAX_LABEL_LENGTH))
        + "-"
        + UUID.nameUUIDFromBytes(key.getBytes(UTF_8));
  }
}
