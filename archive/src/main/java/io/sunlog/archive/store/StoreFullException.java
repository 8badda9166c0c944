package io.sunlog.archive.store;

import io.sunlog.node.StableApi;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A write has failed for lack of space, which a deletion may free. */
@StableApi
public final class StoreFullException extends IOException {
  private static final long serialVersionUID = 1;

  public StoreFullException(@Nullable String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
