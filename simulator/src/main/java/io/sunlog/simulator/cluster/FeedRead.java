package io.sunlog.simulator.cluster;

import io.sunlog.node.storage.FeedPage;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A read of the change feed through one replica. */
public final class FeedRead {
  private @Nullable FeedPage page;

  FeedRead() {}

  public boolean isDone() {
    return page != null;
  }

  /** Returns the result, which is {@link FeedPage.Missing} if a client would get "unknown". */
  public FeedPage getPage() {
    return Objects.requireNonNull(page, "the feed read is not done");
  }

  void completeRead(FeedPage page) {
    this.page = page;
  }
}
