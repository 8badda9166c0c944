package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.disk.RecoveredState;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.ForwardingFileSystem;
import io.sunlog.node.storage.Storage;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first start after a reboot creates the files of the runtime directory. */
class MarkCreationTest {
  @ParameterizedTest(name = "power loss: {0}")
  @ValueSource(booleans = {false, true})
  void crashAtAnyOperationDoesNotMakeTheDirectoryACopy(boolean losesPower) throws IOException {
    boolean crashed = true;
    for (int operationCount = 0; crashed; operationCount++) {
      MemoryFileSystem volume = new MemoryFileSystem(1);
      PersistentMarkTest.writeLog(
          openStorage(volume, new MemoryFileSystem(1)), 1, StorageFixture.createEntries(1, 2));
      volume.killProcess();
      MemoryFileSystem runtimeDirectory = new MemoryFileSystem(operationCount);
      runtimeDirectory.scheduleCrash(operationCount);

      crashed = runUntilCrash(volume, runtimeDirectory);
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

  /** Returns whether the crash of {@code runtimeDirectory} has happened. */
  private static boolean runUntilCrash(FileSystem volume, FileSystem runtimeDirectory) {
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
      PersistentMarkTest.writeLog(openStorage(coupledVolume, runtimeDirectory), 2, List.of());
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
