package io.sunlog.node;

import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.Snapshot;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;

/** A capture of a paged state, whose files stay until it has been written or is unreachable. */
final class PinnedSnapshot implements Snapshot {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Snapshot content;
  private final Cleaner.Cleanable pin;

  PinnedSnapshot(Snapshot content, Runnable unpin) {
    this.content = content;
    Runnable release = content instanceof PagedSnapshot paged ? paged.retainParts() : () -> {};
    pin =
        CLEANER.register(
            this,
            () -> {
              unpin.run();
              release.run();
            });
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    try {
      content.writeTo(output);
    } finally {
      pin.clean();
      Reference.reachabilityFence(this);
    }
  }
}
