package io.sunlog.node;

import io.netty.util.concurrent.FastThreadLocalThread;
import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.Replica;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.request.RequestSubmitter;
import io.sunlog.core.model.support.Versions;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.node.loop.BackgroundLogger;
import io.sunlog.node.loop.DiskWorkers;
import io.sunlog.node.loop.EventLoopMigrator;
import io.sunlog.node.loop.FeedAccess;
import io.sunlog.node.loop.ProtocolClock;
import io.sunlog.node.loop.ProtocolLoop;
import io.sunlog.node.metrics.NodeCounters;
import io.sunlog.node.storage.FeedMatches;
import io.sunlog.node.storage.FeedReadResult;
import io.sunlog.node.storage.FeedReadResult.Missing;
import io.sunlog.node.storage.FeedSizeLimit;
import io.sunlog.node.storage.FeedUsage;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.node.storage.LocalFileSystem;
import io.sunlog.node.storage.ReplicaOrderFile;
import io.sunlog.node.storage.RuntimeDirectory;
import io.sunlog.node.storage.SnapshotPin;
import io.sunlog.node.storage.SpillFiles;
import io.sunlog.node.storage.StateMachineFile;
import io.sunlog.node.storage.Storage;
import io.sunlog.node.storage.StorageOptions;
import io.sunlog.node.transport.TransportOptions;
import io.sunlog.statemachine.FeedKeySource;
import io.sunlog.statemachine.PagedSnapshot;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** Assembles a replica from its parts, and starts and stops them in order. */
final class RunningNode implements SunlogNode {
  private static final String NOT_IN_SYNC = "the replica is not in sync with a leader";

  private final String clusterId;
  private final Membership membership;
  private final String stateMachineName;
  private final Storage storage;
  private final BackgroundLogger logger;
  private final DiskWorkers diskWorkers;
  private final FeedAccess feedAccess;
  private final ProtocolLoop loop;
  private final Thread protocolThread;
  private final List<InetSocketAddress> peerAddresses;
  private final List<LongConsumer> feedListeners = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> listening = new CompletableFuture<>();
  private final TerminationFuture termination = new TerminationFuture();

  /** Keeps storage open while the feed is being read, and guards {@code storageClosed}. */
  private final ReadWriteLock storageLock = new ReentrantReadWriteLock();

  private boolean storageClosed;

  /** Serializes {@link #writeBackup}, because the feed has only one pin. */
  private final Object backupLock = new Object();

  private RunningNode(
      NodeConfiguration configuration,
      Storage storage,
      RecoveredState recovered,
      StateLoader loader,
      String stateMachineName,
      BackgroundLogger logger) {
    SecureRandom random = new SecureRandom();
    ReplicaOptions options =
        new ReplicaOptions(
            configuration.membership(),
            configuration.self(),
            random.longs().filter(bootId -> bootId != 0).findFirst().orElseThrow(),
            configuration.policy(),
            loader.isPaged()
                ? configuration
                    .limits()
                    .withVolumeBytes(configuration.dataDirectory().toFile().getTotalSpace())
                : configuration.limits(),
            configuration.strictRestart(),
            Versions.getSoftwareVersion());
    this.clusterId = configuration.clusterId();
    this.membership = configuration.membership();
    this.stateMachineName = stateMachineName;
    this.storage = storage;
    this.peerAddresses = new CopyOnWriteArrayList<>(configuration.peerAddresses());
    this.logger = logger;
    this.diskWorkers = new DiskWorkers(storage, this::handleDiskEvent, this::handleDiskFailure);
    this.feedAccess = new FeedAccess(storage);
    this.loop =
        new ProtocolLoop(
            new TransportOptions(
                configuration.clusterId(),
                configuration.logId(),
                options,
                configuration.listenAddress(),
                peerAddresses,
                configuration.tls(),
                TransportOptions.DEFAULT_DISTANT_ROUND_TRIP),
            (effects, batchExecutor) ->
                new Replica(
                    options,
                    recovered,
                    loader,
                    new AdaptiveController(configuration.membership()),
                    random,
                    effects,
                    batchExecutor,
                    ProtocolClock.readClocks()),
            diskWorkers,
            feedAccess,
            logger);
    // Netty's allocator keeps its caches only on this kind of thread.
    this.protocolThread = new FastThreadLocalThread(this::runProtocolThread, "sunlog-protocol");
  }

