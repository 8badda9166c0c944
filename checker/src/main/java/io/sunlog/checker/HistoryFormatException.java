package io.sunlog.checker;

import java.io.IOException;
import java.nio.file.Path;

/** A history is incomplete, damaged, of an unsupported version, or not a history at all. */
public final class HistoryFormatException extends IOException {
  private static final long serialVersionUID = 1;

  HistoryFormatException(Path path, String problem) {
    super(path + " " + problem);
  }

  HistoryFormatException(Path path, String problem, Throwable cause) {
    super(path + " " + problem, cause);
  }
}
