package io.sunlog.node.codec;

import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.FeedExtent;
import io.sunlog.core.model.log.IndexSet;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.OriginalLog;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.SnapshotDescriptor;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.message.Candidacy;
import io.sunlog.core.model.message.CommitOffer;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Election;
import io.sunlog.core.model.message.ElectionState;
import io.sunlog.core.model.message.FastBallot;
import io.sunlog.core.model.message.LeaderLoss;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.PeerEvidence;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.message.Telemetry;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.message.VoterState;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.RecoveryToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.ScopeDemand;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Generates valid messages of every type from a seed. */
public final class MessageGenerator {
  private final Random random;
  private final int replicaCount;

  public MessageGenerator(long seed, int replicaCount) {
    this.random = new Random(seed);
    this.replicaCount = replicaCount;
  }

  /** Returns a message of each type, and a proxy message for each request and outcome type. */
  public List<Message> generateMessages() {
    Stream<Message> proxyRequests =
        generateRequests().stream().map(request -> new Message.ProxyRequest(nextCount(), request));
    Stream<Message> proxyReplies =
        generateOutcomes().stream()
            .map(outcome -> new Message.ProxyReply(random.nextLong(), nextCount(), outcome));
    return Stream.of(generateDirectMessages().stream(), proxyRequests, proxyReplies)
        .flatMap(messages -> messages)
        .toList();
  }

  private Message nextLogTailChunk() {
    Message.Append append = nextAppend();
    return new Message.LogTailChunk(
        append.term(), append.previous(), append.entries(), nextPosition(), random.nextBoolean());
  }

