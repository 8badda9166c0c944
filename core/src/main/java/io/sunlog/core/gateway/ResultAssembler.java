package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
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
    ChunkTimers.Timer idleTimer;

    Transfer(ProxyOrigin source, long id) {
      this.source = source;
      this.id = id;
      idleTimer = timers.startTimer(source.sender());
    }

    boolean isActive() {
      return !idleTimer.hasExpired();
    }
  }

  private final ChunkTimers timers;
  private final PendingResults results;
  private final Map<Integer, Transfer> transfersByPosition = new HashMap<>();

  ResultAssembler(ChunkTimers timers, PendingResults results) {
    this.timers = timers;
    this.results = results;
  }

  /** Returns whether a result is arriving, so that the batch needs no resend or timeout. */
  boolean isReceiving() {
    return transfersByPosition.values().stream().anyMatch(Transfer::isActive);
  }

  /** Returns whether the next chunk of this transfer is needed. */
  boolean addChunk(ProxyOrigin source, Message.ProxyResultChunk chunk) {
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
      return false;
    }
    Outcome outcome = chunk.result().outcome();
    transfer.bytes.writeBytes(ProxyReplies.getResultBytes(outcome));
    transfer.idleTimer = timers.startTimer(source.sender());
    if (transfer.bytes.size() < chunk.totalBytes()) {
      return true;
    }
    transfersByPosition.remove(position);
    ResultBatch completed = new ResultBatch(1);
    completed.addOutcome(
        position, ProxyReplies.replaceResultBytes(outcome, transfer.bytes.toByteArray()));
    results.deliverResults(completed);
    return false;
  }
}
