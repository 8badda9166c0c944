package io.sunlog.statemachine;

import java.io.IOException;

/** The part of a paged state that is never evicted does not fit in the heap. */
public final class IndexTooLargeException extends IOException {
  private static final long serialVersionUID = 1;

  private final long indexBytes;

  public IndexTooLargeException(long indexBytes, long maxIndexBytes) {
    super("the indexes have " + indexBytes + " bytes; expected at most " + maxIndexBytes);
    this.indexBytes = indexBytes;
  }

  public long getIndexBytes() {
    return indexBytes;
  }
}
