package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sunlog.core.model.quorum.Membership;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Stores the order of the replicas, because the log and the metadata name them by index. */
public final class ReplicaOrderFile {
  private static final String NAME = FileKind.REPLICA_ORDER.getName();
  private static final String SEPARATOR = "\0";

  private ReplicaOrderFile() {}

  /** Throws if a stored replica id has another index in {@code membership}. */
  public static void verifyOrder(FileSystem fileSystem, Membership membership) throws IOException {
    List<String> storedIds = readIds(fileSystem);
    for (int storedIndex = 0; storedIndex < storedIds.size(); storedIndex++) {
      int index = membership.findReplica(storedIds.get(storedIndex));
      if (index != Membership.NO_REPLICA && index != storedIndex) {
        throw new IOException(
            ("data directory %s has the replicas in the order %s, but the configuration has %s;"
                    + " restore the order. Delete %s only if the cluster has never run in the"
                    + " stored order")
                .formatted(
                    fileSystem.getPath(""),
                    storedIds,
                    listIds(membership),
                    fileSystem.getPath(NAME)));
      }
    }
  }

  /** Stores the ids of {@code membership} durably, unless they are already stored. */
  public static void recordOrder(FileSystem fileSystem, Membership membership) throws IOException {
    List<String> ids = listIds(membership);
    if (!ids.equals(readIds(fileSystem))) {
      byte[] fields = String.join(SEPARATOR, ids).getBytes(UTF_8);
      TemporaryFile.publishFile(fileSystem, NAME, FileKind.REPLICA_ORDER.encodeHeader(fields));
    }
  }

  private static List<String> listIds(Membership membership) {
    return membership.members().stream().map(Membership.Member::id).toList();
  }

  private static List<String> readIds(FileSystem fileSystem) throws IOException {
    ByteBuffer fields = FileKind.REPLICA_ORDER.readOptionalHeader(fileSystem);
    return fields == null
        ? List.of()
        : List.of(UTF_8.decode(fields).toString().split(SEPARATOR, -1));
  }
}