  private List<Message> generateDirectMessages() {
    return List.of(
        nextHeartbeat(),
        new Message.HeartbeatReply(
            random.nextLong(),
            random.nextLong(),
            random.nextLong(),
            nextCount(),
            nextCount(),
            nextCount(),
            new VersionReport("1." + nextReplica(), 1, 2, 3, nextVersion(), nextVersion()),
            new DiskReport(
                nextMark(),
                random.nextBoolean(),
                random.nextLong(),
                random.nextBoolean(),
                nextPosition(),
                nextPosition(),
                random.nextBoolean(),
                nextPosition(),
                nextPosition()),
            nextCount(),
            random.nextLong(Timeouts.MAX_LEASE_NANOS),
            random.nextLong(Timeouts.MAX_LEASE_NANOS),
            random.nextLong(Timeouts.MAX_LEASE_NANOS),
            nextIndexes(),
            random.nextBoolean() ? 0 : nextCount(),
            nextCount()),
        new Message.VoteRequest(
            nextCount(),
            random.nextBoolean(),
            nextPosition(),
            random.nextBoolean() ? List.of() : nextBootIds(),
            random.nextBoolean()),
        new Message.VoteReply(nextCount(), random.nextBoolean(), random.nextLong(), nextMark()),
        new Message.FastVote(
            new FastBallot(nextCount(), nextReplica(), nextPosition(), nextBootIds()),
            random.nextBoolean(),
            nextMark()),
        nextAppend().withRelayRecipients(random.nextInt(2)),
        new Message.RelayedAppend(0, random.nextLong(), nextAppend()),
        new Message.AppendAccepted(
            nextCount(), nextCount(), nextCount(), random.nextBoolean(), nextMark(), nextBootIds()),
        new Message.ContinuityCheck(
            nextCount(),
            random.nextBoolean(),
            new PeerEvidence(
                random.nextLong(),
                nextMark(),
                random.longs(2).boxed().toList(),
                List.of(new PeerEvidence.EntryDigest(nextPosition(), random.nextLong())))),
        new Message.LogTailRequest(nextPosition()),
        new Message.TransferReport(1 << nextReplica()),
        nextLogTailChunk(),
        new Message.LogFragmentRequest(nextPosition(), random.nextInt(1 << 20)),
        new Message.LogFragment(
            new Message.LogFragmentRequest(nextPosition(), random.nextInt(1 << 10)),
            nextCount(),
            nextPosition(),
            nextPosition(),
            random.nextInt(1 << 16),
            random.nextInt(),
            new byte[random.nextInt(Message.LogFragment.MAX_BYTES + 1)]),
        new Message.StateOrigin(
            random.nextLong(),
            new OriginalLog(nextCount(), nextCount()),
            nextCount(),
            random.nextLong()),
        new Message.LeaderLogTime(nextPosition(), nextCount()),
        new Message.ProxyOffer(1 << nextReplica()),
        new Message.RelayedReport(
            random.nextLong(),
            random.nextLong(),
            nextReplica(),
            random.nextLong(),
            random.nextLong(),
            nextTelemetry().load()),
        new Message.AppendRejected(nextCount(), nextCount(), nextPosition()),
        new Message.LinkProbeRequest(
            random.nextLong(), 1 << nextReplica(), random.nextInt(1 << 20)),
        new Message.LinkProbePadding(random.nextLong(), nextReplica(), nextBytes()),
        new Message.LinkProbeReceipt(random.nextLong(), nextReplica(), nextReplica()),
        new Message.LinkProbeFailure(),
        new Message.ControllerState(nextCount(), nextBytes()),
        new Message.Propose(Stream.generate(this::nextProposal).limit(random.nextInt(4)).toList()),
        new Message.DemandReport(
            new ScopeDemand(
                random.longs(3).toArray(),
                random.ints(3, 0, 999).toArray(),
                random.ints(3, 0, 999).toArray())),
        new Message.GrantProbe(nextCount(), nextCount(), nextIndexes()),
        new Message.GrantConfirmation(random.nextLong(), nextCount(), nextIndexes(), nextIndexes()),
        new Message.RegionalRead(
            nextCount(),
            nextCount(),
            nextIndexes(),
            random.nextBoolean(),
            List.of(nextBytes(), nextBytes())),
        new Message.RegionalReply(
            random.nextLong(),
            nextCount(),
            new int[] {random.nextInt(1024)},
            List.of(
                new Outcome.Answered(
                    nextCount(), ReadStrategy.REGIONAL, nextCount(), nextBytes()))),
        new Message.ProxyCommands(
            nextCount(),
            CommandBatch.of(BatchOrigin.NONE, nextCommand(), random.nextLong()),
            nextSigned(),
            nextSigned()),
        new Message.ProxyQueries(
            nextCount(),
            List.of(
                new Message.ProxyQueries.Query(nextBytes(), random.nextLong()),
                new Message.ProxyQueries.Query(null, 0))),
        new Message.ProxyResults(
            random.nextLong(),
            nextCount(),
            generateOutcomes().stream()
                .map(outcome -> new Message.ProxyResults.Result(random.nextInt(1024), outcome))
                .toList()),
        new Message.ReleaseRequest(nextCount(), nextIndexes()),
        new Message.Release(nextCount(), nextIndexes()),
        new Message.ReadProbe(
            nextReplica(),
            random.nextLong(),
            nextSigned(),
            random.nextBoolean(),
            random.nextInt(4)),
        new Message.ProbeReply(
            random.nextLong(),
            nextSigned(),
            nextCount(),
            random.nextBoolean() ? Message.ProbeReply.NOT_LEADER : nextCount(),
            nextPosition(),
            1 + nextReplica(),
            random.nextBoolean()),
        new Message.Offer(nextTransferObject()),
        new Message.Fetch(
            nextTransferObject(),
            nextSmallCount(),
            1L + nextSmallCount(),
            random.nextInt(1, 1 << 20),
            nextSmallCount()),
        new Message.Chunk(
            nextTransferObject(), 1L + nextSmallCount(), nextSmallCount(), nextBytes()),
        new Message.Refusal(nextTransferObject(), nextCount()),
        new Message.CatchUpRequest(nextCount(), random.nextBoolean()),
        new Message.CatchUpReply(nextCount(), nextCount()),
        nextLogChunk(),
        new Message.DigestRequest(
            random.nextLong(), Epoch.createRoot(Epoch.ANONYMOUS_ID, nextSmallCount()), nextCount()),
        new Message.DigestReply(
            random.nextLong(),
            random.nextBoolean()
                ? null
                : new PeerEvidence.EntryDigest(
                    new LogPosition(nextSmallCount(), nextSmallCount()), random.nextLong()),
            nextCount(),
            random.nextBoolean(),
            random.nextBoolean(),
            random.nextBoolean()),
        new Message.FeedPin(1L + nextSmallCount()),
        new Message.TermEndsRequest(nextSmallCount()),
        new Message.TermEndsReply(List.of(new LogPosition(nextSmallCount(), nextSmallCount()))));
  }

