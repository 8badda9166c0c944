package io.sunlog.archive;

import io.sunlog.node.archive.ChunkHash;
import java.io.IOException;
import java.io.InputStream;
import java.util.Set;

/**
 * Opens the streams of a replica's {@link io.sunlog.node.archive.ArchiveSender}. One of each kind
 * may be open at once. A read fails instead of waiting for long, and the caller then opens another.
 */
public interface ArchiveSource {
  InputStream openFeed(long fromIndex) throws IOException;

  InputStream openBase(Set<ChunkHash> knownChunks) throws IOException;
}
