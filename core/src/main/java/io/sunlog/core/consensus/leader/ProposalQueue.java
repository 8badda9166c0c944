package io.sunlog.core.consensus.leader;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A bounded queue of batches on their way to, or into, the leader's log. */
public final class ProposalQueue {
  /** Forwards beyond this many can only come from replicas that disagree on the leader. */
  public static final int MAX_HOP_COUNT = 5;

  /** The delay from which the queue is reordered, and the interval between two such passes. */
  private static final long REORDER_INTERVAL_NANOS = 250 * Timeouts.MILLISECOND;

  /** An older proposal goes last, as its answer would probably follow its timeout. */
  private static final long MAX_PROMISING_AGE_NANOS = 3500 * Timeouts.MILLISECOND;

  /** An eviction frees this part of the queue, which amortizes its pass over all proposals. */
  private static final int EVICTION_DIVISOR = 8;

  private final ReplicaContext context;
  private final ReplicaContext.Stopwatch sinceReorder;
  private final ArrayDeque<QueuedProposal> proposals = new ArrayDeque<>();
  private final Map<Identity, Integer> copyCounts = new HashMap<>();
  private long sizeBytes;
  private long commandCount;
  private @Nullable QueuedProposal lastRemoved;

  private record Identity(
      BatchOrigin origin, long firstScope, int commandCount, @Nullable IntentId intent) {
    /** Returns null for a batch without a gateway, which is never a copy of another. */
    static @Nullable Identity identifyProposal(Proposal proposal) {
      CommandBatch batch = proposal.batch();
      return batch.getOrigin().hasGateway()
          ? new Identity(
              batch.getOrigin(), batch.getScope(0), batch.getCommandCount(), proposal.intent())
          : null;
    }
  }

  ProposalQueue(ReplicaContext context) {
    this.context = context;
    sinceReorder = context.createStopwatch();
  }

  /** Queues {@code proposal}, or drops it if the queue is full; its source will send it again. */
  public void addProposal(Proposal proposal) {
    if (sizeBytes < context.getLimits().maxBacklogBytes() && proposal.hopCount() <= MAX_HOP_COUNT) {
      long nowNanos = context.getNowNanos();
      addLast(
          new QueuedProposal(
              proposal, nowNanos, nowNanos - proposal.ageMillis() * Timeouts.MILLISECOND));
    }
  }

  /**
   * Queues {@code proposal}, for which a full queue drops the oldest proposals of the flows with
   * the largest backlog: their requests are the likeliest to time out before a commit. It ignores a
   * resent copy of a queued proposal, as a backlog's copies would cause one eviction after another.
   */
  public void addProposalEvictingOldest(Proposal proposal) {
    if (copyCounts.containsKey(Identity.identifyProposal(proposal))) {
      return;
    }
    long maxBytes = context.getLimits().maxBacklogBytes();
    if (sizeBytes >= maxBytes) {
      List<QueuedProposal> live = takeLiveProposals();
      Set<QueuedProposal> kept = Collections.newSetFromMap(new IdentityHashMap<>());
      long remainingBytes = maxBytes - maxBytes / EVICTION_DIVISOR;
      for (QueuedProposal queued :
          FairOrder.sortProposals(live.reversed(), Proposal::getSizeBytes)) {
        remainingBytes -= Proposal.getSizeBytes(queued.proposal().batch());
        if (remainingBytes > 0) {
          kept.add(queued);
        }
      }
      live.stream().filter(kept::contains).forEach(this::addLast);
    }
    addProposal(proposal);
  }

  /** Returns whether the gateway of {@code proposal} has stopped waiting for it. */
  static boolean isExpired(Proposal proposal) {
    return proposal.ageMillis() * Timeouts.MILLISECOND >= Timeouts.REQUEST_TIMEOUT_NANOS;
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

  /** Passes the scopes of the queued scheduled commands to {@code action}. */
  void forEachScheduledScope(LongConsumer action) {
    for (QueuedProposal queued : proposals) {
      CommandBatch batch = queued.proposal().batch();
      for (int slot = 0; batch.isScheduled() && slot < batch.getScopeCount(); slot++) {
        action.accept(batch.getScope(slot));
      }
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
  private void updateTotals(Proposal proposal, int sign) {
    sizeBytes += (long) sign * Proposal.getSizeBytes(proposal.batch());
    commandCount += (long) sign * proposal.batch().getCommandCount();
    Identity identity = Identity.identifyProposal(proposal);
    if (identity != null) {
      copyCounts.merge(identity, sign, (count, added) -> count + added == 0 ? null : count + added);
    }
  }

  private void removeAll() {
    proposals.clear();
    copyCounts.clear();
    sizeBytes = 0;
    commandCount = 0;
  }

  /** Returns the first proposal, with its present age. */
  Proposal removeFirst() {
    QueuedProposal queued = proposals.removeFirst();
    lastRemoved = queued;
    Proposal proposal = queued.proposal();
    updateTotals(proposal, -1);
    int ageMillis =
        Math.clamp(
            (context.getNowNanos() - queued.admissionNanos()) / Timeouts.MILLISECOND,
            0,
            Integer.MAX_VALUE);
    return ageMillis == proposal.ageMillis()
        ? proposal
        : new Proposal(proposal.batch(), proposal.intent(), proposal.hopCount(), ageMillis);
  }

  /** Puts back the last result of {@link #removeFirst}, or a part of it. */
  void restoreFirst(Proposal proposal) {
    QueuedProposal removed = Objects.requireNonNull(lastRemoved);
    proposals.addFirst(
        new QueuedProposal(proposal, removed.arrivalNanos(), removed.admissionNanos()));
    updateTotals(proposal, 1);
  }

  /** Lets other writes pass a burst, in the {@link FairOrder} of their {@code work}. */
  void reorderIfDelayed(ToLongFunction<CommandBatch> work) {
    if (!sinceReorder.restartIfElapsed(REORDER_INTERVAL_NANOS)) {
      return;
    }
    long nowNanos = context.getNowNanos();
    if (proposals.stream()
        .anyMatch(queued -> nowNanos - queued.arrivalNanos() >= REORDER_INTERVAL_NANOS)) {
      Map<Boolean, List<QueuedProposal>> byLateness =
          takeLiveProposals().stream()
              .collect(
                  Collectors.partitioningBy(
                      queued ->
                          queued.proposal().intent() == null
                              && nowNanos - queued.admissionNanos() >= MAX_PROMISING_AGE_NANOS));
      FairOrder.sortProposals(byLateness.getOrDefault(false, List.of()), work)
          .forEach(this::addLast);
      byLateness.getOrDefault(true, List.of()).forEach(this::addLast);
    }
  }

  /** Empties the queue, and returns its proposals except the expired ones and resent copies. */
  private List<QueuedProposal> takeLiveProposals() {
    Set<Identity> identities = new HashSet<>();
    List<QueuedProposal> live = new ArrayList<>();
    for (QueuedProposal queued : proposals) {
      Identity identity = Identity.identifyProposal(queued.proposal());
      if (context.getNowNanos() - queued.admissionNanos() < Timeouts.REQUEST_TIMEOUT_NANOS
          && (identity == null || identities.add(identity))) {
        live.add(queued);
      }
    }
    removeAll();
    return live;
  }

  private void addLast(QueuedProposal queued) {
    proposals.addLast(queued);
    updateTotals(queued.proposal(), 1);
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