  private List<Request.Control> generateRequests() {
    return List.of(
        new Request.IssueClientId(),
        new Request.ExplainPlan(),
        new Request.ReadPolicy(),
        new Request.ExecuteChange(nextChange("")),
        new Request.PrepareRecovery(new Request.Recover(true)),
        new Request.ConfirmRecovery(new Request.Recover(true), nextToken()),
        new Request.Recover(random.nextBoolean()));
  }

  private List<Outcome> generateOutcomes() {
    return List.of(
        new Outcome.Written(nextCount(), nextBytes()),
        new Outcome.SequenceReused(),
        new Outcome.SessionExpired(),
        new Outcome.Answered(
            nextCount(), nextElement(ReadStrategy.values()), nextCount(), nextBytes()),
        new Outcome.ClientIdIssued(new ClientId(nextCount(), random.nextLong())),
        new Outcome.Completed(nextCount(), nextBytes()),
        new Outcome.TokenIssued(nextToken()),
        new Outcome.PolicyRead(nextCount(), nextSettings()),
        new Outcome.RevisionMismatch(nextCount(), nextCount()),
        new Outcome.Refused("région " + random.nextInt()),
        new Outcome.NotEnabled("région " + random.nextInt()),
        new Outcome.Unknown(nextElement(Outcome.Reason.values())));
  }

