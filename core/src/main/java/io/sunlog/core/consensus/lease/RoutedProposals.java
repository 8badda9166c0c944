package io.sunlog.core.consensus.lease;

import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The proposals that this replica has just sent to holders. If one of those fails, they go to the
 * leader without waiting for their gateways' timeouts. The leader drops those that it has appended.
 */
public final class RoutedProposals {
  private record Entry(long sentNanos, Grant grant, Proposal proposal) {}

  private final ReplicaContext context;
  private final GrantWitness witness;
  private final List<ArrayDeque<Entry>> entriesByHolder;
  private long sizeBytes;

  public RoutedProposals(ReplicaContext context, GrantWitness witness) {
    this.context = context;
    this.witness = witness;
    entriesByHolder =
        Stream.generate(ArrayDeque<Entry>::new).limit(context.getReplicaCount()).toList();
  }

  /** Notes that {@code proposal} is on its way to the holder of {@code grant}. */
  public void addProposal(Grant grant, Proposal proposal) {
    if (sizeBytes < context.getLimits().maxBacklogBytes()) {
      sizeBytes += Proposal.getSizeBytes(proposal.batch());
      entriesByHolder
          .get(grant.getHolder())
          .addLast(new Entry(context.getNowNanos(), grant, proposal));
    }
  }

  /** Passes to {@code output} the proposals whose holders are no longer within reach. */
  public void resendLostProposals(Consumer<Proposal> output) {
    for (int holder = 0; holder < entriesByHolder.size() && sizeBytes > 0; holder++) {
      ArrayDeque<Entry> entries = entriesByHolder.get(holder);
      while (!entries.isEmpty()) {
        Entry oldest = entries.getFirst();
        if (context.getNowNanos() - oldest.sentNanos() < Timeouts.RESEND_INTERVAL_NANOS) {
          if (witness.canReachWitness(oldest.grant(), holder)) {
            break;
          }
          Proposal lost = oldest.proposal();
          output.accept(new Proposal(lost.batch(), null, lost.hopCount() + 1));
        }
        sizeBytes -= Proposal.getSizeBytes(entries.removeFirst().proposal().batch());
      }
    }
  }
}
