package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.node.storage.StorageOptions;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A directory that damage has emptied never passes as one that had no entries. */
class LostEntriesTest {
  private static final StorageOptions OPTIONS = StorageFixture.createOptions(512);

  @ParameterizedTest
  @CsvSource({
    "snapshot-data.*, true",
    "snapshot.*, true",
    "log.*, true",
    "(log|snapshot|identity|file-ids).*, true",
    "identity, false",
    "feed.*, false",
    ".*, false"
  })
  void lostEntriesEndThePermissionToBootstrap(String deletedNames, boolean hasLostEntries)
      throws IOException {
    MemoryFileSystem disk = new MemoryFileSystem(1);
    StorageFixture fixture = new StorageFixture(disk, OPTIONS);
    for (int index = 1; index <= 30; index++) {
      fixture.writeLog(new byte[] {1}, StorageFixture.createEntries(index, index));
    }
    fixture.appendFeed(1, 30);
    fixture.saveSnapshot(new LogPosition(1, 20));
    fixture.execute(new DiskRequest.CompactLog(20));
    fixture.storage.runMaintenance();
    for (String name : disk.listFiles()) {
      if (name.matches(deletedNames)) {
        disk.deleteFile(name);
      }
    }
    disk.syncDirectory();

    for (int start = 0; start < 3; start++) {
      disk.losePower();
      fixture = new StorageFixture(disk, OPTIONS);
      assertThat(fixture.recovered.bootstrapPermitted()).isEqualTo(!hasLostEntries);
      fixture.writeLog(new byte[] {2}, List.of());
    }
  }
}
