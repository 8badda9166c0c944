package io.sunlog.node;

import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.state.Drain;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.node.metrics.NodeCounters;
import io.sunlog.node.storage.BootstrapPermit;
import io.sunlog.node.storage.FeedMatches;
import io.sunlog.node.storage.FeedUsage;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A running replica, with its storage, connections and threads. Every method is thread-safe. */
public interface SunlogNode extends AutoCloseable {
  /**
   * Recovers the data directory, listens for peers and starts the replica. It does not wait for the
   * peers: {@link #isReady} tells when the replica serves requests.
   *
   * @throws IOException if the data directory or the listen address cannot be used, or the
   *     directory belongs to another state machine
   */
  @StableApi
  static SunlogNode start(NodeConfiguration configuration, StateMachineFactory stateMachineFactory)
      throws IOException {
    return RunningNode.start(configuration, stateMachineFactory);
  }

  /**
   * Lets the data directory take part in forming a new cluster, which all replicas must be allowed.
   * Call it when installing the replica, and not at each start: a lost disk would get it too. It
   * has no effect on a directory that has belonged to a cluster.
   */
  @StableApi
  static void permitBootstrap(NodeConfiguration configuration) throws IOException {
    BootstrapPermit.grantPermit(LocalFileSystem.open(configuration.dataDirectory()));
  }

  /** Returns whether the replica serves requests. */
  @StableApi
  default boolean isReady() {
    return getStatus().ready();
  }

  @StableApi
  default boolean isLeader() {
    return getStatus().role() == ReplicaStatus.Role.LEADER;
  }

  /** Returns whether {@link #startDrain} has completed. */
  @StableApi
  default boolean isDrained() {
    return getStatus().drainPhase() == Drain.Phase.DRAINED;
  }

  /**
   * Returns the executed commands among at most {@code maxIndexCount} indexes from {@code
   * fromIndex}, in about 1 MiB. It blocks as {@link #readFeed} does.
   */
  @StableApi
  default CommandPage readCommands(long fromIndex, int maxIndexCount) throws IOException {
    return CommandPage.createFromFeed(fromIndex, readFeed(fromIndex, maxIndexCount, 1 << 20));
  }

  /**
   * Submits {@code request} without blocking. {@code callback} is called exactly once, usually on
   * the protocol thread, so it must not block. It is called on the submitting thread, with {@link
   * Outcome.Unknown}, if the replica is overloaded or has stopped.
   */
  void submit(Request request, Consumer<Outcome> callback);

  /**
   * Returns a cheaper form of {@link #submit} that only the one thread of {@code eventLoop} may
   * use. Requests reach the replica in batches, at the latest through a task of {@code eventLoop}.
   * The listeners run there too.
   */
  RequestSubmitter createSubmitter(Executor eventLoop);

  /** Returns the means by which such an event loop can run on the protocol thread. */
  EventLoopMigrator getEventLoopMigrator();

  /** Returns the interval between polls of the clients' sockets that the cluster's load needs. */
  default long getLoadIntervalNanos() {
    return 0;
  }

  /**
   * Returns the status without blocking. It is at most about 10 ms old, and is published at once
   * when the leader, the handoff target or the quorums change. A callback of {@link #submit} sees a
   * status from after this replica learned of the commit that its outcome needed. An outcome from a
   * proxy can be ahead of the status. A stopped replica has no role, leader or connected peer.
   */
  ReplicaStatus getStatus();

  /**
   * Reads the clock, without blocking, and returns a token for the requests that have already
   * arrived. Never give it to a request that arrives later. The time between a request's arrival
   * and this call shortens the leases of the reads that return the token.
   */
  ClockToken issueClockToken();

  /**
   * Returns, without blocking, an upper bound on the age of this replica's state, or -1 if that
   * exceeds {@code maxMillis}. It holds for a {@link Request.Read#stale} read that is submitted
   * next.
   */
  int measureStalenessMillis(int maxMillis);

