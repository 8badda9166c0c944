package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogPosition;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The priorities of proposals that wait for slow commands, or in a full queue. */
final class ProposalOrder {
  private record Identity(
      BatchOrigin origin, long firstScope, int commandCount, @Nullable IntentId intent) {}

  private record RankedProposal(QueuedProposal queued, long backlogCount) {}

  private ProposalOrder() {}

  /** Returns {@code proposals} without the copies that their sources have resent. */
  static List<QueuedProposal> removeCopies(Collection<QueuedProposal> proposals) {
    Set<Identity> identities = new HashSet<>();
    List<QueuedProposal> distinct = new ArrayList<>();
    for (QueuedProposal queued : proposals) {
      CommandBatch batch = queued.proposal().batch();
      if (!batch.getOrigin().hasGateway()
          || identities.add(
              new Identity(
                  batch.getOrigin(),
                  batch.getScope(0),
                  batch.getCommandCount(),
                  queued.proposal().intent()))) {
        distinct.add(queued);
      }
    }
    return distinct;
  }

  /**
   * Sorts by the number of commands that a proposal's client and scope have in {@code proposals}. A
   * batch counts for those of its first command. The intents of a grant keep their order.
   */
  static List<QueuedProposal> sortByBacklog(List<QueuedProposal> proposals) {
    Map<Long, Long> countsByScope = new HashMap<>();
    Map<Long, Long> countsByClient = new HashMap<>();
    for (QueuedProposal queued : proposals) {
      CommandBatch batch = queued.proposal().batch();
      long count = batch.getCommandCount();
      countsByScope.merge(batch.getScope(0), count, Long::sum);
      countsByClient.merge(readClientBits(batch), count, Long::sum);
    }
    Map<LogPosition, Long> maxCountsByGrant = new HashMap<>();
    List<RankedProposal> ranked = new ArrayList<>();
    for (QueuedProposal queued : proposals) {
      CommandBatch batch = queued.proposal().batch();
      long count =
          batch.isScheduled()
              ? 0
              : countsByScope.getOrDefault(batch.getScope(0), 0L)
                  + countsByClient.getOrDefault(readClientBits(batch), 0L);
      IntentId intent = queued.proposal().intent();
      ranked.add(
          new RankedProposal(
              queued,
              intent == null ? count : maxCountsByGrant.merge(intent.grant(), count, Math::max)));
    }
    ranked.sort(Comparator.comparingLong(RankedProposal::backlogCount));
    return ranked.stream().map(RankedProposal::queued).toList();
  }

  /**
   * Returns the index in {@code proposals} of each client's last proposal. A batch counts for the
   * client of its first command.
   */
  static BitSet findNewestOfEachClient(List<QueuedProposal> proposals) {
    Set<Long> clients = new HashSet<>();
    BitSet indexes = new BitSet();
    for (int index = proposals.size() - 1; index >= 0; index--) {
      indexes.set(index, clients.add(readClientBits(proposals.get(index).proposal().batch())));
    }
    return indexes;
  }

  private static long readClientBits(CommandBatch batch) {
    CommandCursor cursor = batch.openCursor();
    cursor.moveToNext();
    return cursor.getRandomBits();
  }
}
