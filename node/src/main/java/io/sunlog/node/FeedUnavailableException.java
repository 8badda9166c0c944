package io.sunlog.node;

import java.io.IOException;

/** A record is not in this replica's change feed yet, and no peer has supplied it in time. */
public final class FeedUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  public FeedUnavailableException(long index) {
    super("this replica's feed lacks index " + index + ", and no replica that has it is reachable");
  }

  public FeedUnavailableException(String message) {
    super(message);
  }
}
