package io.sunlog.simulator.disk;

import static io.sunlog.simulator.disk.PersistentMarkTest.openStorage;
import static io.sunlog.simulator.disk.PersistentMarkTest.writeLog;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.FileSystem.FileId;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** No start erases the evidence against a volume snapshot, wherever that start crashes. */
class MarkPreservationTest {
  private static final String IDENTITY_NAME = "identity";

  enum Fault {
    NONE,
    DELETED_LOG,
    EMPTIED_LOG,
    SNAPSHOT_WITHOUT_METADATA,
    OLDER_SNAPSHOT,
    OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY,
    OLDER_SNAPSHOT_WITH_CORRUPT_MARK,
    OLDER_SNAPSHOT_WITH_CORRUPT_RECORD,
    OLDER_SNAPSHOT_WITH_UNREADABLE_MARK,
    DELETED_IDENTITY,
    WIPE
  }

  private final MemoryFileSystem volume = new MemoryFileSystem(1);
  private final MemoryFileSystem marks = new MemoryFileSystem(2);
  private final MemoryFileSystem initialBackup;
  private final MemoryFileSystem olderBackup;
  private final MemoryFileSystem newerBackup;

  MarkPreservationTest() throws IOException {
    try (Storage storage = openStorage(volume, marks)) {
      initialBackup = volume.copy();
      writeLog(storage, 1, StorageFixture.createEntries(1, 2));
      olderBackup = volume.copy();
      writeLog(storage, 2, StorageFixture.createEntries(3, 10));
      newerBackup = volume.copy();
      writeLog(storage, 3, StorageFixture.createEntries(11, 12));
    }
  }

  @ParameterizedTest
  @EnumSource
  void rollbackIsDetectedAfterAStartThatCrashesAtAnyOperation(Fault fault) throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem runtimeDirectory = marks.copy();
      MemoryFileSystem faultyVolume = injectFault(fault, runtimeDirectory);
      faultyVolume.scheduleCrash(operationCount);
      try {
        writeLog(openStorage(faultyVolume, runtimeDirectory), 1, List.of());
        crashed = false;
      } catch (IOException | RuntimeException e) {
        assertThat(e).hasStackTraceContaining(MemoryFileSystem.CrashException.class.getName());
      }
      runtimeDirectory.setUnreadableFiles(_ -> false);
      assertRollbackIsDetected(newerBackup, runtimeDirectory, operationCount);

      faultyVolume.killProcess();
      writeLog(openStorage(faultyVolume, runtimeDirectory), 1, List.of());
      assertRollbackIsDetected(newerBackup, runtimeDirectory, operationCount);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLDER_SNAPSHOT_WITH_CORRUPT_MARK", "OLDER_SNAPSHOT_WITH_CORRUPT_RECORD"})
  void corruptMarkStaysEvidenceIfItsStartCrashes(Fault fault) throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem runtimeDirectory = marks.copy();
      runtimeDirectory.deleteFile(findFileNames(runtimeDirectory, "latest-mark-").getFirst());
      MemoryFileSystem backup = injectFault(fault, runtimeDirectory);
      backup.scheduleCrash(operationCount);
      try {
        openStorage(backup, runtimeDirectory).close();
        crashed = false;
      } catch (MemoryFileSystem.CrashException e) {
        // The next iteration crashes one operation later.
      }
      backup.killProcess();
      assertRollbackIsDetected(backup, runtimeDirectory, operationCount);
    }
  }

  /** Without birth times, a new identity file can have the id of a deleted one. */
  @Test
  void newDirectoryWithAReusedInodeKeepsTheEarlierMark() throws IOException {
    FileId reusedId = volume.getFileId(IDENTITY_NAME);
    MemoryFileSystem newVolume = new MemoryFileSystem(3);
    AtomicReference<FileId> firstId = new AtomicReference<>();
    FileSystem reusingVolume =
        (FileSystem)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {FileSystem.class},
                (_, method, arguments) -> {
                  try {
                    Object result = method.invoke(newVolume, arguments);
                    if (result instanceof FileId id && arguments[0].equals(IDENTITY_NAME)) {
                      firstId.compareAndSet(null, id);
                      return id.equals(firstId.get()) ? reusedId : id;
                    }
                    return result;
                  } catch (InvocationTargetException e) {
                    throw e.getTargetException();
                  }
                });

    writeLog(openStorage(reusingVolume, marks), 1, List.of());

    assertThat(openStorage(newerBackup, marks).getRecoveredState().damage())
        .contains("the log ends here");
  }

  private MemoryFileSystem injectFault(Fault fault, MemoryFileSystem runtimeDirectory)
      throws IOException {
    MemoryFileSystem faultyVolume =
        switch (fault) {
          case NONE, DELETED_LOG, EMPTIED_LOG, DELETED_IDENTITY, WIPE -> volume.copy();
          case SNAPSHOT_WITHOUT_METADATA -> initialBackup.copy();
          default -> olderBackup.copy();
        };
    String markName = findFileNames(runtimeDirectory, "mark-").getFirst();
    switch (fault) {
      case DELETED_LOG, EMPTIED_LOG -> {
        for (String name : findFileNames(faultyVolume, "log-")) {
          faultyVolume.deleteFile(name);
          if (fault == Fault.EMPTIED_LOG) {
            faultyVolume.createFile(name).close();
          }
        }
      }
      case OLDER_SNAPSHOT_WITH_CORRUPT_IDENTITY -> faultyVolume.flipBit(IDENTITY_NAME, 17, 0);
      case OLDER_SNAPSHOT_WITH_CORRUPT_MARK -> {
        // The record and its copy.
        runtimeDirectory.flipBit(markName, 17, 0);
        runtimeDirectory.flipBit(markName, 4057, 0);
      }
      case OLDER_SNAPSHOT_WITH_CORRUPT_RECORD -> runtimeDirectory.flipBit(markName, 17, 0);
      case OLDER_SNAPSHOT_WITH_UNREADABLE_MARK ->
          runtimeDirectory.setUnreadableFiles(markName::equals);
      case DELETED_IDENTITY -> faultyVolume.deleteFile(IDENTITY_NAME);
      case WIPE -> faultyVolume.wipe();
      default -> {}
    }
    return faultyVolume;
  }

  private static List<String> findFileNames(MemoryFileSystem directory, String prefix)
      throws IOException {
    return directory.listFiles().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  private static void assertRollbackIsDetected(
      MemoryFileSystem backup, MemoryFileSystem runtimeDirectory, int operationCount)
      throws IOException {
    RecoveredState state = openStorage(backup.copy(), runtimeDirectory.copy()).getRecoveredState();
    assertThat(state.damage() != null || state.copyEvidence() != null)
        .as("damage or copy evidence after a crash at operation %d", operationCount)
        .isTrue();
  }
}
