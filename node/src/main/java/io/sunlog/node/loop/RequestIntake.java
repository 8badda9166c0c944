package io.sunlog.node.loop;

import io.sunlog.core.log.Payload;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Validates requests on their callers' threads, and batches them for the {@link ProtocolLoop}. */
public final class RequestIntake {
  private static final int MAX_REQUEST_BYTES = Payload.ClientCommand.MAX_COMMAND_BYTES;

  private final int replicaCount;
  private final Consumer<RequestBatch> batchSink;
  private final RequestQueue.OutcomeSink outcomeSink;

  RequestIntake(
      int replicaCount, Consumer<RequestBatch> batchSink, RequestQueue.OutcomeSink outcomeSink) {
    this.replicaCount = replicaCount;
    this.batchSink = batchSink;
    this.outcomeSink = outcomeSink;
  }

  /** Queues {@code request}. Any thread may call it. */
  public void submitRequest(Request request, Consumer<Outcome> callback) {
    if (validateRequest(request, callback)) {
      RequestBatch batch = new RequestBatch(RequestBatch.DIRECT_EXECUTOR);
      batch.addRequest(request, callback);
      batchSink.accept(batch);
    }
  }

  /** Returns a batching {@link #submitRequest} for the thread of {@code clientLoop}. */
  public BiConsumer<Request, Consumer<Outcome>> createSubmitter(Executor clientLoop) {
    RequestBatcher batcher = new RequestBatcher(clientLoop, batchSink);
    return (request, callback) -> {
      if (validateRequest(request, callback)) {
        batcher.addRequest(request, callback);
      }
    };
  }

  /** Refuses an invalid request, and returns false then. */
  private boolean validateRequest(Request request, Consumer<Outcome> callback) {
    String violation = findViolatedLimit(request);
    if (violation != null) {
      outcomeSink.deliverOutcome(callback, new Outcome.Refused(violation));
    }
    return violation == null;
  }

  /** Returns why {@code request} could not travel to a peer, or null. */
  private @Nullable String findViolatedLimit(Request request) {
    int sizeBytes = RequestBatch.getRequestBytes(request);
    if (sizeBytes > MAX_REQUEST_BYTES) {
      return "a command or query may have " + MAX_REQUEST_BYTES + " bytes, not " + sizeBytes;
    }
    if (request instanceof Request.MoveLeader(int target)
        && (target < 0 || target >= replicaCount)) {
      return "target must be from 0 to " + (replicaCount - 1) + ", not " + target;
    }
    return null;
  }
}
