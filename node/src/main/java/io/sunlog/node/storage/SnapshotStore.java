package io.sunlog.node.storage;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.disk.SnapshotReader;
import io.sunlog.core.model.disk.UnsupportedVersionException;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.node.storage.SnapshotDataFile.CorruptionException;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The snapshots: manifests, and the data files that they share. A data file is durable before a
 * manifest names it, and is deleted only when no durable manifest does. Only {@link #readChunk},
 * {@link #requireFullVerification}, {@link #deleteUnusedManifests}, {@link #getObsoleteFiles},
 * {@link #revokePins} and {@link #computeUsage} may run concurrently with the other methods.
 */
final class SnapshotStore implements Closeable {

  /** While this empty file exists, a start verifies all of a paged state. */
  private static final String SUSPECT_FILE = "verify-snapshot";

  /** The shared content that each snapshot verifies, in rotation, to rewrite a corrupt file. */
  private static final long SCRUB_BYTES = 16 << 20;

  private final FileSystem fileSystem;
  private final ConcurrentNavigableMap<Long, SnapshotContent> snapshots =
      new ConcurrentSkipListMap<>();

  /** A paged state may still read a snapshot that another with the same index has replaced. */
  private final List<SnapshotManifest> replacedManifests = new ArrayList<>();

  /**
   * The snapshots that only a peer's transfer needs, by index. Only these pins keep their files.
   */
  private final Map<Long, SnapshotPin> transferPins = new HashMap<>();

  private final Set<Long> damagedFileNumbers = ConcurrentHashMap.newKeySet();
  private final ObsoleteDataFiles obsoleteFiles;
  private final ArrayDeque<SnapshotDataFile> scrubQueue = new ArrayDeque<>();
  private StoredParts storedParts = StoredParts.createEmpty();
  private final IncomingSnapshot incoming;
  private long lastFileNumber;
  private long scrubOffset;

  /** The data files of the snapshots that the last deletion has kept. */
  private volatile long keptFileBytes;

  SnapshotStore(FileSystem fileSystem) throws IOException {
    this.fileSystem = fileSystem;
    List<Long> numbers = FileKind.SNAPSHOT_DATA.findNumbers(fileSystem.listFiles());
    lastFileNumber = numbers.isEmpty() ? 0 : numbers.getLast();
    obsoleteFiles = new ObsoleteDataFiles(fileSystem);
    incoming = new IncomingSnapshot(fileSystem, () -> ++lastFileNumber);
  }

  /**
   * Verifies the snapshot at {@code index} with all its data files, and makes it available.
   *
   * @throws CorruptionException if a file is corrupt or missing
   */
  SnapshotDescriptor openSnapshot(long index) throws IOException {
    return openSnapshot(index, /* verifiesContent= */ true);
  }

  /**
   * Opens the snapshot at {@code index}, and passes it to {@code reader}, which is paged. Only the
   * files' headers and the bytes that it reads are verified.
   *
   * @throws CorruptionException if one of those is corrupt, or a file is missing
   */
  SnapshotDescriptor openPagedSnapshot(long index, SnapshotReader reader) throws IOException {
    SnapshotDescriptor snapshot =
        openSnapshot(index, fileSystem.listFiles().contains(SUSPECT_FILE));
    try {
      readContent(snapshot, reader);
    } catch (CorruptionException e) {
      snapshots.remove(index);
      throw e;
    }
    return snapshot;
  }

  /** Makes each start verify all of a paged state, until {@link #endFullVerification}. */
  void requireFullVerification() throws IOException {
    TemporaryFile.publishFile(fileSystem, SUSPECT_FILE, ByteBuffer.allocate(0));
  }

  /** Call it when the newest snapshot is known to be intact. */
  void endFullVerification() throws IOException {
    if (fileSystem.listFiles().contains(SUSPECT_FILE)) {
      fileSystem.deleteFile(SUSPECT_FILE);
    }
  }

  ObsoleteDataFiles getObsoleteFiles() {
    return obsoleteFiles;
  }

  /**
   * The files of a save or a transfer in progress count as the next snapshot. {@code spilledBytes}
   * is null if the state has no spill file.
   */
  VolumeBudget.Usage computeUsage(@Nullable LongSupplier spilledBytes, long logBytes) {
    Map.Entry<Long, SnapshotContent> latest = snapshots.lastEntry();
    long latestBytes = latest == null ? 0 : latest.getValue().getManifest().getContentBytes();
    return new VolumeBudget.Usage(
        keptFileBytes + obsoleteFiles.getPinnedBytes(),
        Math.max(latestBytes, incoming.getContentBytes()),
        spilledBytes == null ? 0 : spilledBytes.getAsLong(),
        spilledBytes != null && latest != null && latest.getValue().isPaged() ? latestBytes : 0,
        logBytes);
  }

  private SnapshotDescriptor openSnapshot(long index, boolean verifiesContent) throws IOException {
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
      data.verifyContent(fileSystem, 0, verifiesContent ? data.contentBytes() : 0);
    }
    snapshots.put(index, new SnapshotContent(fileSystem, manifest, damagedFileNumbers));
    return manifest.getDescriptor();
  }

  /** Passes the content of the available {@code snapshot} to {@code reader}. */
  void readContent(SnapshotDescriptor snapshot, SnapshotReader reader) throws IOException {
    SnapshotContent content = Objects.requireNonNull(snapshots.get(snapshot.position().index()));
    SnapshotManifest manifest = content.getManifest();
    storedParts = StoredParts.createEmpty();
    try (SnapshotInput input = new SnapshotInput(content, 0, manifest.getContentBytes())) {
      reader.readFrom(new DataInputStream(input), input::getRemainingRange);
      storedParts = StoredParts.locateParts(content, reader.getRestoredParts(), input);
    } catch (IOException | RuntimeException e) {
      // An error of a file is not one of the parser.
      IOException readFailure = content.getLastFailure();
      if (readFailure != null) {
        throw readFailure;
      }
      if (e instanceof UnsupportedVersionException unsupported) {
        throw unsupported.withFile(fileSystem.getPath(manifest.getName()));
      }
      throw new IOException(
          fileSystem.getPath(manifest.getName()) + " has content that cannot be restored: " + e, e);
    }
  }

  /**
   * Passes the available {@code snapshot} to {@code reader}, for a temporary state beside the one
   * that uses it. Returns false if a read fails.
   */
  boolean readCopy(SnapshotDescriptor snapshot, SnapshotReader reader) {
    SnapshotContent copy =
        Objects.requireNonNull(snapshots.get(snapshot.position().index())).createCopy();
    try (SnapshotInput input = new SnapshotInput(copy, 0, copy.getManifest().getContentBytes())) {
      reader.readFrom(new DataInputStream(input), input::getRemainingRange);
      return true;
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  /**
   * The snapshot's data files get at most {@code maxUnusedBytes} besides its content. {@code
   * logLimitBytes} is only passed on. {@code growthListener} runs while the new data file grows.
   */
  DiskEvent.SnapshotSaved saveSnapshot(
      LogPosition position,
      Snapshot content,
      long maxUnusedBytes,
      long logLimitBytes,
      GrowthListener growthListener)
      throws IOException {
    long fileNumber = ++lastFileNumber;
    scrubSharedFiles();
    StoredParts saved;
    try (TemporaryFile file =
        new TemporaryFile(fileSystem, FileKind.SNAPSHOT_DATA.getName(fileNumber), growthListener)) {
      saved =
          storedParts.writeNextSnapshot(
              file,
              fileNumber,
              position,
              content.getParts(),
              Set.copyOf(damagedFileNumbers),
              maxUnusedBytes);
    }
    SnapshotContent stored = publishManifest(saved.getManifest());
    if (content instanceof PagedSnapshot paged) {
      paged.markSaved(stored.getRange());
      replacedManifests.removeIf(manifest -> manifest.getPosition().index() == position.index());
    }
    // A state that was captured before an install has been replaced, and so have its parts.
    if (position.index() >= storedParts.getManifest().getPosition().index()) {
      storedParts = saved;
    }
    return new DiskEvent.SnapshotSaved(
        saved.getManifest().getDescriptor(), saved.getChangedBytes(), logLimitBytes);
  }

  /**
   * Answers a fetch of the file or the layout of {@code snapshot}, or returns null if it is gone.
   */
  Message.@Nullable Chunk readChunk(SnapshotDescriptor snapshot, Message.Fetch fetch)
      throws IOException {
    long index = snapshot.position().index();
    SnapshotContent content = snapshots.get(index);
    if (content == null || !content.getManifest().getDescriptor().equals(snapshot)) {
      return null;
    }
    try {
      return fetch.object() instanceof TransferObject.SnapshotLayout
          ? fetch.createChunk(content.getLayout())
          : new Message.Chunk(
              fetch.object(),
              fetch.offset(),
              snapshot.sizeBytes(),
              encodeChunk(content, fetch.offset(), fetch.maxBytes()));
    } catch (IOException e) {
      if (content.isPaged()
          || (e instanceof NoSuchFileException && !content.equals(snapshots.get(index)))) {
        return null; // The damage is being repaired, or the snapshot has been deleted.
      }
      throw e;
    }
  }

  IncomingSnapshot getIncoming() {
    return incoming;
  }

  /**
   * Returns whether the incoming snapshot was {@code expected}, and has been published and read.
   */
  boolean installSnapshot(SnapshotDescriptor expected, SnapshotReader reader) throws IOException {
    SnapshotManifest manifest = incoming.completeTransfer(expected);
    if (manifest == null) {
      return false;
    }
    var _ = publishManifest(manifest);
    endFullVerification();
    readContent(expected, reader);
    return true;
  }

  synchronized void deleteSnapshots(DiskRequest.DeleteSnapshots request) throws IOException {
    long beforeIndex = request.beforeIndex();
    Set<Long> neededIndexes = new HashSet<>(request.keptIndexes());
    neededIndexes.addAll(request.transferIndexes());
    snapshots.headMap(beforeIndex).keySet().retainAll(neededIndexes);
    closeUnusedTransferPins();
    snapshots
        .headMap(beforeIndex)
        .forEach(
            (index, content) -> {
              if (!request.keptIndexes().contains(index) && !transferPins.containsKey(index)) {
                SnapshotPin pin = obsoleteFiles.createPin();
                pin.restrictTo(List.of(content.getRange()));
                transferPins.put(index, pin);
              }
            });
    replacedManifests.removeIf(manifest -> !snapshots.containsKey(manifest.getPosition().index()));
    if (!snapshots.containsKey(storedParts.getManifest().getPosition().index())) {
      storedParts = StoredParts.createEmpty();
    }
    incoming.discardIfBefore(beforeIndex);
    deleteUnusedFiles();
  }

  /** Ends the peers' transfers of old snapshots, and the other pins that keep obsolete files. */
  synchronized void revokePins() throws IOException {
    snapshots.keySet().removeAll(transferPins.keySet());
    closeUnusedTransferPins();
    obsoleteFiles.deleteReleasedFiles(/* revokesPins= */ true);
  }

  /** Deletes the manifests that are not available, and then the data files that none names. */
  synchronized void deleteUnusedFiles() throws IOException {
    deleteUnusedManifests(fileSystem.listFiles());
    Map<Long, SnapshotDataFile> keptFiles = new HashMap<>(storedParts.getManifest().getFiles());
    snapshots.forEach(
        (index, content) -> {
          if (!transferPins.containsKey(index)) {
            keptFiles.putAll(content.getManifest().getFiles());
          }
        });
    replacedManifests.forEach(manifest -> keptFiles.putAll(manifest.getFiles()));
    Set<Long> usedNumbers = new HashSet<>(keptFiles.keySet());
    usedNumbers.addAll(incoming.getFileNumbers());
    damagedFileNumbers.retainAll(usedNumbers);
    keptFileBytes = keptFiles.values().stream().mapToLong(SnapshotDataFile::getSizeBytes).sum();
    obsoleteFiles.retainFiles(usedNumbers);
  }

  /** Deletes the manifests among {@code names} that are damaged or no longer available. */
  synchronized void deleteUnusedManifests(List<String> names) throws IOException {
    for (long index : FileKind.SNAPSHOT.findNumbers(names)) {
      if (!snapshots.containsKey(index)) {
        fileSystem.deleteFile(FileKind.SNAPSHOT.getName(index));
      }
    }
  }

  @Override
  public void close() throws IOException {
    incoming.close();
  }

  private synchronized SnapshotContent publishManifest(SnapshotManifest manifest)
      throws IOException {
    TemporaryFile.publishFile(fileSystem, manifest.getName(), manifest.encodeFile());
    SnapshotContent content = new SnapshotContent(fileSystem, manifest, damagedFileNumbers);
    SnapshotContent replaced = snapshots.put(manifest.getPosition().index(), content);
    SnapshotPin pin = transferPins.remove(manifest.getPosition().index());
    if (pin != null) {
      pin.close();
    } else if (replaced != null && replaced.isPaged()) {
      replacedManifests.add(replaced.getManifest());
    }
    return content;
  }

  /** Releases the files of the transfers' unavailable snapshots, after deleting their manifests. */
  private void closeUnusedTransferPins() throws IOException {
    for (long index : List.copyOf(transferPins.keySet())) {
      if (!snapshots.containsKey(index)) {
        fileSystem.deleteFile(FileKind.SNAPSHOT.getName(index));
        fileSystem.syncDirectory();
        Objects.requireNonNull(transferPins.remove(index)).close();
      }
    }
  }

  private static byte[] encodeChunk(SnapshotContent source, long offset, int maxBytes)
      throws IOException {
    SnapshotDataFile transferred = source.getManifest().getTransferFile();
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
    try (SnapshotInput input = new SnapshotInput(source, from, to)) {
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

  /** Verifies the next range of the stored parts, and records its damage. */
  private void scrubSharedFiles() throws IOException {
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
      return;
    }
    long from = scrubOffset;
    long to = Math.min(from + SCRUB_BYTES, data.contentBytes());
    scrubOffset = to < data.contentBytes() ? to : 0;
    if (scrubOffset > 0) {
      scrubQueue.addFirst(data);
    }
    try {
      data.verifyContent(fileSystem, from, to);
    } catch (IOException e) {
      SnapshotContent content = snapshots.get(storedParts.getManifest().getPosition().index());
      if (content != null && content.isPaged()) {
        content.locateDamage(new SnapshotManifest.Extent(data.number(), from, to - from));
      } else if (!(e instanceof CorruptionException)) {
        throw e;
      }
      damagedFileNumbers.add(data.number());
    }
  }
}
