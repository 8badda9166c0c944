package io.sunlog.node.storage;

import io.sunlog.core.state.Metadata;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Stores a copy of {@link Metadata#getFormationId} that outlasts the loss of the log segments. The
 * previous release ignores the file.
 */
final class FormationIdFile {
  private static final String NAME = FileKind.FORMATION_ID.getName();

  private final FileSystem fileSystem;
  private @Nullable Long storedId;

  FormationIdFile(FileSystem fileSystem, @Nullable Long storedId) {
    this.fileSystem = fileSystem;
    this.storedId = storedId;
  }

  /** Returns null if the file is missing, unreadable or corrupt. */
  static @Nullable Long readId(FileSystem fileSystem) throws IOException {
    try (FeedFile file = new FeedFile(fileSystem, NAME)) {
      ByteBuffer fields = FileKind.FORMATION_ID.readHeader(file, fileSystem.getPath(NAME));
      return fields == null ? null : fields.getLong();
    } catch (NoSuchFileException | FileKind.VersionException _) {
      return null;
    }
  }

  /**
   * Stores the id in {@code encodedMetadata} if that records a commit. Before its first commit, a
   * disk can still change its id.
   */
  void recordMetadata(byte @Nullable [] encodedMetadata) throws IOException {
    Metadata metadata = encodedMetadata == null ? null : tryDecodeMetadata(encodedMetadata);
    if (metadata == null
        || metadata.getGeneration() == 0
        || metadata.getLastCommittedTerm() == 0
        || (storedId != null && storedId == metadata.getFormationId())) {
      return;
    }
    try (TemporaryFile file = new TemporaryFile(fileSystem, NAME)) {
      file.appendBytes(FileKind.FORMATION_ID.encodeHeader(metadata.getFormationId()));
      file.publishAs(NAME);
    }
    storedId = metadata.getFormationId();
  }

  private static @Nullable Metadata tryDecodeMetadata(byte[] encodedMetadata) {
    try {
      return Metadata.decodeMetadata(encodedMetadata);
    } catch (IllegalStateException | NegativeArraySizeException e) {
      return null;
    }
  }
}
