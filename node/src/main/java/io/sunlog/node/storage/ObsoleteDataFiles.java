package io.sunlog.node.storage;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Deletes the data files that no snapshot names, once no pin has them. Any thread may use it. */
final class ObsoleteDataFiles {
  private final FileSystem fileSystem;
  private final Set<SnapshotPin> pins = ConcurrentHashMap.newKeySet();
  private final Map<Long, Long> pinnedBytesByFile = new HashMap<>();
  private volatile long pinnedBytes;

  ObsoleteDataFiles(FileSystem fileSystem) {
    this.fileSystem = fileSystem;
  }

  /** It does not block. */
  SnapshotPin createPin() {
    pins.removeIf(SnapshotPin::isClosed);
    SnapshotPin pin = new SnapshotPin();
    pins.add(pin);
    return pin;
  }

  /** Returns the size of the files that only pins keep. */
  long getPinnedBytes() {
    return pinnedBytes;
  }

  /** Makes all data files but {@code usedNumbers} obsolete. No data file may appear meanwhile. */
  synchronized void retainFiles(Set<Long> usedNumbers) throws IOException {
    List<Long> numbers = FileKind.SNAPSHOT_DATA.findNumbers(fileSystem.listFiles());
    numbers.removeAll(usedNumbers);
    numbers.removeAll(pinnedBytesByFile.keySet());
    if (!numbers.isEmpty()) {
      fileSystem.syncDirectory();
    }
    for (long number : numbers) {
      String name = FileKind.SNAPSHOT_DATA.getName(number);
      if (isPinned(number)) {
        try (FileSystem.File file = fileSystem.openFile(name)) {
          pinnedBytesByFile.put(number, file.getSize());
        }
      } else {
        fileSystem.deleteFile(name);
      }
    }
    deleteUnpinnedFiles();
  }

  /** Deletes the files whose pins have ended. With {@code revokesPins}, it ends those first. */
  void deleteReleasedFiles(boolean revokesPins) throws IOException {
    if (pinnedBytes == 0) {
      return;
    }
    synchronized (this) {
      for (SnapshotPin pin : pins) {
        if (revokesPins && pinnedBytesByFile.keySet().stream().anyMatch(pin::containsFile)) {
          pin.close();
        }
      }
      deleteUnpinnedFiles();
    }
  }

  private void deleteUnpinnedFiles() throws IOException {
    for (long number : List.copyOf(pinnedBytesByFile.keySet())) {
      if (!isPinned(number)) {
        fileSystem.deleteFile(FileKind.SNAPSHOT_DATA.getName(number));
        pinnedBytesByFile.remove(number);
      }
    }
    pinnedBytes = pinnedBytesByFile.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean isPinned(long number) {
    return pins.stream().anyMatch(pin -> pin.containsFile(number));
  }
}
