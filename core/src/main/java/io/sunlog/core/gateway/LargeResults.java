package io.sunlog.core.gateway;

import io.sunlog.core.model.message.Message.ProxyResults;
import io.sunlog.core.model.message.TransferObject.ProxyResult;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.ResultBatch;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.transfer.Download;
import io.sunlog.core.transfer.Downloader;
import io.sunlog.core.transfer.UploadBuffers;
import java.util.ArrayList;
import java.util.List;

/** Transfers the results that exceed a message from a proxy to their gateway. */
final class LargeResults {
  private record Transfer(ProxyResult result, Download download, PendingResults results) {}

  private final ReplicaContext context;
  private final Downloader downloader;
  private final UploadBuffers buffers;
  private final List<Transfer> transfers = new ArrayList<>();
  private long offerCount;

  LargeResults(ReplicaContext context, Downloader downloader, UploadBuffers buffers) {
    this.context = context;
    this.downloader = downloader;
    this.buffers = buffers;
  }

  /**
   * Offers the {@code outcome} of a read or write, or answers "overloaded" if too many are open.
   */
  void offerResult(ProxyOrigin origin, int position, Outcome outcome) {
    Outcome.Answered answer = outcome instanceof Outcome.Answered answered ? answered : null;
    byte[] bytes = answer != null ? answer.result() : ((Outcome.Written) outcome).result();
    ProxyResult result =
        new ProxyResult(
            origin.bootId(),
            origin.id(),
            position,
            context.getBootId() + ++offerCount,
            answer != null ? answer.index() : ((Outcome.Written) outcome).index(),
            answer != null ? answer.strategy() : null,
            answer != null ? answer.logTimeMillis() : 0,
            bytes.length);
    if (!buffers.tryOffer(origin.sender(), result, bytes)) {
      var refusal = new ProxyResults.Result(position, RequestChannel.OVERLOADED);
      context.sendMessage(
          origin.sender(), new ProxyResults(origin.bootId(), origin.id(), List.of(refusal)));
    }
  }

  /** Returns whether it has answered the resent batch {@code origin} with its open offers. */
  boolean tryRepeatOffers(ProxyOrigin origin) {
    return buffers.tryRepeatOffers(
        origin.sender(),
        object ->
            object instanceof ProxyResult result
                && result.requesterBootId() == origin.bootId()
                && result.batchId() == origin.id());
  }

  /**
   * Fetches {@code result} for its batch's {@code results}, unless another attempt's is arriving.
   */
  void handleOffer(int proxy, ProxyResult result, PendingResults results) {
    if (results.copyUnansweredPositions().get(result.position())
        && transfers.stream()
            .map(Transfer::result)
            .noneMatch(
                other ->
                    other.batchId() == result.batchId() && other.position() == result.position())) {
      transfers.add(
          new Transfer(
              result, downloader.startDownload(result, proxy, Download.Priority.URGENT), results));
    }
  }

  /** Returns whether a result of the batch is arriving, so that it needs no resend or timeout. */
  boolean isReceiving(long batchId) {
    return !transfers.isEmpty()
        && transfers.stream().anyMatch(transfer -> transfer.result().batchId() == batchId);
  }

  /** Delivers the results that have arrived, and drops the transfers that have failed. */
  void flush() {
    transfers.removeIf(LargeResults::tryEndTransfer);
  }

  private static boolean tryEndTransfer(Transfer transfer) {
    ProxyResult result = transfer.result();
    byte[] bytes = transfer.download().pollContent();
    if (bytes != null) {
      ResultBatch completed = new ResultBatch(1);
      completed.addOutcome(
          result.position(),
          result.strategy() == null
              ? new Outcome.Written(result.index(), bytes)
              : new Outcome.Answered(
                  result.index(), result.strategy(), result.logTimeMillis(), bytes));
      transfer.results().deliverResults(completed);
    } else if (!transfer.download().hasFailed() && !transfer.results().isCompleted()) {
      return false;
    }
    transfer.download().cancel();
    return true;
  }
}
