package io.sunlog.core;

import io.sunlog.core.admin.ReportedVersions;
import io.sunlog.core.admin.ScopeMeter;
import io.sunlog.core.admin.Tuner;
import io.sunlog.core.admin.VersionGuard;
import io.sunlog.core.consensus.election.Candidate;
import io.sunlog.core.consensus.election.DisasterRecovery;
import io.sunlog.core.consensus.election.FastElection;
import io.sunlog.core.consensus.election.LeaderSuspicion;
import io.sunlog.core.consensus.election.Voter;
import io.sunlog.core.consensus.leader.Administrator;
import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.lease.GrantWitness;
import io.sunlog.core.consensus.lease.Grantor;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.consensus.replication.Follower;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.Snapshotter;
import io.sunlog.core.execution.machine.AppliedState;
import io.sunlog.core.execution.machine.BatchExecutor;
import io.sunlog.core.execution.machine.StateImage;
import io.sunlog.core.execution.machine.StateLoader;
import io.sunlog.core.gateway.ChannelHost;
import io.sunlog.core.gateway.ControlRequests;
import io.sunlog.core.gateway.Gateway;
import io.sunlog.core.gateway.GatewayIntake;
import io.sunlog.core.gateway.PendingBatch;
import io.sunlog.core.gateway.RequestChannel;
import io.sunlog.core.gateway.Router;
import io.sunlog.core.model.clock.ClockReading;
import io.sunlog.core.model.clock.ReplicaTime;
import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.RecoveredState;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ChangeResult;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedDemand;
import io.sunlog.core.model.log.IdleLogTime;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.message.Lane;
import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.PendingResults;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.read.ReadCoordinator;
import io.sunlog.core.read.StaleReads;
import io.sunlog.core.recovery.CommitGuard;
import io.sunlog.core.recovery.LogComparison;
import io.sunlog.core.recovery.PeerWatermarks;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.recovery.RecoveryTakeover;
import io.sunlog.core.recovery.RevertDetector;
import io.sunlog.core.recovery.StateComparison;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.MutableState;
import io.sunlog.core.state.ReplicaStatus;
import io.sunlog.core.state.context.Effects;
import io.sunlog.core.state.context.LatestReport;
import io.sunlog.core.state.context.LoadMeter;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.context.ReplicaOptions;
import io.sunlog.core.state.durable.ExecutionWriter;
import io.sunlog.core.state.durable.Metadata;
import io.sunlog.core.state.durable.ReplicatedLog;
import io.sunlog.core.state.durable.TermState;
import io.sunlog.core.transfer.CatchUp;
import io.sunlog.core.transfer.Downloader;
import io.sunlog.core.transfer.FeedHistory;
import io.sunlog.core.transfer.LogTailExchange;
import io.sunlog.core.transfer.OwnTailComparison;
import io.sunlog.core.transfer.OwnTailSaver;
import io.sunlog.core.transfer.SnapshotOfferGate;
import io.sunlog.core.transfer.SnapshotReceiver;
import io.sunlog.core.transfer.UnitRepairer;
import io.sunlog.core.transfer.Uploader;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.statemachine.Pager;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One replica's protocol state. Messages, requests, disk completions and time go in; {@link
 * Effects} come out. The same inputs always give the same outputs.
 *
 * <p>One thread makes all calls, and passes a reading of its clocks to each. After any batch of
 * inputs it calls {@link #flush}, which turns all of them into one write and one message for each
 * peer. An exception means that the replica must stop.
 */
public final class Replica {
  private final ReplicaContext context;
  private final LocalState local;
  private final MutableState mutable;
  private final TermState terms;
  private final Recovery recovery;
  private final PeerWatermarks peerWatermarks;
  private final RevertDetector revertDetector;
  private final CommitGuard commitGuard;
  private final LogComparison logComparison;
  private final StateComparison stateComparison;
  private final Applier applier;
  private final Snapshotter snapshotter;
  private final Uploader uploader;
  private final Downloader downloader;
  private final SnapshotReceiver snapshotReceiver;
  private final UnitRepairer unitRepairer;
  private final Follower follower;
  private final CatchUp catchUp;
  private final LogTailExchange logTails;
  private final Leases leases;
  private final GrantWitness witness;
  private final LeaseHolder holder;
  private final ScopeMeter scopeMeter;
  private final Tuner tuner;
  private final LeaderRole leaderRole;
  private final Voter voter;
  private final RecoveryTakeover takeover;
  private final Candidate candidate;

  private final FastElection fastElection;
  private final ReadCoordinator reads;
  private final Administrator administrator;
  private final Gateway gateway;
  private final ControlRequests controlRequests;
  private final StateLoader loader;
  private final FeedHistory feedHistory;
  private final SnapshotOfferGate offerGate;
  private final OwnTailSaver tailSaver;
  private final VersionGuard versions;
  private final Reporter reporter;
  private final HeartbeatExchange heartbeats;
  private long takenCommitIndex;

  /** {@code loader} is the reader to which storage passed the snapshot of {@code recovered}. */
  public Replica(
      ReplicaOptions options,
      RecoveredState recovered,
      StateLoader loader,
      Controller controller,
      RandomGenerator random,
      Effects effects,
      BatchExecutor batchExecutor,
      ClockReading now) {
    context = new ReplicaContext(options, random, effects, now);
    this.loader = loader;
    StateMachine scopeMachine = loader.createEmptyStateMachine();
    SnapshotDescriptor snapshot = recovered.snapshot();
    AppliedState state =
        snapshot == null
            ? loader.createEmptyState(options.membership())
            : loader.takeState(snapshot);
    mutable = MutableState.recover(context, recovered, state.getPrefix());
    local = mutable.createViews();
    mutable.restoreSnapshotDigest(state.findLastEntryDigest());
    mutable.dropUncomparedEntries(state.getIndex());
    terms = mutable.terms();
    ReplicatedLog log = mutable.log();
    Metadata metadata = mutable.metadata();
    takenCommitIndex = local.log().getCommitIndex();
    recovery =
        new Recovery(
            context,
            local,
            metadata,
            terms,
            log::discardUncommittedEntries,
            mutable.peers()::forgetPeer,
            recovered);
    peerWatermarks = new PeerWatermarks(local, metadata, recovery.getOwnEntries());
    local.log().addListener(recovery.getOwnEntries());
    revertDetector = new RevertDetector(context, local, metadata, recovery, peerWatermarks);
    local.log().addListener(revertDetector);
    commitGuard = new CommitGuard(context, local, metadata, recovery);
    local.log().addListener(recovery);
    ExecutionWriter executionWriter = mutable.createExecutionWriter(context);
    applier =
        new Applier(
            context,
            local,
            executionWriter,
            state,
            scopeMachine,
            batchExecutor,
            new ApplierListener());
    stateComparison = new StateComparison(context, local, metadata, applier);
    snapshotter = new Snapshotter(context, local, executionWriter, applier, snapshot);
    uploader = new Uploader(context, local, applier, snapshotter);
    downloader = new Downloader(context);
    snapshotReceiver =
        new SnapshotReceiver(
            context, local, revertDetector, stateComparison, applier, loader, downloader);
    follower = new Follower(context, local, log, terms, recovery, revertDetector, applier);

    catchUp = new CatchUp(context, local, follower, snapshotReceiver, downloader);
    unitRepairer = new UnitRepairer(context, local, applier, snapshotter, catchUp, downloader);
    logTails = new LogTailExchange(context, local, recovery, follower, catchUp);
    LoadMeter loadMeter = new LoadMeter(context);
    tuner = new Tuner(context, local, applier, loadMeter, controller);
    scopeMeter = new ScopeMeter(context, applier);
    leases = new Leases(context, terms, recovery);
    witness = new GrantWitness(context, local, recovery, applier);
    holder = new LeaseHolder(context, local, applier, leases, witness, loadMeter);
    leaderRole =
        new LeaderRole(
            context,
            local,
            log,
            terms,
            mutable.slowReplicas(),
            recovery,
            applier,
            snapshotter,
            tuner,
            holder);
    takeover = new RecoveryTakeover(context, local, log, applier, snapshotter);
    voter = new Voter(context, local, terms, recovery, takeover);
    LeaderSuspicion suspicion =
        new LeaderSuspicion(context, local, terms, mutable.detector(), recovery);
    candidate =
        new Candidate(
            context, local, terms, recovery, voter, suspicion, takeover, this::startAfterElection);
    fastElection =
        new FastElection(context, local, terms, recovery, takeover, suspicion, voter, candidate);
    reads =
        new ReadCoordinator(
            context, local, recovery, applier, leaderRole, leases, holder, loadMeter);

    administrator = new Administrator(context, local.log(), applier, leaderRole, tuner);
    Router router = new Router(context, local, recovery, applier, leaderRole);
    logComparison = new LogComparison(context, local, router::isServing);
    controlRequests =
        new ControlRequests(
            context,
            terms,
            router,
            applier,
            administrator,
            new DisasterRecovery(
                context,
                local,
                recovery,
                candidate,
                takeover,
                () -> applier.getState().getLostIndexes()));
    gateway =
        new Gateway(
            context,
            local,
            recovery,
            applier,
            router,
            leaderRole.getProposals(),
            reads,
            new GatewayIntake(context, loadMeter, scopeMeter),
            downloader,
            uploader.getBuffers());
    var ownTail = new OwnTailComparison(context, local, follower, downloader, catchUp::isUrgent);
    tailSaver = new OwnTailSaver(context, ownTail, applier, snapshotter, loader);
    offerGate = new SnapshotOfferGate(context, local, follower, revertDetector, ownTail, applier);
    feedHistory =
        new FeedHistory(
            context,
            local,
            offerGate,
            commitGuard,
            downloader,
            router::isServing,
            applier::getState,
            leaderRole::proposeRetention,
            recovered);
    versions =
        new VersionGuard(
            new ReportedVersions(context, local, applier),
            () -> router.isServing() && applier.getState().getTerm() == terms.getTerm(),
            gateway.getIntake()::publishVersionGate);
    local.log().addListener(versions);
    versions.publishGate();
    reporter =
        new Reporter(
            context,
            local,
            recovery,
            applier,
            snapshotter,
            candidate,
            fastElection,
            leaderRole,
            reads,
            router,
            leases,
            loadMeter,
            feedHistory,
            versions,
            stateComparison,
            tuner,
            mutable.disk()::sampleWriteLatencies,
            new LatestReport());
    heartbeats =
        new HeartbeatExchange(
            context,
            local,
            log,
            terms,
            mutable.peers(),
            mutable.detector(),
            mutable.elections(),
            recovery,
            applier,
            peerWatermarks,
            revertDetector,
            commitGuard,
            offerGate,
            fastElection,
            leaderRole,
            leases,
            reporter,
            context.createStopwatch());
  }

  /** Opens an entrance for requests. Any thread may call it. */
  public RequestChannel openChannel(ChannelHost host) {
    return new RequestChannel(gateway.getIntake(), loader.createEmptyStateMachine(), host);
  }

  /** Takes a batch from a {@link RequestChannel}. */
  public void submitBatch(PendingBatch batch, ClockReading now) {
    context.advanceClocks(now);
    batch.prefetchState(applier.getLoads());
    gateway.submitBatch(batch);
  }

  /** Takes a request. {@code callback} is called once, on this thread, and must not call back. */
  public void submitControlRequest(
      Request.Control request, Consumer<Outcome> callback, ClockReading now) {
    context.advanceClocks(now);
    controlRequests.submitRequest(request, callback);
  }

  /**
   * Gives {@code outcome} to all pending requests. It is the last call, also after an exception.
   */
  public void abortRequests(Outcome outcome) {
    gateway.abortBatches(outcome);
    controlRequests.abortRequests(outcome);
  }

  public void receiveMessage(int sender, long senderBootId, Message message, ClockReading now) {
    context.advanceClocks(now);
    if (recovery.isStopping() || !revertDetector.admitMessage(sender, senderBootId, message)) {
      return;
    }
    if (message instanceof Message.DigestMessage digest) {
      logComparison.handleMessage(sender, senderBootId, digest);
      return;
    }
    if (logComparison.isPending()) {
      if (message instanceof Message.Heartbeat heartbeat) {
        recovery.admitHeartbeat(sender, heartbeat);
      }
      return;
    }
    if (message instanceof Message.ContinuityCheck check) {
      revertDetector.handleCheck(sender, senderBootId, check);
      return;
    }
    if (!(message instanceof Message.Heartbeat)
        && !recovery.getEpochGuard().admitsMessage(sender, message)) {
      return;
    }
    if (transfersLog(message)) {
      recovery.recordTransferProgress(sender);
    }
    if (message instanceof Message.Heartbeat heartbeat) {
      heartbeats.handleHeartbeat(sender, senderBootId, heartbeat);
    } else {
      dispatchUnlessFenced(sender, senderBootId, message);
    }
  }

  /** A peer that receives nothing can repeat other messages indefinitely, but not these. */
  private static boolean transfersLog(Message message) {
    return switch (message) {
      case Message.Append append -> !append.entries().isEmpty();
      case Message.LogTailChunk _, Message.LogChunk _ -> true;
      case Message.Chunk chunk -> chunk.object() instanceof TransferObject.SnapshotFile;
      default -> false;
    };
  }

  private void dispatchUnlessFenced(int sender, long senderBootId, Message message) {
    if (senderBootId == local.peers().getBootId(sender)
        && peerWatermarks.acceptsMessage(sender, message)
        && (!local.peers().isExcluded(sender)
            || message instanceof Message.HeartbeatReply
            || message instanceof Message.ProxyRequest
            || message instanceof Message.ProxyBatchMessage
            || (message instanceof Message.TransferMessage transfer
                && transfer.object() instanceof TransferObject.ProxyResult)
            || message instanceof Message.LogTailMessage)) {
      // Only a heartbeat shows that a start of a peer is not fenced.
      dispatchMessage(sender, senderBootId, message);
    }
  }

  /** Takes what the transport has observed on its links with {@code peer}. */
  public void handleLinkEvent(int peer, LinkEvent event, ClockReading now) {
    context.advanceClocks(now);
    switch (event) {
      case CONTROL_STREAM_REOPENED -> revertDetector.recordReopenedStream(peer, Lane.CONTROL);
      case DATA_STREAM_REOPENED -> {
        mutable.peers().recordReopenedStream();
        revertDetector.recordReopenedStream(peer, Lane.DATA);
      }
      case BULK_STREAM_REOPENED -> revertDetector.recordReopenedStream(peer, Lane.BULK);

      case DATA_STREAM_CLOSED, CONNECT_FAILED -> {
        if (event == LinkEvent.DATA_STREAM_CLOSED) {
          witness.releaseGrantsSharedWith(peer);
        }
        mutable.elections().recordLinkEvent(peer, event);
        mutable.detector().recordLinkEvent(peer, event);
      }
      case PARTIAL_DATA_MESSAGE -> {
        recovery.recordTransferProgress(peer);
        follower.recordPartialMessage(peer);
      }
      case PARTIAL_BULK_MESSAGE -> {
        recovery.recordTransferProgress(peer);
        downloader.recordPartialMessage(peer);
        logTails.recordPartialMessage(peer);
      }
    }
  }

  public void completeDiskRequest(DiskEvent event, ClockReading now) {
    context.advanceClocks(now);
    Replicator replicator = leaderRole.getReplicator();
    switch (event) {
      case DiskEvent.Written(long sequence) -> mutable.disk().completeWrites(sequence);
      case DiskEvent.WitnessedCommitSaved saved ->
          mutable.disk().completeWitnessedCommit(saved.commit());
      case DiskEvent.FeedAppended(long lastIndex) -> mutable.disk().completeFeedWrites(lastIndex);
      case DiskEvent.EntriesRead read -> {
        if (!uploader.completeRead(read) && replicator != null) {
          replicator.completeRead(read);
        }
      }
      case DiskEvent.SnapshotSaved saved ->
          snapshotter.completeSave(
              saved,
              uploader.getNeededSnapshots(),
              Math.min(
                  uploader.getNeededIndex(),
                  replicator == null ? Long.MAX_VALUE : replicator.getNeededIndex()));
      case DiskEvent.ChunkRead read when read.request().peer() == context.getSelf() ->
          logComparison.completeRead(read);
      case DiskEvent.ChunkRead read -> uploader.completeRead(read);
      case DiskEvent.SnapshotResumed resumed -> snapshotReceiver.completeResumption(resumed);
      case DiskEvent.SnapshotDigested digested -> stateComparison.completeDigest(digested);
      case DiskEvent.UnitsLoaded loaded -> applier.getLoads().completeLoad(loaded);
      case DiskEvent.UnitRepaired repaired -> unitRepairer.completeRepair(repaired);
      case DiskEvent.ChunkWritten(int sizeBytes) -> snapshotReceiver.completeChunkWrite(sizeBytes);
      case DiskEvent.HistoryEvent completed -> feedHistory.completeDiskRequest(completed);
      case DiskEvent.UnconfirmedFeedSaved saved -> {
        tailSaver.completeSave(saved);
        feedHistory.addUnconfirmedIndexes(saved.indexes());
      }
      case DiskEvent.SnapshotInstalled installed ->
          applier.runAfterQueuedWork(() -> installSnapshot(installed));
    }
  }

  /**
   * Takes storage's present {@code coverage}. The host calls this before each {@link #advanceTime}.
   */
  public void setFeedCoverage(FeedCoverage coverage) {
    feedHistory.setCoverage(coverage);
  }

  /**
   * Returns the index before which storage deletes the change feed. The host passes it on at the
   * start, and before each {@link #advanceTime}.
   */
  public long getRetentionIndex() {
    return feedHistory.getRetentionIndex();
  }

  /**
   * Returns the first index of the change feed, after any prefix that an earlier release deleted.
   */
  public long findFeedStartIndex() {
    return feedHistory.findStartIndex();
  }

  /**
   * Returns the feed records that storage must keep for each peer. The host passes them on with
   * {@link #getRetentionIndex}.
   */
  public List<FeedDemand> getFeedDemands() {
    return feedHistory.getDemands();
  }

  /**
   * Takes the first feed index that a local backup needs, and returns the first that a peer's does.
   * Either is {@link Long#MAX_VALUE} if there is none. The host calls this before each {@link
   * #advanceTime}.
   */
  public long exchangeFeedPins(long ownIndex) {
    feedHistory.getPins().setOwnIndex(ownIndex);
    return feedHistory.getPins().findPeerIndex();
  }

  /**
   * Reads up to {@code maxCount} records and about {@code maxBytes} from a gap in the change feed.
   * {@code callback} is called once, on this thread, and must not call back. It gets no records if
   * no peer has sent a part for 3 s, or if {@code fromIndex} is no longer in a gap.
   */
  public void readFeedFromPeer(
      long fromIndex,
      int maxCount,
      int maxBytes,
      Consumer<List<AppliedEntry>> callback,
      ClockReading now) {
    context.advanceClocks(now);
    feedHistory.readFromPeer(fromIndex, maxCount, maxBytes, callback);
  }

  /** Prepares a planned stop. {@link ReplicaStatus#drainPhase} tells when that is complete. */
  public void startDrain(ClockReading now) {
    context.advanceClocks(now);
    mutable.drain().startDrain();
  }

  /**
   * Saves the commit index before a stop, because a recovery may move the entries after it. The
   * host repeats this after each {@link DiskEvent.Written}, until it returns true.
   */
  public boolean saveCommitIndex() {
    commitGuard.recordTermBoundaries();
    recovery.saveCommitIndex();
    mutable.disk().flush(0);
    return !local.disk().hasPendingWrites();
  }

  /**
   * Returns the last committed position if it has changed since the last call, and otherwise null.
   * The host calls this after each {@link #flush}, and stores the result as {@link
   * RecoveredState#commitPosition}.
   */
  public @Nullable LogPosition takeCommitPosition() {
    long commitIndex = local.log().getCommitIndex();
    if (commitIndex == takenCommitIndex
        || !local.log().hasClientEntriesThrough(commitIndex)
        || !local.disk().mayPersistCommit(local.log().getPosition(commitIndex))) {
      return null;
    }
    takenCommitIndex = commitIndex;
    return local.log().getPosition(commitIndex);
  }

  /**
   * Returns the log time if it has advanced notably since the last entry and the last result, and
   * otherwise null. The host stores the result for offline backups.
   */
  public @Nullable IdleLogTime takeIdleLogTime() {
    return mutable.log().takeIdleLogTime();
  }

  /** Handles timeouts. The host calls this about every 10 ms. */
  public void advanceTime(ClockReading now) {
    context.advanceClocks(now);
    mutable.detector().advanceTime(leaderRole.getHandoffTarget());
    recovery.advanceTime();
    revertDetector.advanceTime();
    mutable.disk().saveWitnessedCommitIfDue();
    commitGuard.recordTermBoundaries();
    if (local.drain().isStarted()) {
      advanceDrain();
    }
    mutable
        .slowReplicas()
        .advanceTime(
            terms.getLeader(),
            terms.hasRecentLeaderMessage(),
            recovery.isVoter() && !local.disk().isStalled(),
            local.log().getQuorums().replicationQuorum());
    witness.advanceTime();
    leaderRole.advanceTime();
    if (!leaderRole.isLeading()) {
      candidate.advanceTime();
      follower.advanceTime();
    }
    if (leaderRole.getReplicator() == null) {
      catchUp.startIfCutOffFromLeader();
    }
    downloader.advanceTime();
    uploader.getBuffers().advanceTime();
    catchUp.advanceTime();
    unitRepairer.advanceTime();
    logTails.advanceTime();
    feedHistory.advanceTime();
    reads.advanceTime();
    gateway.advanceTime();
    controlRequests.advanceTime();
    logComparison.advanceTime();
    if (!logComparison.isPending()) {
      heartbeats.advanceTime();
    }
    tuner.compareConfiguration();
    ScopeDemand demand = scopeMeter.takeDemandIfDue();
    if (demand != null) {
      tuner.reportScopeDemand(demand);
    }
  }

  /**
   * Acts on the inputs since the last call. Returns the time after which it must be called again
   * even without an input, or {@link Long#MAX_VALUE} if it need not be.
   */
  public long flush(ClockReading now) {
    context.advanceClocks(now);
    context.clearFlushRequest();
    applier.pollBackgroundWork();
    takeover.advanceTakeover();
    leaderRole.takeOverIfAddressed();
    advanceElections();
    gateway.flush();
    leaderRole.flush();
    follower.commitOfferedEntries();
    catchUp.flush();
    flushDisk();
    stateComparison.flush();
    applier.applyCommitted();
    follower.sendAcknowledgements();
    holder.flush();
    reads.flush();
    administrator.flush();
    snapshotter.saveSnapshotIfDue();
    applier.executeQueuedWork();
    versions.publishGate();
    offerGate.flush();
    catchUp.flush();
    snapshotReceiver.flush(tailSaver);
    gateway.collectResults();
    feedHistory.flush();
    unitRepairer.flush();
    downloader.flush();
    if (!revertDetector.isAwaitingMatch()) {
      recovery.promoteIfEligible();
    }
    flushDisk();
    mutable.log().evictThrough(Math.min(applier.getAppliedIndex(), local.disk().getDurableIndex()));
    return applier.hasWork() ? 0 : context.getFlushDelayNanos();
  }

  /** Returns the bound on the state's age. Any thread may call it. */
  public StaleReads getStaleReads() {
    return reads.getStaleReads();
  }

  /** Returns the time of the last call, from which any thread can create clock tokens. */
  public ReplicaTime getTime() {
    return context.getTime();
  }

  /** Returns the interval between polls of the clients' sockets that the cluster's load needs. */
  public long computeLoadIntervalNanos() {
    return local.peers().getRequestRates().computeLoadIntervalNanos(context.getSelf());
  }

  /** Returns the time for which the host lets input collect between two flushes. */
  public long computeIterationIntervalNanos() {
    return local
        .peers()
        .getRequestRates()
        .computeIterationIntervalNanos(
            context.getSelf(), isPeripheral() ? follower.getWriteIntervalNanos() : 0);
  }

  /** Returns whether this replica neither leads nor is a gateway of a sale. */
  public boolean isPeripheral() {
    return !leaderRole.isLeading()
        && local.peers().getRequestRates().hasSmallShare(context.getSelf());
  }

  /** Returns whether the host should expect a step of this replica's load. */
  public boolean isOpeningNear() {
    return tuner.isOpeningNear();
  }

  /** Returns whether execution waits for a load, so that a longer iteration would delay it. */
  public boolean isEntryWaiting() {
    return applier.getLoads().isEntryWaiting();
  }

  public ReplicaStatus getStatus() {
    return reporter.createStatus(gateway.getPendingCount() + controlRequests.getPendingCount());
  }

  /** A leader does not wait for a handoff if no peer could take over, as when all are stopping. */
  private void advanceDrain() {

    boolean holdsGrants = witness.releaseAllGrants();
    if ((holdsGrants || leaderRole.getReplicator() != null)
        && local.peers().hasConnectedPeer(Message.Heartbeat::electable)) {
      mutable.drain().recordResponsibility();
    }
  }

  /** Returns the applied state's pager, or null if the state is not paged. */
  public @Nullable Pager getPager() {
    return applier.getLoads().getPager();
  }

  /** Captures the applied state machine, for another thread to write. */
  public StateImage captureStateMachine() {
    return applier.captureStateMachine();
  }

  /** Passes the whole applied state and its position to {@code callback}, during a later flush. */
  public void captureSnapshot(BiConsumer<LogPosition, Snapshot> callback) {
    applier.captureSnapshot(
        snapshot -> callback.accept(applier.getState().getPrefix().position(), snapshot));
  }

  private void startAfterElection(Payload firstEntry) {
    mutable.elections().recordWin(firstEntry);
    leaderRole.startAfterElection(firstEntry);
  }

  private void advanceElections() {
    fastElection.flush(leaderRole.isLeading());
    voter.flush();
    heartbeats.announceElectionChange();
  }

  private void flushDisk() {
    Replicator replicator = leaderRole.getReplicator();
    mutable
        .disk()
        .flush(
            replicator == null
                ? follower.getWriteIntervalNanos()
                : replicator.getWriteIntervalNanos());
  }

  private void dispatchMessage(int sender, long senderBootId, Message message) {
    switch (message) {
      case Message.Heartbeat _, Message.ContinuityCheck _, Message.DigestMessage _ ->
          throw new IllegalStateException("a heartbeat or a check was dispatched twice");
      case Message.HeartbeatReply reply -> heartbeats.handleReply(sender, senderBootId, reply);
      case Message.StateOrigin origin -> stateComparison.recordOrigin(sender, origin);
      case Message.LeaderLogTime time -> heartbeats.handleLeaderLogTime(sender, time);
      case Message.VoteRequest request -> {
        if (!request.preVote()) {
          terms.observeTerm(request.term());
        }
        candidate.observeRequest(sender, request);
        voter.handleRequest(sender, senderBootId, request);
      }
      case Message.VoteReply reply -> {
        peerWatermarks.recordMark(sender, reply.mark());
        candidate.handleReply(sender, reply);
      }
      case Message.FastVote vote -> {
        peerWatermarks.recordMark(sender, vote.mark());
        fastElection.handleVote(sender, vote);
      }
      case Message.Append append -> {
        if (enterTerm(append.term())
            && commitGuard.admitAppend(sender, append)
            && leaderRole.yieldToSender(append)) {
          follower.relayAppend(sender, senderBootId, append);
          follower.handleAppend(sender, append);
          catchUp.observeAppend(append);
          leaderRole.takeOverIfAddressed();
        }
      }
      case Message.RelayedAppend relayed -> {
        if (follower.acceptsRelayedAppend(relayed)) {
          dispatchUnlessFenced(relayed.leader(), relayed.leaderBootId(), relayed.append());
        }
      }
      case Message.AppendAccepted reply -> {
        peerWatermarks.recordMark(sender, reply.mark());
        if (enterTerm(reply.term())) {
          leaderRole.handleAccepted(sender, senderBootId, reply);
        }
      }
      case Message.AppendRejected reply -> {
        Replicator replicator = findReplicator(reply.term());
        if (replicator != null) {
          replicator.handleRejected(sender, senderBootId, reply);
        }
      }
      case Message.ControllerState state -> {
        if (enterTerm(state.term())) {
          tuner.receiveState(sender, state.state());
        }
      }
      case Message.CatchUpRequest request -> {
        if (enterTerm(request.term())) {
          catchUp.handleRequest(request);
        }
      }
      case Message.CatchUpReply reply -> {
        Replicator replicator = findReplicator(reply.term());
        if (replicator != null) {
          replicator.handleCatchUpReply(sender, senderBootId, reply);
        }
      }
      case Message.LogTailMessage tail -> {
        if (tail instanceof Message.LogTailChunk chunk) {
          terms.observeTerm(chunk.term());
        }
        logTails.handleMessage(sender, tail);
      }

      case Message.TransferMessage transfer -> dispatchTransferMessage(sender, transfer);
      case Message.LogChunk chunk -> {
        if (enterTerm(chunk.term()) && commitGuard.admitsSnapshot(sender, chunk.term())) {
          downloader.handleLogChunk(sender, chunk);
        }
      }
      case Message.LinkProbeMessage probe -> leaderRole.handleLinkProbeMessage(sender, probe);
      case Message.ProxyOffer offer -> gateway.handleProxyOffer(sender, offer);
      case Message.RelayedReport report -> heartbeats.handleRelayedReport(report);
      case Message.DemandReport report -> tuner.receiveScopeDemand(sender, report.demand());
      case Message.Propose propose -> leaderRole.receiveProposals(sender, propose);
      case Message.ReadMessage read -> reads.handleMessage(sender, senderBootId, read);
      case Message.ReleaseRequest request -> {
        if (enterTerm(request.term())) {
          witness.handleReleaseRequest(sender, request);
        }
      }
      case Message.Release release -> {
        Grantor grantor = leaderRole.getGrantor();
        if (grantor != null) {
          grantor.handleRelease(sender, release);
        }
      }
      case Message.ProxyRequest request ->
          controlRequests.handleProxyRequest(sender, senderBootId, request);
      case Message.FeedMessage feed -> feedHistory.handleMessage(sender, feed);
      case Message.ProxyReply reply -> controlRequests.handleProxyReply(reply);
      case Message.ProxyBatchMessage batch -> gateway.handleMessage(sender, senderBootId, batch);
    }
  }

  private void dispatchTransferMessage(int sender, Message.TransferMessage message) {
    commitGuard.handleTransferMessage(sender, message);
    switch (message) {
      case Message.Fetch fetch -> uploader.handleFetch(sender, fetch);
      case Message.Chunk chunk -> downloader.handleChunk(sender, chunk);
      case Message.Refusal refusal -> downloader.handleRefusal(sender, refusal);
      case Message.Offer(TransferObject.SnapshotFile file) -> {
        if (enterTerm(file.term()) && commitGuard.admitsSnapshot(sender, file.term())) {
          offerGate.deferOffer(file.snapshot().position(), () -> catchUp.handleOffer(sender, file));
        }
      }
      case Message.Offer(TransferObject.FeedPart part) -> feedHistory.handleOffer(sender, part);
      case Message.Offer(TransferObject.ProxyResult result) -> gateway.handleOffer(sender, result);
      case Message.Offer _ -> {}
    }
  }

  /** Enters {@code term} if it is later, and returns whether it is then the current one. */
  private boolean enterTerm(long term) {
    terms.observeTerm(term);
    return term == terms.getTerm();
  }

  private @Nullable Replicator findReplicator(long term) {
    return enterTerm(term) ? leaderRole.getReplicator() : null;
  }

  private final class ApplierListener implements Applier.Listener {
    @Override
    public @Nullable PendingResults findResults(LogEntry entry) {
      // The end of a surviving log may be on this disk alone, so it is not acknowledged.
      return takeover.isInProgress()
          ? null
          : gateway.findResults(Objects.requireNonNull(entry.getBatch()));
    }

    @Override
    public void handleProtocolEntry(LogEntry entry, Payload payload) {
      recovery.handleCommittedEntry(entry, payload);
    }

    @Override
    public void handleChangeResult(long index, Payload.OperatorChange change, ChangeResult result) {
      administrator.handleAppliedChange(change, result.tookEffectAt(index));
      if (!takeover.isInProgress()) {
        controlRequests.completeChange(change, result);
      }
    }
  }

  private void installSnapshot(DiskEvent.SnapshotInstalled event) {
    AppliedState state = snapshotReceiver.completeInstall(event);
    if (state != null) {
      applier.installState(state);
      mutable.dropUncomparedEntries(state.getIndex());
      feedHistory.skipThrough(event.snapshot().position().index());
      snapshotter.completeInstall(event.snapshot(), state.equals(applier.getState()));
      gateway.handleSnapshotInstall();
    }
  }
}
