package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first start after a reboot creates the files of the runtime directory. */
class MarkCreationTest {
  /** The update of an existing mark is excluded: the model tears that write, but a kill cannot. */
  @ParameterizedTest(name = "files {0}*, power loss: {1}")
  @CsvSource({"mark-, false", "mark-, true", "latest-, false", "latest-, true"})
  void crashDuringCreationDoesNotMakeTheDirectoryACopy(String namePrefix, boolean losesPower)
      throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem volume = new MemoryFileSystem(1);
      PersistentMarkTest.writeLog(
          openStorage(volume, new MemoryFileSystem(1)), 1, StorageFixture.createEntries(1, 2));
      volume.killProcess();
      MemoryFileSystem runtimeDirectory = new MemoryFileSystem(operationCount);
      FileSystem crashingDirectory = scheduleCrash(runtimeDirectory, namePrefix, operationCount);

      crashed = runUntilCrash(volume, crashingDirectory, namePrefix.equals("latest-"));
      volume.killProcess();
      if (losesPower) {
        runtimeDirectory.losePower();
      } else {
        runtimeDirectory.killProcess();
      }

      RecoveredState state = openStorage(volume, runtimeDirectory).getRecoveredState();
      assertThat(state.copyEvidence()).as("operation %d", operationCount).isNull();
      assertThat(state.damage()).as("operation %d", operationCount).isNull();
    }
  }

  /** Counts the operations from the creation of the first file with {@code namePrefix}. */
  private static FileSystem scheduleCrash(
      MemoryFileSystem directory, String namePrefix, int operationCount) {
    return new ForwardingFileSystem(directory) {
      private boolean scheduled;

      @Override
      public File createFile(String name) throws IOException {
        if (!scheduled && name.startsWith(namePrefix)) {
          scheduled = true;
          directory.scheduleCrash(operationCount);
        }
        return super.createFile(name);
      }
    };
  }

  /** Returns whether the crash of {@code runtimeDirectory} has happened. */
  private static boolean runUntilCrash(
      FileSystem volume, FileSystem runtimeDirectory, boolean writesLog) {
    FileSystem coupledVolume =
        new ForwardingFileSystem(volume) {
          @Override
          public File createFile(String name) throws IOException {
            // This throws after the crash, as a killed process cannot record a failed write.
            var _ = runtimeDirectory.listFiles();
            return super.createFile(name);
          }
        };
    try {
      Storage storage = openStorage(coupledVolume, runtimeDirectory);
      if (writesLog) {
        PersistentMarkTest.writeLog(storage, 2, List.of());
      }
      var _ = runtimeDirectory.listFiles();
      return false;
    } catch (IOException e) {
      assertThat(e).hasStackTraceContaining("CrashException");
      return true;
    }
  }

  private static Storage openStorage(FileSystem volume, FileSystem runtimeDirectory)
      throws IOException {
    return Storage.open(
        volume,
        runtimeDirectory,
        "127.0.0.1:7000",
        StorageFixture.IDENTITY,
        StorageFixture.createOptions(4096),
        _ -> {});
  }
}
