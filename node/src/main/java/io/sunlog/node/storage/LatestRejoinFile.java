package io.sunlog.node.storage;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.state.Metadata;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the entry by which a replica last became a voter in the {@link RuntimeDirectory}. That
 * exposes a directory from before a wipe under any path and address. The file is named after the
 * formation and the generation, so neither another cluster with equal ids nor a recovered copy of
 * this one shares it.
 */
final class LatestRejoinFile {
  static final String NAME_PREFIX = "latest-rejoin-";

  /** {@code position} has a fixed width, so its order as a string is that of the log positions. */
  private record Rejoin(String fileName, String position) {}

  private final FileSystem runtimeDirectory;
  private final StorageIdentity identity;
  private final String dataPath;
  private @Nullable Rejoin recordedRejoin;
  private @Nullable LatestMarkFile recordedFile;

  LatestRejoinFile(FileSystem runtimeDirectory, StorageIdentity identity, String dataPath) {
    this.runtimeDirectory = runtimeDirectory;
    this.identity = identity;
    this.dataPath = dataPath;
  }

  /** Returns the evidence that the replica has rejoined after {@code encodedMetadata}, or null. */
  @Nullable String findLaterRejoin(byte[] encodedMetadata) {
    Rejoin rejoin = decodeRejoin(encodedMetadata);
    return rejoin == null
        ? null
        : selectFile(rejoin)
            .findEvidence(
                stored -> stored.compareTo(rejoin.position()) > 0,
                " says that this replica has since rejoined with another directory");
  }

  /** Call this before the replica can vote, or acknowledge as a voter, with that metadata. */
  void recordRejoin(byte[] encodedMetadata) {
    Rejoin rejoin = decodeRejoin(encodedMetadata);
    if (rejoin != null && !rejoin.equals(recordedRejoin)) {
      recordedRejoin = rejoin;
      recordedFile = selectFile(rejoin);
      recordedFile.writeMarkName(rejoin.position());
    }
  }

  void retryFailedWrite() {
    if (recordedFile != null) {
      recordedFile.retryFailedWrite();
    }
  }

  private LatestMarkFile selectFile(Rejoin rejoin) {
    return new LatestMarkFile(runtimeDirectory, rejoin.fileName(), dataPath);
  }

  /** Returns null unless the formation id is unique. Only the derived ones are, which are odd. */
  private @Nullable Rejoin decodeRejoin(byte[] encodedMetadata) {
    Metadata metadata = PromiseDetector.tryDecodeMetadata(encodedMetadata);
    if (metadata == null || metadata.getFormationId() % 2 == 0) {
      return null;
    }
    String key = metadata.getFormationId() + "-" + metadata.getGeneration();
    LogPosition position = metadata.getMark(LogPosition.ORIGIN).rejoin();
    return new Rejoin(
        LatestMarkFile.computeName(NAME_PREFIX, identity, key),
        HexFormat.of().toHexDigits(position.term()) + HexFormat.of().toHexDigits(position.index()));
  }
}
