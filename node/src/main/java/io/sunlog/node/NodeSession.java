package io.sunlog.node;

import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Payload;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import java.time.Duration;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Blocking commands and queries on an embedded replica. It retries through elections and overload,
 * and a command takes effect at most once.
 *
 * <p>A session is thread-safe, and executes one command at a time: use one for each concurrent
 * writer. Do not call it from a callback, a feed listener or a state machine.
 */
public final class NodeSession {
  private static final long MIN_RETRY_DELAY_MILLIS = 10;
  private static final long MAX_RETRY_DELAY_MILLIS = 500;

  private final SunlogNode node;
  private final Duration timeout;
  private @Nullable ClientId clientId;
  private long lastSequence;

  /** Creates a session that retries each request for {@code timeout}. */
  public NodeSession(SunlogNode node, Duration timeout) {
    if (!timeout.isPositive()) {
      throw new IllegalArgumentException("timeout must be positive, not " + timeout);
    }
    this.node = node;
    this.timeout = timeout;
  }

  /**
   * Commits {@code command}, and returns the state machine's result. A command whose outcome is
   * unknown, or whose caller was interrupted, never takes effect after a later one of this session.
   */
  public synchronized byte[] executeCommand(byte[] command)
      throws RequestFailedException, InterruptedException {
    // The replica keeps the array, which the caller may reuse after an unknown outcome.
    byte[] copy = command.clone();
    if (clientId == null) {
      clientId =
          executeRequest(new Request.IssueClientId(), Outcome.ClientIdIssued.class).clientId();
    }
    long sequence = ++lastSequence;
    var write = new Request.Write(new Payload.ClientCommand(clientId, sequence, sequence, copy));
    return executeRequest(write, Outcome.Written.class).result().clone();
  }

  /** Returns the state machine's linearizable answer to {@code query}. */
  public byte[] executeQuery(byte[] query) throws RequestFailedException, InterruptedException {
    return executeRequest(new Request.Read(query.clone()), Outcome.Answered.class).result();
  }

  private <T extends Outcome> T executeRequest(Request request, Class<T> expectedType)
      throws RequestFailedException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long delayMillis = MIN_RETRY_DELAY_MILLIS;
    Outcome outcome = executeAttempt(request);
    boolean outcomeUnknown = outcome instanceof Outcome.Unknown;
    while (outcome instanceof Outcome.Unknown
        && System.nanoTime() - deadlineNanos < 0
        && !node.getTerminationFuture().isDone()) {
      Thread.sleep(ThreadLocalRandom.current().nextLong(delayMillis, 2 * delayMillis));
      delayMillis = Math.min(2 * delayMillis, MAX_RETRY_DELAY_MILLIS);
      outcome = executeAttempt(request);
    }
    if (expectedType.isInstance(outcome)) {
      return expectedType.cast(outcome);
    }
    if (outcome instanceof Outcome.SessionExpired) {
      // The replica resends a write by itself, so even a first attempt may have been executed.
      outcomeUnknown = true;
      clientId = null;
    }
    throw new RequestFailedException(outcome, outcomeUnknown && request instanceof Request.Write);
  }

  private Outcome executeAttempt(Request request) throws InterruptedException {
    BlockingQueue<Outcome> outcomes = new ArrayBlockingQueue<>(1);
    node.submit(request, outcomes::add);
    return outcomes.take();
  }
}
