package io.sunlog.node;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Pipelined commands and queries on an embedded replica. It retries through elections and overload,
 * and a command takes effect at most once. Commands that are pending together may take effect in
 * any order.
 *
 * <p>It is thread-safe and never blocks. A future fails with a {@link RequestFailedException}. It
 * usually completes on the replica's protocol thread, so dependent actions must not block.
 */
@StableApi
public final class AsyncNodeSession {
  /** The commands that may wait for room in the session's window. */
  static final int MAX_QUEUED_COUNT = 1 << 16;

  private static final int WINDOW_SIZE = Limits.DEFAULT.sessionWindow();

  /**
   * The command bytes at which the window is full: half of what a gateway with the smallest heap
   * admits. A sequence that is refused as overloaded makes the cluster keep all later results, and
   * expires if one of them is evicted.
   */
  private static final long MAX_WINDOW_BYTES =
      Limits.DEFAULT.withHeapBytes(1).getMaxPendingBytes() / 2;

  private record PendingCommand(
      byte[] command, long deadlineNanos, CompletableFuture<byte[]> result) {}

  /** Releases a delivered result, which an earlier pending sequence would otherwise retain. */
  private static final class WindowSlot {
    private final int commandBytes;

    /** A refused retry starts its backoff before the previous one ends. */
    private final AtomicInteger backoffCount = new AtomicInteger();

    private volatile @Nullable CompletableFuture<byte[]> result;

    WindowSlot(int commandBytes, CompletableFuture<byte[]> result) {
      this.commandBytes = commandBytes;
      this.result = result;
    }

    boolean isDone() {
      CompletableFuture<byte[]> future = result;
      return future == null || future.isDone();
    }

    boolean isInBackoff() {
      return backoffCount.get() > 0 && !isDone();
    }

    void releaseResult() {
      result = null;
    }
  }

  private final SunlogNode node;
  private final long timeoutNanos;
  private final ArrayDeque<PendingCommand> queuedCommands = new ArrayDeque<>();

  /** The consecutive sequences that end with {@link #lastSequence}. */
  private final ArrayDeque<WindowSlot> window = new ArrayDeque<>();

  private long windowBytes;
  private @Nullable ClientId clientId;
  private boolean clientIdRequested;
  private boolean actionRunning;
  private long lastSequence;
  private boolean lastSequencePending;

  /** Whether an earlier sequence has expired, and new ones wait for the last one's outcome. */
  private boolean clientIdSuspected;

