package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * The recent batches that one leadership has appended, as a window of bits for each gateway. It
 * only saves entries: sessions suppress the commands of a batch that it has forgotten.
 */
final class AppendedBatches {
  /** 32,768 numbers: the request timeout at more than 6,000 batches a second. */
  private static final int WORD_COUNT = 512;

  private static final int MAX_PART_SCOPE_COUNT = 32_768;

  /** A split keeps the commands of a scope together, however the grants change between resends. */
  private record PartScope(BatchOrigin origin, long scope) {}

  private final SequencedSet<PartScope> partScopes = new LinkedHashSet<>();
  private final long[] bootIds;

  /** For each gateway and slot, the batch number divided by 64 to which {@link #words} belongs. */
  private final long[][] wordNumbers;

  private final long[][] words;

  AppendedBatches(int replicaCount) {
    bootIds = new long[replicaCount];
    wordNumbers = new long[replicaCount][WORD_COUNT];
    words = new long[replicaCount][WORD_COUNT];
  }

  /** Returns whether all commands of {@code batch} were appended, in a whole batch or in parts. */
  boolean containsBatch(CommandBatch batch) {
    boolean hasAllScopes = !partScopes.isEmpty() && batch.getScopeCount() > 0;
    for (int slot = 0; hasAllScopes && slot < batch.getScopeCount(); slot++) {
      hasAllScopes = partScopes.contains(new PartScope(batch.getOrigin(), batch.getScope(slot)));
    }
    return hasAllScopes || containsOrigin(batch.getOrigin());
  }

  void addBatch(CommandBatch batch) {
    if (!batch.isPartial()) {
      addOrigin(batch.getOrigin());
    } else if (batch.getOrigin().hasGateway()) {
      for (int slot = 0; slot < batch.getScopeCount(); slot++) {
        partScopes.add(new PartScope(batch.getOrigin(), batch.getScope(slot)));
        if (partScopes.size() > MAX_PART_SCOPE_COUNT) {
          partScopes.removeFirst();
        }
      }
    }
  }

  boolean containsOrigin(BatchOrigin origin) {
    int gateway = origin.gateway();
    return origin.hasGateway()
        && bootIds[gateway] == origin.bootId()
        && wordNumbers[gateway][getSlot(origin)] == getWordNumber(origin)
        && (words[gateway][getSlot(origin)] & getBit(origin)) != 0;
  }

  void addOrigin(BatchOrigin origin) {
    if (!origin.hasGateway()) {
      return;
    }
    int gateway = origin.gateway();
    int slot = getSlot(origin);
    if (bootIds[gateway] != origin.bootId()) {
      bootIds[gateway] = origin.bootId();
      Arrays.fill(words[gateway], 0);
    }
    if (wordNumbers[gateway][slot] != getWordNumber(origin)) {
      wordNumbers[gateway][slot] = getWordNumber(origin);
      words[gateway][slot] = 0;
    }
    words[gateway][slot] |= getBit(origin);
  }

  private static long getWordNumber(BatchOrigin origin) {
    return origin.number() / Long.SIZE;
  }

  private static int getSlot(BatchOrigin origin) {
    return (int) (getWordNumber(origin) % WORD_COUNT);
  }

  private static long getBit(BatchOrigin origin) {
    return 1L << (origin.number() % Long.SIZE);
  }
}
