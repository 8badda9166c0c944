package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Message.ProxyResults;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sends a proxy's large results to the {@link ResultAssembler} of their gateways. All transfers
 * share one window, so that none waits behind the others' chunks until its idle timeout.
 */
final class ResultChunkSender {
  /** After this long without progress, both ends abandon a transfer. */
  static final long IDLE_TIMEOUT_NANOS = 2000 * Timeouts.MILLISECOND;

  private static final int CHUNK_BYTES = 128 << 10;
  private static final int WINDOW_CHUNK_COUNT = 16;
  private static final int MAX_TRANSFER_COUNT = 8;

  /** The window, a chunk of each transfer beyond it, and the ends of transfers that were sent. */
  static final int MAX_QUEUED_CHUNK_COUNT = 2 * WINDOW_CHUNK_COUNT + MAX_TRANSFER_COUNT;

  /** The {@code transferId} of an acknowledgement that requests no further chunk. */
  static final long NO_TRANSFER = 0;

  private record Transfer(ProxyOrigin origin, long id) {}

  private static final class Progress {
    final ProxyResults.Result result;
    ChunkTimers.Timer idleTimer;
    int sentBytes;
    int unacknowledgedCount;

    Progress(ProxyResults.Result result, ChunkTimers.Timer idleTimer) {
      this.idleTimer = idleTimer;
      this.result = result;
    }
  }

  private final ReplicaContext context;
  private final Map<Transfer, Progress> transfers = new HashMap<>();
  private final ChunkTimers timers;
  private long lastTransferId;

  ResultChunkSender(ReplicaContext context) {
    this.context = context;
    timers = new ChunkTimers(context);
  }

  /** Returns whether a result of the batch {@code origin} is being sent. */
  boolean hasTransfer(ProxyOrigin origin) {
    return !transfers.isEmpty()
        && transfers.keySet().stream().anyMatch(transfer -> transfer.origin().equals(origin));
  }

  void startTransfer(ProxyOrigin origin, ProxyResults.Result result) {
    if (transfers.size() == MAX_TRANSFER_COUNT) {
      var refusal = new ProxyResults.Result(result.position(), RequestChannel.OVERLOADED);
      context.sendMessage(
          origin.sender(), new ProxyResults(origin.bootId(), origin.id(), List.of(refusal)));
      return;
    }
    Transfer transfer = new Transfer(origin, ++lastTransferId);
    Progress progress = new Progress(result, timers.startTimer(origin.sender()));
    transfers.put(transfer, progress);
    fillWindow(transfer, progress);
  }

  /** Handles the acknowledgement of one chunk. It sends nothing if the transfer has ended. */
  void sendNextChunk(ProxyOrigin origin, long transferId) {
    timers.recordChunk(origin.sender());
    Transfer transfer = new Transfer(origin, transferId);
    Progress progress = transfers.get(transfer);
    if (progress != null) {
      progress.unacknowledgedCount = Math.max(0, progress.unacknowledgedCount - 1);
      progress.idleTimer = timers.startTimer(origin.sender());
      fillWindow(transfer, progress);
    }
  }

  /** Each transfer gets an equal share of the window, and one chunk even beyond it. */
  private void fillWindow(Transfer transfer, Progress progress) {
    int freeCount = WINDOW_CHUNK_COUNT;
    for (Progress other : transfers.values()) {
      freeCount -= other == progress ? 0 : other.unacknowledgedCount;
    }
    int maxCount = Math.max(1, Math.min(freeCount, WINDOW_CHUNK_COUNT / transfers.size()));
    while (progress.unacknowledgedCount < maxCount && transfers.containsKey(transfer)) {
      sendChunk(transfer, progress);
    }
  }

  private void sendChunk(Transfer transfer, Progress progress) {
    ProxyOrigin origin = transfer.origin();
    byte[] bytes = ProxyReplies.getResultBytes(progress.result.outcome());
    int offset = progress.sentBytes;
    progress.sentBytes += Math.min(CHUNK_BYTES, bytes.length - offset);
    progress.unacknowledgedCount++;
    var part =
        new ProxyResults.Result(
            progress.result.position(),
            ProxyReplies.replaceResultBytes(
                progress.result.outcome(), Arrays.copyOfRange(bytes, offset, progress.sentBytes)));
    context.sendMessage(
        origin.sender(),
        new Message.ProxyResultChunk(
            origin.bootId(), origin.id(), transfer.id(), bytes.length, offset, part));
    if (progress.sentBytes == bytes.length) {
      transfers.remove(transfer);
    }
  }

  void removeIdleTransfers() {
    transfers.values().removeIf(progress -> progress.idleTimer.hasExpired());
  }
}
