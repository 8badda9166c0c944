package io.sunlog.core.gateway;

import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.PendingResults;
import io.sunlog.core.request.ResultBatch;
import java.io.ByteArrayOutputStream;
import java.util.HashMap;
import java.util.Map;

/**
 * Concatenates the chunks of one batch's large results. Each result comes from a single transfer.
 */
final class ResultAssembler {
  private final class Transfer {
    final ProxyOrigin source;
    final long id;
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    final ReplicaContext.Stopwatch sinceChunk = context.startStopwatch();

    Transfer(ProxyOrigin source, long id) {
      this.source = source;
      this.id = id;
    }

    boolean isActive() {
      return !sinceChunk.hasElapsed(ResultChunkSender.IDLE_TIMEOUT_NANOS);
    }
  }

  private final ReplicaContext context;
  private final PendingResults results;
  private final Map<Integer, Transfer> transfersByPosition = new HashMap<>();

  ResultAssembler(ReplicaContext context, PendingResults results) {
    this.context = context;
    this.results = results;
  }

  /** Returns whether a result is arriving, so that the batch needs no resend or timeout. */
  boolean isReceiving() {
    return transfersByPosition.values().stream().anyMatch(Transfer::isActive);
  }

  void addChunk(ProxyOrigin source, Message.ProxyResultChunk chunk) {
    int position = chunk.result().position();
    Transfer transfer = transfersByPosition.get(position);
    if (chunk.offset() == 0
        && (transfer == null || !transfer.isActive())
        && results.copyUnansweredPositions().get(position)) {
      transfer = new Transfer(source, chunk.transferId());
      transfersByPosition.put(position, transfer);
    }
    // Another attempt of a query may have read another state.
    if (transfer == null
        || !transfer.source.equals(source)
        || transfer.id != chunk.transferId()
        || transfer.bytes.size() != chunk.offset()) {
      return;
    }
    Outcome outcome = chunk.result().outcome();
    transfer.bytes.writeBytes(ProxyReplies.getResultBytes(outcome));
    transfer.sinceChunk.restart();
    if (transfer.bytes.size() < chunk.totalBytes()) {
      context.sendMessage(
          source.sender(), new Message.ProxyChunkAcknowledgement(chunk.batchId(), transfer.id));
      return;
    }
    transfersByPosition.remove(position);
    ResultBatch completed = new ResultBatch(1);
    completed.addOutcome(
        position, ProxyReplies.replaceResultBytes(outcome, transfer.bytes.toByteArray()));
    results.deliverResults(completed);
  }
}
