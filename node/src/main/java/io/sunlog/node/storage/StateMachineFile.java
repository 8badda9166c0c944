package io.sunlog.node.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Stores the name of the state machine whose commands and snapshots a data directory holds. */
public final class StateMachineFile {
  /** The name of the ticket server's state machine. */
  private static final String INVENTORY_NAME = "sunlog-inventory";

  private static final String NAME = FileKind.STATE_MACHINE.getName();

  /** Only the ticket server wrote this file, in directories of format 3. */
  private static final String FORMAT_3_SERVER_FILE = "configuration-directories";

  private StateMachineFile() {}

  /** Returns null if the directory has no readable name, as those before format 4 have none. */
  public static @Nullable String readName(FileSystem fileSystem) throws IOException {
    String stored = readStoredName(fileSystem);
    return stored == null && fileSystem.listFiles().contains(FORMAT_3_SERVER_FILE)
        ? INVENTORY_NAME
        : stored;
  }

  /** Stores {@code name} durably, unless it is null or already stored. */
  public static void recordName(FileSystem fileSystem, @Nullable String name) throws IOException {
    if (name == null || name.equals(readStoredName(fileSystem))) {
      return;
    }
    TemporaryFile.publishFile(
        fileSystem, NAME, FileKind.STATE_MACHINE.encodeHeader(name.getBytes(UTF_8)));
  }

  private static @Nullable String readStoredName(FileSystem fileSystem) throws IOException {
    ByteBuffer fields = FileKind.STATE_MACHINE.readOptionalHeader(fileSystem);
    return fields == null ? null : UTF_8.decode(fields).toString();
  }
}
