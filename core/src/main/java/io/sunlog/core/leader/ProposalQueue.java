package io.sunlog.core.leader;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.log.BatchOrigin;
import io.sunlog.core.log.CommandBatchBuilder;
import io.sunlog.core.log.Payload;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.Proposal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** A bounded queue of batches on their way to, or into, the leader's log. */
public final class ProposalQueue {
  /** Forwards beyond this many can only come from replicas that disagree on the leader. */
  public static final int MAX_HOP_COUNT = 5;

  private final ReplicaContext context;
  private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
  private long sizeBytes;

  ProposalQueue(ReplicaContext context) {
    this.context = context;
  }

  /** Queues {@code proposal}, or drops it if the queue is full; its source will send it again. */
  public void addProposal(Proposal proposal) {
    if (sizeBytes < context.getLimits().maxBacklogBytes() && proposal.hopCount() <= MAX_HOP_COUNT) {
      proposals.addLast(proposal);
      sizeBytes += Proposal.getSizeBytes(proposal.batch());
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

  Proposal removeFirst() {
    Proposal proposal = proposals.removeFirst();
    sizeBytes -= Proposal.getSizeBytes(proposal.batch());
    return proposal;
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
