package io.sunlog.server.grpc;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.sunlog.server.network.MemoryAccount;
import io.sunlog.server.service.CoalescedTask;
import io.sunlog.server.service.EncodedRequests;
import io.sunlog.server.service.ResponseSink;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One {@code Execute} call. It sends whatever responses have queued as one batch, and stops reading
 * while too many requests are unanswered or the client does not read. It runs on one event loop.
 */
final class BatchStream implements StreamObserver<EncodedRequests> {
  /**
   * 2 s at 130,000 requests a second, so that an election does not stop a stream's status probes.
   */
  private static final int MAX_IN_FLIGHT = 1 << 18;

  /** Beyond this size of unsent responses, the stream starts no requests. */
  private static final int MAX_UNSENT_BYTES = 4 << 20;

  /** Below this size, it starts requests even if its connection has no capacity. */
  private static final int MIN_UNSENT_BYTES = 4 << 10;

  /** After this time, a batch lets the event loop serve its other connections. */
  private static final long MAX_TURN_NANOS = Duration.ofMillis(10).toNanos();

  private static final int REQUESTS_PER_CLOCK_READING = 64;

  /** Starts the requests of batches. */
  interface BatchExecutor {
    /** Returns a function that starts the next request, and returns false if there is none. */
    BooleanSupplier startBatch(EncodedRequests batch);
  }

  private final BatchExecutor executor;
  private final MemoryAccount.Charge batchCharge;
  private final CoalescedTask sendTask;
  private final ServerCallStreamObserver<EncodedBatch> call;
  private final UnsentResponses responses;
  private final Executor eventLoop;
  private final Executor inputExecutor;
  private final Set<BatchStream> openStreams;

  /** The requests of the latest batch that have not started, or null. */
  private @Nullable BooleanSupplier remainingRequests;

  private int batchBytes;
  private int inFlightCount;
  private boolean batchRequested;
  private boolean inputEnded;
  private boolean draining;
  private boolean closed;

  /** The stream is in the thread-safe set {@code openStreams} until it has ended. */
  BatchStream(
      Function<ResponseSink, BatchExecutor> executorFactory,
      ServerCallStreamObserver<EncodedBatch> call,
      MemoryAccount account,
      Executor eventLoop,
      Executor inputExecutor,
      Set<BatchStream> openStreams) {
    this.eventLoop = eventLoop;
    this.inputExecutor = inputExecutor;
    this.openStreams = openStreams;

    this.call = call;
    batchCharge = account.createProcessingCharge();
    sendTask = new CoalescedTask(eventLoop, this::sendResponses);
    responses = new UnsentResponses(sendTask, account);
    executor = executorFactory.apply(responses);
    call.disableAutoRequest();
    call.setOnReadyHandler(() -> inputExecutor.execute(this::sendResponses));
    call.setOnCancelHandler(this::markClosed);
    // A call that an interceptor or gRPC closes with an error status is not cancelled.
    call.setOnCloseHandler(this::markClosed);
    openStreams.add(this);
    requestBatch();
  }

  /** Stops reading, and ends the stream after the pending answers. Any thread may call it. */
  void startDrain() {
    eventLoop.execute(
        () -> {
          draining = true;
          sendResponses();
        });
  }

  @Override
  public void onNext(EncodedRequests batch) {
    if (closed) {
      return;
    }
    batchRequested = false;
    inFlightCount += batch.getRequestCount();
    batchBytes = batch.getSizeBytes();
    remainingRequests = executor.startBatch(batch);
    startRequests();
    requestBatch();
  }

  @Override
  public void onError(Throwable cause) {
    markClosed();
  }

  @Override
  public void onCompleted() {
    inputEnded = true;
    sendResponses();
  }

  private void sendResponses() {
    try {
      advanceStream();
    } catch (RuntimeException | Error failure) {
      batchCharge.getAccount().failConnection(failure);
    }
  }

  private void advanceStream() {
    while (!closed && call.isReady()) {
      EncodedBatch batch = responses.pollBatch();
      if (batch == null) {
        break;
      }
      inFlightCount -= batch.getResponseCount();
      call.onNext(batch);
    }
    startRequests();
    if (!closed && inputEnded && inFlightCount == 0) {
      markClosed();
      call.onCompleted();
    } else if (!closed && draining && inFlightCount == 0) {
      markClosed();
      call.onError(Status.UNAVAILABLE.withDescription("the replica is draining").asException());
    }
    requestBatch();
  }

  /** Starts requests until their responses must be sent first. {@link #sendResponses} resumes. */
  private void startRequests() {
    if (remainingRequests == null) {
      return;
    }
    if (call.isCancelled()) {
      markClosed();
      return;
    }
    long startNanos = System.nanoTime();
    for (int count = 1; remainingRequests != null && hasResponseCapacity(); count++) {
      if (!remainingRequests.getAsBoolean()) {
        remainingRequests = null;
      } else if (count % REQUESTS_PER_CLOCK_READING == 0
          && System.nanoTime() - startNanos > MAX_TURN_NANOS) {
        sendTask.scheduleTask();
        break;
      }
    }
    batchCharge.setBytes(remainingRequests == null ? 0 : batchBytes);
  }

  private boolean hasResponseCapacity() {
    long unsentBytes = responses.getUnsentBytes();
    return unsentBytes < MIN_UNSENT_BYTES
        || (unsentBytes < MAX_UNSENT_BYTES && batchCharge.getAccount().hasCapacity(0));
  }

  private void markClosed() {
    closed = true;
    remainingRequests = null;
    batchCharge.setBytes(0);
    responses.discardResponses();
    openStreams.remove(this);
  }

  private void requestBatch() {
    if (!closed
        && !inputEnded
        && !draining
        && !batchRequested
        && inFlightCount < MAX_IN_FLIGHT
        && remainingRequests == null
        && hasResponseCapacity()) {
      batchRequested = true;
      inputExecutor.execute(() -> call.request(1));
    }
  }
}
