package io.sunlog.server;

import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.memory.MemoryUse;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.OutcomeListener;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.state.Drain;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.Measurements;
import io.sunlog.core.tuning.ExportedState;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.node.Backup;
import io.sunlog.node.CapturedState;
import io.sunlog.node.FeedPage;
import io.sunlog.node.SunlogNode;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.node.metrics.NodeCounters;
import io.sunlog.node.storage.FeedMatches;
import io.sunlog.node.storage.FeedUsage;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;

/** A replica whose outcomes the test chooses. Its feed is compacted up to index 10. */
final class ManualNode implements SunlogNode {
  record Submission(Request request, Consumer<Outcome> callback, BooleanSupplier abandoned) {}

  final BlockingQueue<Submission> submissions = new LinkedBlockingQueue<>();
  volatile boolean hasCredit = true;
  final AtomicInteger refusalCount = new AtomicInteger();
  final NodeCounters counters = new NodeCounters();
  final CompletableFuture<Backup> backup = new CompletableFuture<>();
  volatile long lastFeedIndex = 10;
  volatile LongFunction<FeedPage> feedPages = _ -> new FeedPage(11, 10, List.of());
  volatile LongFunction<FeedMatches> feedMatches = index -> new FeedMatches(List.of(), index);

  @Override
  public void submit(Request request, Consumer<Outcome> callback) {
    submissions.add(new Submission(request, callback, () -> false));
  }

  @Override
  public RequestSubmitter createSubmitter(Executor eventLoop) {
    return new RequestSubmitter() {
      @Override
      public boolean checkCredit(boolean write) {
        return hasCredit;
      }

      @Override
      public void recordRefusal(boolean write) {
        refusalCount.incrementAndGet();
      }

      @Override
      public void recordDiscardedAnswer() {
        refusalCount.incrementAndGet();
      }

      @Override
      public void submitRequest(Request request, OutcomeListener listener, long requestId) {
        submissions.add(
            new Submission(
                request,
                outcome -> eventLoop.execute(() -> listener.handleOutcome(requestId, 0, outcome)),
                listener::isAbandoned));
      }
    };
  }

  @Override
  public EventLoopMigrator getEventLoopMigrator() {
    return new EventLoopMigrator(() -> {});
  }

  @Override
  public ReplicaStatus getStatus() {
    return new ReplicaStatus(
        0,
        ReplicaStatus.Role.LEARNER,
        VoterState.VERIFYING,
        0,
        -1,
        -1,
        -1,
        /* leaderLinkLossy= */ false,
        /* stateUnconfirmed= */ false,
        false,
        Drain.Phase.NONE,
        new QuorumConfiguration(1, 1),
        1,
        0,
        0,
        0,
        0,
        IndexSet.EMPTY,
        /* formerClusterId= */ null,
        0,
        false,
        List.of(),
        TuningPolicy.AUTOMATIC_WITH_LEASES,
        ExportedState.NONE,
        0,
        0,
        ProtocolClock.readNanos(),
        Measurements.NONE,
        new MemoryUse(0, 0, null, 0),
        List.of(),
        List.of(VersionReport.NONE),
        List.of(new ReplicaStatus.PeerStatus(true, false, false, 0, 0, 0, null)));
  }

  @Override
  public ClockToken issueClockToken() {
    return new ClockToken(1, ProtocolClock.readNanos());
  }

  @Override
  public int measureStalenessMillis(int maxMillis) {
    return -1;
  }

  @Override
  public NodeCounters getCounters() {
    return counters;
  }

  @Override
  public void setPeerAddress(int replica, InetSocketAddress address) {}

  @Override
  public long getFirstFeedIndex() {
    return 11;
  }

  @Override
  public long getLastFeedIndex() {
    return lastFeedIndex;
  }

  @Override
  public FeedUsage getFeedUsage() {
    return new FeedUsage(0, 1 << 20, Duration.ZERO);
  }

  @Override
  public FeedPage readFeed(long fromIndex, int maxRecordCount, int maxBytes) {
    return feedPages.apply(fromIndex);
  }

  @Override
  public FeedMatches findFeedRecords(String key, long fromIndex, int maxRecordCount, int maxBytes) {
    return feedMatches.apply(fromIndex);
  }

  @Override
  public void addFeedListener(LongConsumer listener) {}

  @Override
  public void removeFeedListener(LongConsumer listener) {}

  @Override
  public long writeBackup(Path file) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void pinFeed(long fromIndex) {}

  @Override
  public CompletableFuture<Backup> captureBackup() {
    return backup;
  }

  @Override
  public CompletableFuture<CapturedState> captureAppliedState() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void startDrain() {}

  @Override
  public CompletableFuture<Void> getTerminationFuture() {
    return new CompletableFuture<>();
  }

  @Override
  public void close() {}
}
