package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.HeldReads;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SelectedQueries;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.QueryBatch;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import org.agrona.collections.IntArrayList;

/** Carries regional reads from a gateway to another replica that holds their grants, and back. */
final class NeighborReads {
  /** Exceeds the encoded size of a query or an answer, without its bytes. */
  private static final int OVERHEAD_BYTES = 32;

  /** {@code positions} has the position in {@code batch} of each query of the message. */
  private record SentReads(QueryBatch batch, int[] positions) {}

  private final ReplicaContext context;
  private final Applier applier;
  private final LeaseHolder holder;
  private final GrantRounds rounds;
  private final SequencedMap<Long, SentReads> sentReads = new LinkedHashMap<>();
  private long lastRequestId;

  NeighborReads(ReplicaContext context, Applier applier, LeaseHolder holder, GrantRounds rounds) {
    this.context = context;
    this.applier = applier;
    this.holder = holder;
    this.rounds = rounds;
  }

  /** Sends {@code reads} to {@code peer}. The other parameters are those of the message. */
  void sendReads(int peer, SelectedQueries reads, long term, long[] grants, boolean leased) {
    QueryBatch batch = reads.batch();
    for (int position = 0; position < batch.getCount(); ) {
      IntArrayList positions = new IntArrayList();
      List<byte[]> queries = new ArrayList<>();
      for (int sizeBytes = 0;
          position < batch.getCount() && sizeBytes < context.getLimits().maxBatchBytes();
          position++) {
        if (reads.containsPosition(position)) {
          byte[] query = Objects.requireNonNull(batch.getQuery(position));
          positions.addInt(position);
          queries.add(query);
          sizeBytes += OVERHEAD_BYTES + query.length;
        }
      }
      if (!queries.isEmpty()) {
        sentReads.put(++lastRequestId, new SentReads(batch, positions.toIntArray()));
        context.sendMessage(
            peer, new Message.RegionalRead(lastRequestId, term, grants, leased, queries));
      }
    }
  }

  void handleReads(int sender, long senderBootId, Message.RegionalRead message) {
    if (!applier.getQueries().acceptsOptionalWork()) {
      return;
    }
    QueryBatch.Builder builder = new QueryBatch.Builder();
    for (byte[] query : message.queries()) {
      long scope;
      try {
        scope = applier.getQueryScope(query);
      } catch (Throwable _) {
        return; // The gateway's code accepts the query, and its round answers the same reads.
      }
      builder.addQuery(query, scope);
    }
    QueryBatch batch =
        builder.buildBatch(
            null,
            applier.createProtocolSink(
                results -> sendAnswers(sender, senderBootId, message.requestId(), results)));
    HeldReads reads = holder.admitReads(new SelectedQueries(batch, null), message.leased());
    reads.recordConfirmation(sender, message.term(), message.grants());
    int otherPeers = context.getPeerSet() & ~ReplicaSets.of(sender);
    rounds.addReads(
        reads, message.leased() ? ReplicaSets.EMPTY : reads.getWitnesses() & otherPeers);
  }

  void handleReply(Message.RegionalReply reply) {
    SentReads sent =
        reply.gatewayBootId() == context.getBootId() ? sentReads.get(reply.requestId()) : null;
    if (sent == null) {
      return;
    }
    ResultBatch results = new ResultBatch(reply.offsets().length);
    for (int answer = 0; answer < reply.offsets().length; answer++) {
      if (reply.offsets()[answer] >= sent.positions().length) {
        return;
      }
      results.addOutcome(sent.positions()[reply.offsets()[answer]], reply.answers().get(answer));
    }
    sent.batch().getResults().deliverResults(results);
  }

  /** Every batch is completed within the request timeout, which bounds the sent reads. */
  void dropCompletedReads() {
    while (!sentReads.isEmpty()
        && sentReads.firstEntry().getValue().batch().getResults().isCompleted()) {
      sentReads.pollFirstEntry();
    }
  }

  private void sendAnswers(int gateway, long gatewayBootId, long requestId, ResultBatch results) {
    for (int next = 0; next < results.getCount(); ) {
      IntArrayList offsets = new IntArrayList();
      List<Outcome.Answered> answers = new ArrayList<>();
      for (int sizeBytes = 0;
          next < results.getCount() && sizeBytes < context.getLimits().maxBatchBytes();
          next++) {
        Outcome.Answered answer = (Outcome.Answered) results.getOutcome(next);
        offsets.addInt(results.getPosition(next));
        answers.add(answer);
        sizeBytes += OVERHEAD_BYTES + answer.result().length;
      }
      context.sendMessage(
          gateway,
          new Message.RegionalReply(gatewayBootId, requestId, offsets.toIntArray(), answers));
    }
  }
}
