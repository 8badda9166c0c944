package io.sunlog.node.storage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The file system of an inspection. An unreadable block reads as zeros and counts as damage, so the
 * rest of its file stays usable.
 */
final class ReadErrorRecorder extends ForwardingFileSystem {
  /** The offset of each file's first unreadable block. */
  private final Map<String, Long> errorOffsets = new TreeMap<>();

  private boolean recording = true;

  ReadErrorRecorder(FileSystem delegate) {
    super(delegate);
  }

  @Override
  public File openFile(String name) throws IOException {
    File file = super.openFile(name);
    return recording || errorOffsets.containsKey(name)
        ? new LenientFile(file, offset -> errorOffsets.merge(name, offset, Math::min))
        : file;
  }

  /** Describes each file with a read error. A later read error of any other file is thrown. */
  List<String> finishRecording() {
    recording = false;
    return errorOffsets.entrySet().stream()
        .map(error -> getPath(error.getKey()) + " is unreadable at offset " + error.getValue())
        .toList();
  }
}
