package io.sunlog.node;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Blocking commands and queries on an embedded replica. It retries through elections and overload,
 * and a command takes effect at most once.
 *
 * <p>A session is thread-safe, and executes one command at a time: use one for each concurrent
 * writer. Do not call it from a callback, a feed listener or a state machine.
 */
@StableApi
public final class NodeSession {
  private final AsyncNodeSession session;

  /** Creates a session that retries each request for {@code timeout}. */
  public NodeSession(SunlogNode node, Duration timeout) {
    session = new AsyncNodeSession(node, timeout);
  }

  /**
   * Commits {@code command}, and returns the state machine's result. A command whose outcome is
   * unknown, or whose caller was interrupted, never takes effect after a later one of this session.
   */
  public synchronized byte[] executeCommand(byte[] command)
      throws RequestFailedException, InterruptedException {
    return awaitResult(session.submitCommand(command));
  }

  /** Returns the state machine's linearizable answer to {@code query}. */
  public byte[] executeQuery(byte[] query) throws RequestFailedException, InterruptedException {
    return awaitResult(session.submitQuery(query));
  }

  private static byte[] awaitResult(CompletableFuture<byte[]> result)
      throws RequestFailedException, InterruptedException {
    try {
      return result.get();
    } catch (ExecutionException e) {
      RequestFailedException failure =
          (RequestFailedException) Objects.requireNonNull(e.getCause());
      failure.fillInStackTrace();
      throw failure;
    } finally {
      result.cancel(false);
    }
  }
}