  static RunningNode start(NodeConfiguration configuration, StateMachineFactory factory)
      throws IOException {
    RestoreMarker.prepareStart(configuration.dataDirectory());
    File directory = configuration.dataDirectory().toFile();
    FeedSizeLimit feedSizeLimit =
        new FeedSizeLimit(
            configuration.feedRetention(), directory::getTotalSpace, directory::getUsableSpace);
    String stateMachineName = StateMachineGuard.getValidName(factory);
    FileSystem fileSystem = LocalFileSystem.open(configuration.dataDirectory());
    SpillFiles spillFiles = SpillFiles.inDataDirectory(fileSystem);
    StateLoader loader = new StateLoader(factory, configuration.limits(), spillFiles);
    var guard =
        new StateMachineGuard(
            "data directory " + fileSystem.getPath(""),
            StateMachineFile.readName(fileSystem),
            factory);
    Storage storage =
        Storage.open(
            fileSystem,
            RuntimeDirectory.openDefault(),
            configuration.listenAddress().toString(),
            configuration.getStorageIdentity(),
            StorageOptions.DEFAULT.withFeedRetention(
                feedSizeLimit.computeConfiguredLimit(), configuration.feedRetention().age()),
            guard.wrapReader(loader));
    storage.setFeedSizeLimit(feedSizeLimit);
    storage.setSpillFiles(spillFiles);
    if (factory instanceof FeedKeySource keySource) {
      storage.setFeedKeySource(keySource);
    }
    BackgroundLogger logger = new BackgroundLogger(configuration.getReplicaId());
    RunningNode node;
    try {
      StateMachineFile.recordName(fileSystem, stateMachineName);
      RecoveredState recovered = storage.getRecoveredState();
      if (recovered.snapshot() != null || !recovered.entries().isEmpty()) {
        ReplicaOrderFile.verifyOrder(fileSystem, configuration.membership());
      }
      ReplicaOrderFile.recordOrder(fileSystem, configuration.membership());
      storage.createWitnessedCommitFile();
      node = new RunningNode(configuration, storage, recovered, loader, stateMachineName, logger);
    } catch (IOException | RuntimeException e) {
      logger.close();
      storage.close();
      throw e;
    }
    node.protocolThread.start();
    try {
      node.listening.join();
    } catch (CompletionException e) {
      throw new IOException(e.getCause() == null ? null : e.getCause().getMessage(), e);
    }
    return node;
  }

  @Override
  public boolean isReady() {
    return loop.testRecentStatus(ReplicaStatus::ready);
  }

  @Override
  public boolean isLeader() {
    return loop.testRecentStatus(status -> status.role() == ReplicaStatus.Role.LEADER);
  }

  @Override
  public void submit(Request request, Consumer<Outcome> callback) {
    loop.submitRequest(request, callback);
  }

  @Override
  public RequestSubmitter createSubmitter(Executor eventLoop) {
    return loop.createSubmitter(eventLoop);
  }

  @Override
  public long getLoadIntervalNanos() {
    return loop.getLoadIntervalNanos();
  }

  @Override
  public EventLoopMigrator getEventLoopMigrator() {
    return loop.getBorrower();
  }

  @Override
  public ReplicaStatus getStatus() {
    return loop.getStatus();
  }

  @Override
  public ClockToken issueClockToken() {
    return loop.issueClockToken();
  }

  @Override
  public int measureStalenessMillis(int maxMillis) {
    return loop.measureStalenessMillis(maxMillis);
  }

  @Override
  public NodeCounters getCounters() {
    return loop.getCounters();
  }

  @Override
  public void setPeerAddress(int replica, InetSocketAddress address) {
    peerAddresses.set(replica, address);
  }

  @Override
  public long getFirstFeedIndex() {
    return feedAccess.getStartIndex();
  }

  @Override
  public long getLastFeedIndex() {
    return storage.getFeedLastIndex();
  }

  @Override
  public FeedUsage getFeedUsage() {
    return storage.getFeedUsage();
  }

  @Override
  public FeedPage readFeed(long fromIndex, int maxRecordCount, int maxBytes) throws IOException {
    var page = readLocalFeed(fromIndex, maxRecordCount, maxBytes);
    if (page instanceof Missing) {
      List<AppliedEntry> records = feedAccess.readFromPeer(fromIndex, maxRecordCount, maxBytes);
      if (!records.isEmpty()) {
        return new FeedPage(page.firstIndex(), page.lastIndex(), records);
      }
      page = readLocalFeed(fromIndex, maxRecordCount, maxBytes);
    }
    if (page instanceof Missing) {
      throw new FeedUnavailableException(fromIndex);
    }
    return new FeedPage(page.firstIndex(), page.lastIndex(), page.records());
  }

  @Override
  public FeedMatches findFeedRecords(String key, long fromIndex, int maxRecordCount, int maxBytes)
      throws IOException {
    return readStorage(() -> storage.findFeedRecords(key, fromIndex, maxRecordCount, maxBytes));
  }

  private FeedReadResult readLocalFeed(long fromIndex, int maxRecordCount, int maxBytes)
      throws IOException {
    return readStorage(() -> storage.readFeed(fromIndex, maxRecordCount, maxBytes));
  }

  private interface StorageRead<T> {
    T readResult() throws IOException;
  }

  private <T> T readStorage(StorageRead<T> read) throws IOException {
    storageLock.readLock().lock();
    try {
      if (storageClosed) {
        throw new IOException("cannot read the change feed: the replica has stopped");
      }
      return read.readResult();
    } finally {
      storageLock.readLock().unlock();
    }
  }