  /** Returns the live counters of protocol events and unknown outcomes. */
  NodeCounters getCounters();

  /** Reconnects to the peer with the index {@code replica} at {@code address}, if that differs. */
  @StableApi
  void setPeerAddress(int replica, InetSocketAddress address);

  /** Returns the first index of the change feed, which may be only on a peer, without blocking. */
  @StableApi
  long getFirstFeedIndex();

  /** Returns the last readable index of the change feed, without blocking. */
  @StableApi
  long getLastFeedIndex();

  /** Returns the local change feed's size, size limit and age, without I/O. */
  FeedUsage getFeedUsage();

  /**
   * Reads at most {@code maxRecordCount} records, and about {@code maxBytes}, of the change feed
   * from {@code fromIndex}. This blocks the calling thread on disk reads, and on a peer if the
   * records are not on this replica yet, until 3 s pass without progress. A callback or listener
   * must not call it.
   *
   * @throws FeedUnavailableException if no peer that may store those records answers
   */
  FeedPage readFeed(long fromIndex, int maxRecordCount, int maxBytes) throws IOException;

  /**
   * Like {@link #readFeed}, for the commands that have {@code key}, if the state machine's factory
   * is a {@link io.sunlog.statemachine.FeedKeySource}. It reads only this replica's disk, and at
   * most one segment. Where its result does not advance, continue with {@link #readFeed}.
   */
  FeedMatches findFeedRecords(String key, long fromIndex, int maxRecordCount, int maxBytes)
      throws IOException;

  /**
   * Calls {@code listener} with the last readable index whenever the change feed has grown. The
   * listener runs on the thread that writes the feed, so it must not block. It is removed if it
   * throws.
   */
  @StableApi
  void addFeedListener(LongConsumer listener);

  @StableApi
  void removeFeedListener(LongConsumer listener);

  /**
   * Captures a state that includes every write acknowledged before the call. The replica continues
   * while the caller writes it. The future fails with an {@link IOException} if the replica is not
   * in sync with a leader, and completes on the protocol thread.
   */
  CompletableFuture<Backup> captureBackup();

  /**
   * Like {@link #captureBackup}, but captures all that the log determines, as a snapshot does. The
   * future never completes if the replica stops.
   */
  CompletableFuture<CapturedState> captureAppliedState();

  /**
   * Writes the state and the change feed to the new {@code file}, and returns the state's index.
   * That includes every write acknowledged before the call. The replica continues meanwhile. The
   * call blocks, so a callback or listener must not make it. {@link Backups} restores the file.
   *
   * @throws IOException also if {@code file} exists, or the replica is not in sync with a leader.
   *     If the feed has a gap, {@code file} is written all the same
   */
  @StableApi
  long writeBackup(Path file) throws IOException;

  /**
   * Keeps retention from deleting the change feed from {@code fromIndex} on, unless the volume is
   * nearly full. The peers keep the indexes of local gaps. Each call replaces the last, and {@link
   * Long#MAX_VALUE} ends the pin.
   */
  void pinFeed(long fromIndex);

  /**
   * Prepares a planned stop without blocking: the replica stops being ready, releases its grants
   * and hands off its leadership, but still answers requests. Call {@link #close} once {@link
   * #isDrained}, or after a timeout.
   */
  @StableApi
  void startDrain();

  /**
   * Returns a future that completes when the replica has stopped and released its files and ports:
   * normally after {@link #close}, and exceptionally with the cause after a failure. It ignores
   * {@code cancel} and {@code complete}, and {@code orTimeout} and {@code completeOnTimeout} return
   * a copy.
   */
  @StableApi
  CompletableFuture<Void> getTerminationFuture();

  /**
   * Stops the replica and, unless a callback or listener calls it, waits for its termination.
   * Pending requests get {@link Outcome.Unknown}.
   */
  @Override
  @StableApi
  void close();
}