  private Message nextHeartbeat() {
    return new Message.Heartbeat(
        new Epoch(
            random.nextLong(),
            nextCount(),
            random.longs(random.nextInt(Epoch.MAX_ANCESTOR_COUNT + 1)).boxed().toList()),
        nextCount(),
        random.nextLong(),
        random.nextInt(-1, replicaCount),
        nextCount(),
        nextElement(VoterState.values()),
        nextMark(),
        nextPosition(),
        nextCount(),
        nextPosition(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextBoolean(),
        random.nextInt(1000),
        random.nextBoolean()
            ? Candidacy.NONE
            : new Candidacy(random.nextInt(replicaCount), nextPosition(), random.nextInt(1000)),
        new ElectionState(
            random.nextInt(-1, replicaCount), random.nextBoolean(), random.nextInt(3000)),
        IntStream.generate(() -> nextSmallCount() - 1).limit(replicaCount).toArray(),
        IntStream.generate(this::nextSmallCount).limit(replicaCount).toArray(),
        random.nextLong(),
        nextSmallCount(),
        new FeedCoverage(
            1L + nextSmallCount(),
            1L + nextSmallCount(),
            nextSmallCount(),
            nextIndexSet(),
            nextIndexSet(),
            nextCount()),
        random.nextLong(),
        nextTelemetry());
  }

  private Telemetry nextTelemetry() {
    return new Telemetry(
        new GatewayLoad(
            random.nextLong(),
            nextCount(),
            nextCount(),
            nextSmallCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount(),
            nextCount()),
        random.nextBoolean(),
        LongStream.generate(this::nextCount).limit(ReadStrategy.values().length).toArray(),
        nextCount(),
        nextCount(),
        random.nextBoolean() ? null : nextLeaderLoss(),
        IntStream.range(0, random.nextInt(Telemetry.MAX_ELECTION_COUNT + 1))
            .mapToObj(
                _ ->
                    new Election(
                        nextCount(), random.nextInt(replicaCount), nextLeaderLoss(), nextCount()))
            .toList());
  }

  private LeaderLoss nextLeaderLoss() {
    return new LeaderLoss(
        random.nextInt(-1, replicaCount), nextElement(LeaderLoss.Cause.values()), nextCount());
  }

  private Message.Append nextAppend() {
    LogPosition previous = new LogPosition(nextSmallCount(), nextSmallCount());
    long term = previous.term() + random.nextInt(3);
    List<LogEntry> entries = new ArrayList<>();
    for (int remaining = random.nextInt(6); remaining > 0; remaining--) {
      long index = 1 + (entries.isEmpty() ? previous.index() : entries.getLast().getLastIndex());
      entries.add(
          random.nextBoolean()
              ? LogEntry.create(index, term, nextCount(), nextBatch(), nextIntent())
              : LogEntry.create(index, term, nextCount(), nextPayload(), nextIntent()));
    }
    return new Message.Append(
        term,
        nextCount(),
        random.nextBoolean(),
        random.nextBoolean(),
        previous,
        entries,
        nextCount(),
        random.nextInt() & ReplicaSets.ofAll(replicaCount),
        ReplicaSets.EMPTY,
        random.nextBoolean()
            ? CommitOffer.NONE
            : new CommitOffer(
                nextCount(),
                1 + random.nextInt(ReplicaSets.ofAll(replicaCount)),
                random.nextInt(replicaCount),
                random.nextLong()));
  }

  private Message nextLogChunk() {
    Message.Append append = nextAppend();
    return new Message.LogChunk(append.term(), nextCount(), append.entries(), nextCount());
  }

  private TransferObject nextTransferObject() {
    return nextElement(
        new TransferObject[] {
          new TransferObject.CommittedLog(nextCount()),
          new TransferObject.SnapshotFile(
              nextCount(), nextSnapshot(), random.nextBoolean() ? random.nextLong() : null),
          new TransferObject.SnapshotLayout(nextSnapshot()),
          new TransferObject.FeedGap(nextRange()),
          new TransferObject.FeedPart(nextExtent()),
          new TransferObject.FeedPage(
              1L + nextSmallCount(), random.nextInt(1, 1000), random.nextInt(1, 1 << 18)),
          new TransferObject.StateUnit("unit-" + nextSmallCount(), nextCount(), random.nextLong()),
          new TransferObject.ProxyResult(
              random.nextLong(),
              nextCount(),
              random.nextInt(1024),
              random.nextLong(),
              nextCount(),
              random.nextBoolean() ? null : nextElement(ReadStrategy.values()),
              nextSigned(),
              random.nextInt(1, 1 << 30))
        });
  }

  private FeedExtent nextExtent() {
    return new FeedExtent(
        nextRange(),
        random.nextLong(),
        1L + nextSmallCount(),
        nextSmallCount(),
        1L + nextSmallCount());
  }

  private IndexSet nextIndexSet() {
    return Stream.generate(() -> new IndexSet(List.of(nextRange())))
        .limit(random.nextInt(4))
        .reduce(IndexSet.EMPTY, IndexSet::withIndexes);
  }

  private IndexSet.Range nextRange() {
    long first = 1L + nextSmallCount();
    return new IndexSet.Range(first, first + nextSmallCount());
  }

  private long[] nextIndexes() {
    return LongStream.generate(this::nextCount).limit(random.nextInt(4)).toArray();
  }

  private Proposal nextProposal() {
    return new Proposal(nextBatch(), nextIntent(), random.nextInt(4), random.nextInt(6000));
  }

  private CommandBatch nextBatch() {
    CommandBatchBuilder builder = new CommandBatchBuilder();
    boolean scheduled = random.nextBoolean();
    for (int remaining = 1 + random.nextInt(3); remaining > 0; remaining--) {
      builder.addCommand(
          scheduled ? new Payload.ScheduledCommand(nextBytes()) : nextCommand(), random.nextInt(3));
    }
    return builder.build(
        scheduled ? BatchOrigin.NONE : new BatchOrigin(0, random.nextLong(), nextCount()));
  }

  private @Nullable IntentId nextIntent() {
    return random.nextBoolean() ? null : new IntentId(nextPosition(), nextCount());
  }

  private Payload nextPayload() {
    return nextElement(
        new Payload[] {
          nextCommand(),
          new Payload.ScheduledCommand(nextBytes()),
          new Payload.NoOp(nextReplica()),
          new Payload.Configuration(new QuorumConfiguration(1 + nextReplica(), 1 + nextReplica())),
          new Payload.Handoff(nextReplica(), random.nextLong()),
          new Payload.Rejoin(nextReplica(), random.nextLong()),
          new Payload.RejoinAll(nextReplica(), nextBootIds()),
          new Payload.InitialSettings(nextSettings()),
          nextChange(""),
          nextChange("région"),
          new Payload.Recovery(nextCount(), 1L + nextSmallCount(), random.nextBoolean()),
          new Payload.Padding(1),
          new Payload.StateCheck(),
          new Payload.WindowSize(Payload.WindowSize.MAX_SIZE),
          new Payload.GrantScopes(
              List.of(new Payload.GrantScopes.Witness(nextReplica(), random.nextLong())),
              random.nextLong(),
              random.nextBoolean(),
              random.longs(2).toArray()),
          new Payload.ActivateGrant(nextCount()),
          new Payload.Retention(1L + nextSmallCount()),
          new Payload.MemoryBudget(0, nextCount(), nextCount()),
          new Payload.MemoryBudget(0, nextCount(), nextCount(), nextCount()),
          nextVersion(),
          new Payload.RevokeGrant(nextCount())
        });
  }

  private Payload.ClusterVersion nextVersion() {
    return new Payload.ClusterVersion(random.nextInt(200), random.nextInt(Integer.MAX_VALUE));
  }

  private Payload.ClientCommand nextCommand() {
    return new Payload.ClientCommand(
        new ClientId(random.nextLong(), random.nextLong()),
        random.nextLong(),
        nextCount(),
        nextBytes());
  }

  private SnapshotDescriptor nextSnapshot() {
    return new SnapshotDescriptor(nextPosition(), nextCount());
  }

  private DurableWatermark nextMark() {
    return new DurableWatermark(nextPosition(), nextCount(), nextCount(), nextCount());
  }

  private LogPosition nextPosition() {
    return new LogPosition(nextCount(), nextCount());
  }

  private List<Long> nextBootIds() {
    return Stream.generate(random::nextLong).limit(replicaCount).toList();
  }

  private byte[] nextBytes() {
    byte[] bytes = new byte[random.nextInt(1 << random.nextInt(9))];
    random.nextBytes(bytes);
    return bytes;
  }

  /** Returns a non-negative value with a uniformly distributed bit length, or an extreme. */
  private long nextCount() {
    long bits = random.nextInt(16) == 0 ? -1 : random.nextLong();
    return random.nextInt(16) == 0 ? 0 : bits >>> (1 + random.nextInt(63));
  }

  /** Includes the rounds of a leader's term confirmation, which start at the least value. */
  private long nextSigned() {
    return switch (random.nextInt(4)) {
      case 0 -> Long.MIN_VALUE + random.nextInt(3);
      case 1 -> Long.MAX_VALUE;
      case 2 -> -nextCount();
      default -> nextCount();
    };
  }

  private int nextSmallCount() {
    return random.nextInt() >>> (1 + random.nextInt(31));
  }

  private int nextReplica() {
    return random.nextInt(replicaCount);
  }

  private <T> T nextElement(T[] values) {
    return values[random.nextInt(values.length)];
  }

  private RecoveryToken nextToken() {
    return new RecoveryToken(nextCount(), random.nextLong());
  }

  private Map<TuningPolicy.Setting, Integer> nextSettings() {
    return Map.of(
        TuningPolicy.Setting.PINNED_LEADERS,
        1 << nextReplica(),
        TuningPolicy.Setting.CONTROLLER_ENABLED,
        random.nextInt(2));
  }

  private Payload.OperatorChange nextChange(String objection) {
    OperatorCommand[] commands = {
      new OperatorCommand.SetPolicy(nextSettings()),
      new OperatorCommand.MoveLeader(nextReplica()),
      new OperatorCommand.AnnounceSale(nextReplica(), random.nextLong()),
      new OperatorCommand.CancelAnnouncements(nextReplica())
    };
    var id = new WriteId(new ClientId(nextCount(), random.nextLong()), nextCount(), nextCount());
    return new Payload.OperatorChange(id, random.nextLong(), nextElement(commands), objection);
  }
}
