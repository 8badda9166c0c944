package io.sunlog.archive;

import io.sunlog.node.StableApi;
import java.io.IOException;

/** A failure that a retry cannot end, such as a missing part or a second writer. */
@StableApi
public final class ArchiveException extends IOException {
  private static final long serialVersionUID = 1;

  ArchiveException(String message) {
    super(message);
  }

  ArchiveException(String message, Throwable cause) {
    super(message, cause);
  }
}
