package io.sunlog.core.execution.machine;

import io.sunlog.core.model.request.QueryBatch;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The unanswered queries of {@code batch} that one read strategy may answer.
 *
 * @param scopeSlots the slots of their scopes, or null for all
 */
public record SelectedQueries(QueryBatch batch, @Nullable BitSet scopeSlots) {
  /** Returns whether the whole batch has been answered. */
  public boolean isCompleted() {
    return batch.getResults().isCompleted();
  }

  public boolean containsPosition(int position) {
    return containsSlot(batch.getScopeSlot(position));
  }

  public boolean containsSlot(int slot) {
    return scopeSlots == null || scopeSlots.get(slot);
  }
}
