package io.sunlog.node.storage;

import java.io.IOException;

/**
 * The empty file that lets a data directory take part in starting a new log. A replica without a
 * configured log id needs none.
 */
public final class BootstrapPermit {
  public static final String FILE_NAME = "bootstrap";

  private BootstrapPermit() {}

  /** Has no effect on a directory that has consumed a permission, or has lost entries. */
  public static void grantPermit(FileSystem fileSystem) throws IOException {
    if (!fileSystem.listFiles().contains(FILE_NAME)) {
      fileSystem.createFile(FILE_NAME).close();
    }
    fileSystem.syncDirectory();
  }

  static void deletePermit(FileSystem fileSystem) throws IOException {
    if (fileSystem.listFiles().contains(FILE_NAME)) {
      fileSystem.deleteFile(FILE_NAME);
      fileSystem.syncDirectory();
    }
  }
}
