package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Divides the batches that exceed the {@link AppendWindow} into consecutive entries. A resent copy
 * continues where the last entry ended. Sessions suppress the repeated commands of a batch that it
 * has forgotten.
 */
final class BatchSlicer {
  private static final int MAX_BATCH_COUNT = 128;

  /** {@code last} tells whether {@code commands} end their batch. */
  record Slice(CommandBatch commands, boolean last) {}

  private record Key(BatchOrigin origin, long firstScope) {}

  private record Progress(CommandBatch batch, int nextOrdinal) {}

  private final SequencedMap<Key, Progress> unfinished = new LinkedHashMap<>();

  /** Returns the ordinal of the first command of {@code batch} that no slice has included. */
  int getNextOrdinal(CommandBatch batch) {
    Progress progress =
        unfinished.isEmpty() ? null : unfinished.get(new Key(batch.getOrigin(), batch.getScope(0)));
    return progress != null && progress.batch().equals(batch) ? progress.nextOrdinal() : 0;
  }

  /** Returns up to {@code maxCount} commands of {@code batch} that no earlier call has returned. */
  Slice takeSlice(CommandBatch batch, long maxCount) {
    int fromOrdinal = getNextOrdinal(batch);
    Key key = new Key(batch.getOrigin(), batch.getScope(0));
    unfinished.remove(key);
    int toOrdinal = fromOrdinal + Math.clamp(maxCount, 1, batch.getCommandCount() - fromOrdinal);
    boolean last = toOrdinal == batch.getCommandCount();
    if (!last) {
      unfinished.put(key, new Progress(batch, toOrdinal));
      if (unfinished.size() > MAX_BATCH_COUNT) {
        unfinished.pollFirstEntry();
      }
    }
    return new Slice(batch.sliceCommands(fromOrdinal, toOrdinal), last);
  }
}