  /** Creates a session that retries each request for {@code timeout}. */
  public AsyncNodeSession(SunlogNode node, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("timeout must be positive, not " + timeout);
    }
    this.node = node;
    timeoutNanos = timeout.toNanos();
  }

  /**
   * Commits a copy of {@code command}, and completes with the state machine's result. A command
   * whose future has failed or was cancelled never takes effect after one that is submitted when no
   * earlier future is pending.
   */
  public CompletableFuture<byte[]> submitCommand(byte[] command) {
    var pending =
        new PendingCommand(
            command.clone(), System.nanoTime() + timeoutNanos, new CompletableFuture<>());
    if (enqueueCommand(pending)) {
      startQueuedCommands();
    } else {
      failRequest(pending.result(), new Outcome.Unknown(Outcome.Reason.OVERLOADED), false);
    }
    return pending.result();
  }

  /** Completes with the state machine's linearizable answer to a copy of {@code query}. */
  public CompletableFuture<byte[]> submitQuery(byte[] query) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    RetriedRequest.Callback callback =
        (outcome, _) -> {
          if (outcome instanceof Outcome.Answered answer) {
            result.complete(answer.result());
          } else {
            failRequest(result, outcome, false);
          }
        };
    new RetriedRequest(
            node,
            new Request.Read(query.clone()),
            System.nanoTime() + timeoutNanos,
            result::isDone,
            callback)
        .submitAttempt();
    return result;
  }

  private synchronized boolean enqueueCommand(PendingCommand pending) {
    return queuedCommands.size() < MAX_QUEUED_COUNT && queuedCommands.add(pending);
  }

  /**
   * One thread at a time runs the actions, in order and without the lock: they can complete
   * futures.
   */
  private void startQueuedCommands() {
    for (Runnable action = takeAction(false); action != null; action = takeAction(true)) {
      action.run();
    }
  }

  private synchronized @Nullable Runnable takeAction(boolean continued) {
    if (actionRunning && !continued) {
      return null;
    }
    Runnable action = createNextAction();
    actionRunning = action != null;
    return action;
  }

  private @Nullable Runnable createNextAction() {
    while (!queuedCommands.isEmpty() && queuedCommands.getFirst().result().isDone()) {
      queuedCommands.removeFirst();
    }
    while (!window.isEmpty() && window.getFirst().isDone()) {
      windowBytes -= window.removeFirst().commandBytes;
    }
    // The gateway refuses a write during its submission, so no later sequence overtakes it.
    if (queuedCommands.isEmpty()
        || (!window.isEmpty() && window.getLast().isInBackoff())
        || clientIdRequested
        || clientIdSuspected
        || window.size() == WINDOW_SIZE
        || windowBytes >= MAX_WINDOW_BYTES) {
      return null;
    }
    PendingCommand next = queuedCommands.getFirst();

    if (takeExpiredCommand() != null) {
      return () -> failRequest(next.result(), new Outcome.Unknown(Outcome.Reason.TIMEOUT), false);
    }
    ClientId id = clientId;
    if (id == null) {
      clientIdRequested = true;
      return new RetriedRequest(
              node,
              new Request.IssueClientId(),
              next.deadlineNanos(),
              next.result()::isDone,
              (outcome, _) -> handleClientId(next, outcome))
          ::submitAttempt;
    }
    queuedCommands.removeFirst();
    long sequence = ++lastSequence;
    lastSequencePending = true;
    var write =
        new Request.Write(
            new Payload.ClientCommand(id, sequence, sequence - window.size(), next.command()));
    WindowSlot slot = new WindowSlot(next.command().length, next.result());
    window.addLast(slot);
    windowBytes += slot.commandBytes;
    return new RetriedRequest(
            node,
            write,
            next.deadlineNanos(),
            next.result()::isDone,
            new RetriedRequest.Callback() {
              @Override
              public void handleOutcome(Outcome outcome, boolean anyOutcomeUnknown) {
                handleWriteOutcome(id, sequence, next.result(), outcome, anyOutcomeUnknown);
                slot.releaseResult();
              }

              @Override
              public void startBackoff() {
                slot.backoffCount.incrementAndGet();
              }

              @Override
              public void endBackoff() {
                slot.backoffCount.decrementAndGet();
                startQueuedCommands();
              }
            })
        ::submitAttempt;
  }

  private void handleClientId(PendingCommand first, Outcome outcome) {
    ClientId issuedId = outcome instanceof Outcome.ClientIdIssued issued ? issued.clientId() : null;
    if (issuedId == null) {
      failRequest(first.result(), outcome, false);
      failExpiredCommands(outcome);
    }
    synchronized (this) {
      clientId = issuedId;
      clientIdRequested = false;
    }
    startQueuedCommands();
  }

  private void handleWriteOutcome(
      ClientId usedId,
      long sequence,
      CompletableFuture<byte[]> result,
      Outcome outcome,
      boolean anyOutcomeUnknown) {
    updateClientId(usedId, sequence, outcome instanceof Outcome.SessionExpired, result.isDone());
    if (outcome instanceof Outcome.Written written) {
      // The replica may keep the array for a resend.
      result.complete(written.result().clone());
    } else if (outcome instanceof Outcome.SessionExpired) {
      // The replica resends a write by itself, so even a first attempt may have been executed.
      failRequest(result, outcome, true);
    } else {
      failRequest(result, outcome, anyOutcomeUnknown);
      if (outcome instanceof Outcome.Unknown) {
        failExpiredCommands(outcome);
      }
    }
    startQueuedCommands();
  }

  /**
   * Fails the queued commands whose timeout has passed behind a request that got {@code outcome}.
   */
  private void failExpiredCommands(Outcome outcome) {
    for (PendingCommand next = takeExpiredCommand(); next != null; next = takeExpiredCommand()) {
      failRequest(next.result(), outcome, false);
    }
  }

  private synchronized @Nullable PendingCommand takeExpiredCommand() {
    PendingCommand first = queuedCommands.peekFirst();
    return first != null && System.nanoTime() - first.deadlineNanos() >= 0
        ? queuedCommands.removeFirst()
        : null;
  }

  /**
   * A new id cannot fence the commands of the old one, so the old one is discarded only once its
   * last sequence has expired, after which none of them can run. An earlier sequence also expires
   * if its caller has {@code abandoned} it and a later command has fenced it.
   */
  private synchronized void updateClientId(
      ClientId usedId, long sequence, boolean expired, boolean abandoned) {
    if (!usedId.equals(clientId)) {
      return;
    }
    if (sequence == lastSequence) {
      lastSequencePending = false;
      clientIdSuspected = false;
      clientId = expired ? null : usedId;
    } else if (expired && !abandoned) {
      clientIdSuspected = lastSequencePending;
    }
  }

  private static void failRequest(
      CompletableFuture<byte[]> result, Outcome outcome, boolean outcomeUnknown) {
    result.completeExceptionally(new RequestFailedException(outcome, outcomeUnknown));
  }
}
