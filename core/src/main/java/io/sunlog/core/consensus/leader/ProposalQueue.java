package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.ToLongFunction;

/** A bounded queue of batches on their way to, or into, the leader's log. */
public final class ProposalQueue {
  /** Forwards beyond this many can only come from replicas that disagree on the leader. */
  public static final int MAX_HOP_COUNT = 5;

  /** The delay from which the queue is reordered, and the interval between two such passes. */
  private static final long REORDER_INTERVAL_NANOS = 250 * Timeouts.MILLISECOND;

  /** An eviction frees this part of the queue, which amortizes its pass over all proposals. */
  private static final int EVICTION_DIVISOR = 8;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceReorder;
  private final ArrayDeque<QueuedProposal> proposals = new ArrayDeque<>();
  private long sizeBytes;
  private long commandCount;
  private long removedArrivalNanos;

  ProposalQueue(ReplicaContext context) {
    this.context = context;
    sinceReorder = context.createStopwatch();
  }

  /** Queues {@code proposal}, or drops it if the queue is full; its source will send it again. */
  public void addProposal(Proposal proposal) {
    if (sizeBytes < context.getLimits().maxBacklogBytes() && proposal.hopCount() <= MAX_HOP_COUNT) {
      proposals.addLast(new QueuedProposal(proposal, context.getNowNanos()));
      updateTotals(proposal, 1);
    }
  }

  /**
   * Queues {@code proposal}, for which a full queue drops older ones. A reordered queue starts with
   * those of the highest priority, and keeps them.
   */
  public void addProposalEvictingOldest(Proposal proposal) {
    long maxBytes = context.getLimits().maxBacklogBytes();
    if (sizeBytes >= maxBytes && sinceReorder.hasElapsed(2 * REORDER_INTERVAL_NANOS)) {
      evictProposals(maxBytes - maxBytes / EVICTION_DIVISOR);
    }
    addProposal(proposal);
  }

  /**
   * Drops the resent copies, and then the oldest proposals until the size is below {@code
   * targetBytes}: their requests are the likeliest to time out before a commit. Each client's
   * newest proposal is dropped last, so that other clients' bursts do not starve a single write.
   */
  private void evictProposals(long targetBytes) {
    List<QueuedProposal> distinct = ProposalOrder.removeCopies(proposals);
    BitSet newest = ProposalOrder.findNewestOfEachClient(distinct);
    removeAll();
    distinct.forEach(queued -> updateTotals(queued.proposal(), 1));
    for (int index = 0; index < distinct.size(); index++) {
      QueuedProposal queued = distinct.get(index);
      if (sizeBytes < targetBytes || newest.get(index)) {
        proposals.addLast(queued);
      } else {
        updateTotals(queued.proposal(), -1);
      }
    }
    while (sizeBytes >= targetBytes) {
      removeFirst();
    }
  }

  /** Queues {@code added}, which are of one kind, in batches without an origin. */
  void addCommands(List<Payload.Command> added, ToLongFunction<byte[]> scopes) {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (Payload.Command command : added) {
      if (!builder.hasCapacityFor(command.command().length)) {
        addProposal(new Proposal(builder.build(BatchOrigin.NONE), null, 0));
      }
      builder.addCommand(command, scopes.applyAsLong(command.command()));
    }
    if (!builder.isEmpty()) {
      addProposal(new Proposal(builder.build(BatchOrigin.NONE), null, 0));
    }
  }

  boolean isEmpty() {
    return proposals.isEmpty();
  }

  long getCommandCount() {
    return commandCount;
  }

  int getFirstCommandCount() {
    return proposals.getFirst().proposal().batch().getCommandCount();
  }

  /** {@code sign} is 1 for an added proposal, and -1 for a removed one. */
  private void updateTotals(Proposal proposal, long sign) {
    sizeBytes += sign * Proposal.getSizeBytes(proposal.batch());
    commandCount += sign * proposal.batch().getCommandCount();
  }

  private void removeAll() {
    proposals.clear();
    sizeBytes = 0;
    commandCount = 0;
  }

  Proposal removeFirst() {
    removedArrivalNanos = proposals.getFirst().arrivalNanos();
    Proposal proposal = proposals.removeFirst().proposal();
    updateTotals(proposal, -1);
    return proposal;
  }

  /** Puts back the last result of {@link #removeFirst}, or a part of it. */
  void restoreFirst(Proposal proposal) {
    proposals.addFirst(new QueuedProposal(proposal, removedArrivalNanos));
    updateTotals(proposal, 1);
  }

  /**
   * Lets other clients' writes pass a burst. It also drops the proposals whose requests have timed
   * out, and those that would leave no room for new ones.
   */
  void reorderIfDelayed() {
    long nowNanos = context.getNowNanos();
    if (!sinceReorder.restartIfElapsed(REORDER_INTERVAL_NANOS)
        || proposals.stream()
            .allMatch(queued -> nowNanos - queued.arrivalNanos() < REORDER_INTERVAL_NANOS)) {
      return;
    }
    List<QueuedProposal> current = ProposalOrder.removeCopies(proposals);
    current.removeIf(queued -> nowNanos - queued.arrivalNanos() >= Timeouts.REQUEST_TIMEOUT_NANOS);
    removeAll();
    for (QueuedProposal queued : ProposalOrder.sortByBacklog(current)) {
      if (sizeBytes < context.getLimits().maxBacklogBytes() / 2) {
        proposals.addLast(queued);
        updateTotals(queued.proposal(), 1);
      }
    }
  }

  /** Sends all proposals to {@code recipient}. */
  void sendTo(int recipient) {
    while (!proposals.isEmpty()) {
      List<Proposal> batch = new ArrayList<>();
      long remainingBytes = sizeBytes - context.getLimits().maxBatchBytes();
      while (!proposals.isEmpty() && sizeBytes > remainingBytes) {
        batch.add(removeFirst());
      }
      context.sendMessage(recipient, new Message.Propose(batch));
    }
  }
}
