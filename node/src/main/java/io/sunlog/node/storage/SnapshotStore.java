package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.node.storage.SnapshotDataFile.CorruptionException;
import io.sunlog.statemachine.Snapshot;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots: manifests, and the data files that they share. A data file is durable before a
 * manifest names it, and is deleted only when no durable manifest does. Only {@link #readChunk} and
 * {@link #deleteUnusedManifests} may run concurrently with the other methods.
 */
final class SnapshotStore implements Closeable {
  private static final String INCOMING_NAME = FileKind.SNAPSHOT_DATA.getName() + "incoming";
  private static final long NO_FILE = -1;

  /** The shared content that each snapshot verifies, in rotation, to rewrite a corrupt file. */
  private static final long SCRUB_BYTES = 16 << 20;

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<Long, SnapshotManifest> manifests =
      new ConcurrentSkipListMap<>();
  private final ArrayDeque<SnapshotDataFile> scrubQueue = new ArrayDeque<>();
  private StoredParts storedParts = StoredParts.createEmpty();
  private @Nullable TemporaryFile incoming;
  private long lastFileNumber;
  private long scrubOffset;

  SnapshotStore(FileSystem fileSystem) throws IOException {
    this.fileSystem = fileSystem;
    List<Long> numbers = FileKind.SNAPSHOT_DATA.findNumbers(fileSystem.listFiles());
    lastFileNumber = numbers.isEmpty() ? 0 : numbers.getLast();
  }

  /**
   * Verifies the snapshot at {@code index} with all its data files, and makes it available.
   *
   * @throws CorruptionException if a file is corrupt or missing
   */
  SnapshotDescriptor openSnapshot(long index) throws IOException {
    String name = FileKind.SNAPSHOT.getName(index);
    SnapshotManifest manifest;
    try (FileSystem.File file = fileSystem.openFile(name)) {
      manifest = SnapshotManifest.readFile(file, fileSystem.getPath(name));
    }
    if (manifest == null || manifest.getPosition().index() != index) {
      throw new CorruptionException(
          fileSystem.getPath(name) + " is corrupt: a checksum from offset 0 on does not match");
    }
    for (SnapshotDataFile data : manifest.getFiles().values()) {
      verifyDataFile(data, 0, data.contentBytes());
    }
    manifests.put(index, manifest);
    return manifest.getDescriptor();
  }

  /** Passes the content of the available {@code snapshot} to {@code reader}. */
  void readContent(SnapshotDescriptor snapshot, SnapshotReader reader) throws IOException {
    SnapshotManifest manifest = Objects.requireNonNull(manifests.get(snapshot.position().index()));
    storedParts = StoredParts.createEmpty();
    SnapshotInput input = new SnapshotInput(fileSystem, manifest, 0, manifest.getContentBytes());
    try (input) {
      reader.readFrom(new DataInputStream(input));
      input.rewindInput();
      storedParts = StoredParts.locateParts(manifest, reader.getRestoredParts(), input);
    } catch (IOException | RuntimeException e) {
      if (input.hasReadFailed() || e instanceof UnsupportedVersionException) {
        throw e;
      }
      throw new IOException(
          fileSystem.getPath(manifest.getName()) + " has content that cannot be restored: " + e, e);
    }
  }

  DiskEvent.SnapshotSaved saveSnapshot(LogPosition position, Snapshot content) throws IOException {
    long fileNumber = ++lastFileNumber;
    StoredParts saved;
    try (TemporaryFile file =
        new TemporaryFile(fileSystem, FileKind.SNAPSHOT_DATA.getName(fileNumber))) {
      saved =
          storedParts.writeNextSnapshot(
              file, fileNumber, position, content.getParts(), scrubSharedFiles());
    }
    publishManifest(saved.getManifest());
    // A state that was captured before an install has been replaced, and so have its parts.
    if (position.index() >= storedParts.getManifest().getPosition().index()) {
      storedParts = saved;
    }
    return new DiskEvent.SnapshotSaved(
        saved.getManifest().getDescriptor(), saved.getChangedBytes());
  }

  /** Returns a range of the one data file that the snapshot's content would make. */
  byte[] readChunk(DiskRequest.ReadSnapshotChunk request) throws IOException {
    long index = request.snapshot().position().index();
    SnapshotManifest manifest = manifests.get(index);
    if (manifest == null || !manifest.getDescriptor().equals(request.snapshot())) {
      return new byte[0];
    }
    try {
      return encodeChunk(manifest, request.offset(), request.maxBytes());
    } catch (NoSuchFileException e) {
      if (manifest.equals(manifests.get(index))) {
        throw e;
      }
      return new byte[0]; // The snapshot has been deleted meanwhile.
    }
  }

  /** Ignores a chunk that does not continue the file; {@link #installSnapshot} then fails. */
  void writeChunk(long offset, byte[] data) throws IOException {
    if (offset == 0) {
      close();
      incoming = new TemporaryFile(fileSystem, INCOMING_NAME);
    }
    if (incoming != null && incoming.getSize() == offset) {
      incoming.appendBytes(ByteBuffer.wrap(data));
    }
  }

  /** Returns whether the incoming file was {@code expected}, and has been published and read. */
  boolean installSnapshot(SnapshotDescriptor expected, SnapshotReader reader) throws IOException {
    if (incoming == null) {
      return false;
    }
    try (TemporaryFile file = incoming) {
      incoming = null;
      SnapshotDataFile data = verifyIncomingFile(file.getName(), expected);
      if (data == null) {
        fileSystem.deleteFile(file.getName());
        return false;
      }
      file.publishAs(data.getName());
      publishManifest(SnapshotManifest.createForFile(data));
    }
    readContent(expected, reader);
    return true;
  }

  void deleteSnapshots(long beforeIndex, Set<Long> keptIndexes) throws IOException {
    manifests.headMap(beforeIndex).keySet().retainAll(keptIndexes);
    if (!manifests.containsKey(storedParts.getManifest().getPosition().index())) {
      storedParts = StoredParts.createEmpty();
    }
    deleteUnusedFiles();
  }

  /** Deletes the manifests that are not available, and then the data files that none names. */
  void deleteUnusedFiles() throws IOException {
    List<String> names = fileSystem.listFiles();
    deleteUnusedManifests(names);
    Set<Long> usedNumbers = new HashSet<>(storedParts.getManifest().getFiles().keySet());
    manifests.values().forEach(manifest -> usedNumbers.addAll(manifest.getFiles().keySet()));
    List<Long> unusedNumbers = FileKind.SNAPSHOT_DATA.findNumbers(names);
    unusedNumbers.removeAll(usedNumbers);
    if (!unusedNumbers.isEmpty()) {
      fileSystem.syncDirectory();
    }
    for (long number : unusedNumbers) {
      fileSystem.deleteFile(FileKind.SNAPSHOT_DATA.getName(number));
    }
  }

  /** Deletes the manifests among {@code names} that are damaged or no longer available. */
  synchronized void deleteUnusedManifests(List<String> names) throws IOException {
    for (long index : FileKind.SNAPSHOT.findNumbers(names)) {
      if (!manifests.containsKey(index)) {
        fileSystem.deleteFile(FileKind.SNAPSHOT.getName(index));
      }
    }
  }

  @Override
  public void close() throws IOException {
    if (incoming != null) {
      incoming.close();
    }
  }

  private synchronized void publishManifest(SnapshotManifest manifest) throws IOException {
    TemporaryFile.publishFile(fileSystem, manifest.getName(), manifest.encodeFile());
    manifests.put(manifest.getPosition().index(), manifest);
  }

  private byte[] encodeChunk(SnapshotManifest manifest, long offset, int maxBytes)
      throws IOException {
    SnapshotDataFile transferred = manifest.getTransferFile();
    int length = Math.clamp(transferred.getSizeBytes() - offset, 0, maxBytes);
    if (length == 0) {
      return new byte[0];
    }
    long blockOffset = offset - SnapshotDataFile.HEADER_BYTES;
    long firstBlock = Math.max(0, blockOffset) / SnapshotDataFile.BLOCK_BYTES;
    long endBlock = Math.ceilDiv(Math.max(0, blockOffset + length), SnapshotDataFile.BLOCK_BYTES);
    long from = firstBlock * SnapshotDataFile.BLOCK_CONTENT_BYTES;
    long to = Math.min(endBlock * SnapshotDataFile.BLOCK_CONTENT_BYTES, transferred.contentBytes());
    byte[] content = new byte[(int) (to - from)];
    try (SnapshotInput input = new SnapshotInput(fileSystem, manifest, from, to)) {
      new DataInputStream(input).readFully(content);
    }
    ByteBuffer encoded =
        ByteBuffer.allocate(
            SnapshotDataFile.HEADER_BYTES + (int) SnapshotDataFile.getEncodedBytes(to - from));
    encoded.put(transferred.encodeHeader());
    transferred.encodeBlocks(ByteBuffer.wrap(content), firstBlock, encoded);
    int start = (int) (offset - firstBlock * SnapshotDataFile.BLOCK_BYTES);
    return Arrays.copyOfRange(encoded.array(), start, start + length);
  }

  private @Nullable SnapshotDataFile verifyIncomingFile(String name, SnapshotDescriptor expected)
      throws IOException {
    String path = fileSystem.getPath(name);
    try (FileSystem.File file = fileSystem.openFile(name)) {
      SnapshotDataFile data = SnapshotDataFile.readHeader(file, path, ++lastFileNumber);
      if (data == null
          || !expected.equals(new SnapshotDescriptor(data.position(), data.getSizeBytes()))) {
        return null;
      }
      data.verifyContent(file, path, 0, data.contentBytes());
      return data;
    } catch (CorruptionException _) {
      return null;
    }
  }

  private void verifyDataFile(SnapshotDataFile data, long from, long to) throws IOException {
    String path = fileSystem.getPath(data.getName());
    try (FileSystem.File file = fileSystem.openFile(data.getName())) {
      data.verifyContent(file, path, from, to);
    } catch (NoSuchFileException _) {
      throw new CorruptionException(path + " is missing");
    }
  }

  /** Verifies the next range of the stored parts, and returns its file's number if corrupt. */
  private long scrubSharedFiles() throws IOException {
    Collection<SnapshotDataFile> files = storedParts.getManifest().getFiles().values();
    if (!files.contains(scrubQueue.peekFirst())) {
      scrubOffset = 0;
    }
    scrubQueue.retainAll(files);
    if (scrubQueue.isEmpty()) {
      scrubQueue.addAll(files);
    }
    SnapshotDataFile data = scrubQueue.pollFirst();
    if (data == null) {
      return NO_FILE;
    }
    long from = scrubOffset;
    long to = Math.min(from + SCRUB_BYTES, data.contentBytes());
    scrubOffset = to < data.contentBytes() ? to : 0;
    if (scrubOffset > 0) {
      scrubQueue.addFirst(data);
    }
    try {
      verifyDataFile(data, from, to);
      return NO_FILE;
    } catch (CorruptionException _) {
      return data.number();
    }
  }
}