  @Override
  public void addFeedListener(LongConsumer listener) {
    feedListeners.add(listener);
  }

  @Override
  public void removeFeedListener(LongConsumer listener) {
    feedListeners.remove(listener);
  }

  @Override
  public void pinFeed(long fromIndex) {
    storage.pinFeed(fromIndex);
    feedAccess.pinFeed(fromIndex);
  }

  @Override
  public CompletableFuture<Backup> captureBackup() {
    CompletableFuture<Outcome> barrier = new CompletableFuture<>();
    CompletableFuture<Backup> backup = barrier.thenApply(this::captureAfterBarrier);
    submit(new Request.ReadBarrier(), barrier::complete);
    return backup;
  }

  @Override
  public CompletableFuture<CapturedState> captureAppliedState() {
    CompletableFuture<CapturedState> captured = new CompletableFuture<>();
    submit(
        new Request.ReadBarrier(),
        barrier -> {
          if (barrier instanceof Outcome.Answered) {
            SnapshotPin pin = storage.pinSnapshotData();
            loop.captureSnapshot(
                (position, content) -> {
                  PinnedSnapshot pinned = new PinnedSnapshot(content, pin);
                  if (!captured.complete(new CapturedState(position, pinned))) {
                    pinned.close(); // The caller has timed out.
                  }
                });
          } else {
            captured.completeExceptionally(new IOException(NOT_IN_SYNC));
          }
        });
    return captured;
  }

  @Override
  public long writeBackup(Path file) throws IOException {
    synchronized (backupLock) {
      try {
        BackupFile written =
            BackupFile.createFile(
                file, output -> OnlineBackup.writeBackup(this, membership, 0, output));
        written.requireGaplessFeed();
        return written.getBackup().image().index();
      } catch (CompletionException e) {
        throw new IOException(
            "the backup failed: " + Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
      }
    }
  }

  @Override
  public void startDrain() {
    loop.requestDrain();
  }

  @Override
  public CompletableFuture<Void> getTerminationFuture() {
    return termination;
  }

  @Override
  public void close() {
    loop.requestStop();
    Thread caller = Thread.currentThread();
    if (caller.equals(protocolThread) || diskWorkers.ownsThread(caller)) {
      return;
    }
    try {
      protocolThread.join();
    } catch (InterruptedException e) {
      caller.interrupt();
    }
  }

  private Backup captureAfterBarrier(Outcome barrier) {
    if (barrier instanceof Outcome.Answered answer) {
      StateImage image = capturePinnedImage();
      // A proxy may have answered the barrier.
      if (image.index() >= answer.index()) {
        return new Backup(clusterId, Instant.now(), image, stateMachineName);
      }
      if (image.stateMachine() instanceof PinnedSnapshot pinned) {
        pinned.close();
      }
      // The gateway counts only a barrier that fails.
      getCounters().recordOutcome(new Outcome.Unknown(Outcome.Reason.TIMEOUT));
    }
    throw new CompletionException(new IOException(NOT_IN_SYNC));
  }

  private StateImage capturePinnedImage() {
    SnapshotPin pin = storage.pinSnapshotData();
    StateImage image = loop.captureStateMachine();
    if (image.stateMachine() instanceof PagedSnapshot) {
      return image.withStateMachine(new PinnedSnapshot(image.stateMachine(), pin));
    }
    pin.close();
    return image;
  }

  private void runProtocolThread() {
    try {
      loop.listen();
      diskWorkers.start();
      listening.complete(null);
      loop.run();
    } catch (IOException | RuntimeException | Error e) {
      loop.reportFailure(e);
    }
    releaseResources();
    Throwable failure = loop.getFailure();
    if (failure != null && listening.isDone()) {
      logger.logFailure("the replica has stopped: " + failure.getMessage(), failure);
    }
    logger.close();
    if (failure != null) {
      listening.completeExceptionally(failure);
    }
    termination.publishResult(failure);
  }

  private void releaseResources() {
    try {
      try {
        loop.close();
      } finally {
        diskWorkers.stop();
        closeStorage();
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      loop.reportFailure(e);
    }
  }

  private void closeStorage() throws IOException {
    storageLock.writeLock().lock();
    try {
      storageClosed = true;
      storage.close();
    } finally {
      storageLock.writeLock().unlock();
    }
  }

  private void handleDiskEvent(DiskEvent event) {
    loop.completeDiskRequest(event);
    if (event instanceof DiskEvent.FeedAppended(long lastIndex)) {
      for (LongConsumer listener : feedListeners) {
        try {
          listener.accept(lastIndex);
        } catch (Throwable e) {
          removeFeedListener(listener);
          logger.logFailure("removed a feed listener that failed", e);
        }
      }
    }
  }

  private void handleDiskFailure(Throwable cause) {
    loop.reportFailure(cause);
  }
}
