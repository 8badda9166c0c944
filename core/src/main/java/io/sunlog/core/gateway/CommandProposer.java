package io.sunlog.core.gateway;

import io.sunlog.core.consensus.leader.ProposalQueue;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.IndexRanges;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.request.ResultSink;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.TermView;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Proposes the command batches that a gateway executes itself, and recognizes their entries. */
final class CommandProposer {
  private final ReplicaContext context;
  private final GatewayIntake intake;
  private final TermView terms;
  private final ProposalQueue proposals;
  private final ReadCoordinator reads;
  private final Long2ObjectHashMap<PendingCommandBatch> batchesByNumber =
      new Long2ObjectHashMap<>();

  /**
   * The batches whose {@code maxIssueIndex} exceeds the known commit index. Evicting such a session
   * would expire every valid id with a lower {@code issueIndex}.
   */
  private final Set<PendingCommandBatch> heldBatches = new LinkedHashSet<>();

  CommandProposer(
      ReplicaContext context,
      GatewayIntake intake,
      TermView terms,
      ProposalQueue proposals,
      ReadCoordinator reads) {
    this.context = context;
    this.intake = intake;
    this.terms = terms;
    this.proposals = proposals;
    this.reads = reads;
  }

  /** A {@code repeated} batch counts as forwarded, as the link to a lease holder may be down. */
  void proposeBatch(PendingCommandBatch batch, boolean repeated) {
    batchesByNumber.put(batch.commands.getOrigin().number(), batch);
    if (batch.maxIssueIndex <= terms.getHighestKnownCommitIndex()) {
      long ageNanos = context.getNowNanos() - batch.arrivalNanos + batch.inheritedAgeNanos;
      int ageMillis = Math.clamp(ageNanos / Timeouts.MILLISECOND, 0, Integer.MAX_VALUE);
      proposals.addProposalEvictingOldest(
          new Proposal(batch.commands, null, repeated ? 1 : 0, ageMillis));
    } else if (!heldBatches.add(batch) && batch.barrier == null) {
      verifyIssueIndexes(batch);
    }
  }

  /** Publishes the known commit index, and proposes the held batches that it has reached. */
  void observeCommitIndex() {
    long commitIndex = terms.getHighestKnownCommitIndex();
    if (commitIndex == intake.highestKnownCommitIndex) {
      return;
    }
    intake.highestKnownCommitIndex = commitIndex;
    for (Iterator<PendingCommandBatch> held = heldBatches.iterator(); held.hasNext(); ) {
      PendingCommandBatch batch = held.next();
      if (batch.maxIssueIndex <= commitIndex) {
        held.remove();
        proposeBatch(batch, false);
      }
    }
  }

  /** Gives {@code batch} a new number, so that the leader appends it again. */
  void renumberBatch(PendingCommandBatch batch) {
    batchesByNumber.remove(batch.commands.getOrigin().number());
    batch.commands = batch.commands.withOrigin(intake.createOrigin());
  }

  void removeBatch(PendingCommandBatch batch) {
    batchesByNumber.remove(batch.commands.getOrigin().number());
    if (!heldBatches.isEmpty()) {
      heldBatches.remove(batch);
    }
    if (batch.barrier != null) {
      batch.barrier.getResults().completeRemaining(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    }
  }

  @Nullable PendingResults findResults(CommandBatch commands) {
    BatchOrigin origin = commands.getOrigin();
    PendingCommandBatch batch =
        origin.bootId() == intake.bootId ? batchesByNumber.get(origin.number()) : null;
    // A machine that was reverted with its memory uses a number twice.
    return batch != null && batch.commands.containsBatch(commands) ? batch.getResults() : null;
  }

  /**
   * A barrier that begins after {@code batch} has arrived covers the {@code issueIndex} of every id
   * from this log. An id beyond it comes from another log or another recovery.
   */
  private void verifyIssueIndexes(PendingCommandBatch batch) {
    CommandBatch commands = batch.commands;
    QueryBatch.Builder barrier = new QueryBatch.Builder();
    barrier.addBarrier();
    QueryBatch queries =
        barrier.buildBatch(
            null,
            ResultSink.createUnboundedSink(
                results -> {
                  if (results.getOutcome(0) instanceof Outcome.Answered answer) {
                    batch.getResults().deliverResults(refuseIdsAfter(answer.index(), commands));
                  }
                }));
    batch.barrier = queries;
    reads.addBatch(queries);
  }

  /**
   * Nothing records these answers. So only an id of another random index range is expired, as this
   * log never reaches that. One of a former log with the same cluster id can become valid.
   */
  private static ResultBatch refuseIdsAfter(long index, CommandBatch commands) {
    ResultBatch results = new ResultBatch(1);
    for (CommandCursor cursor = commands.openCursor(); cursor.moveToNext(); ) {
      if (cursor.getIssueIndex() > index) {
        results.addOutcome(
            cursor.getPosition(),
            cursor.getIssueIndex() >= IndexRanges.MIN_START_INDEX
                ? new Outcome.SessionExpired()
                : Outcome.Refused.UNISSUED_CLIENT_ID);
      }
    }
    return results;
  }
}
