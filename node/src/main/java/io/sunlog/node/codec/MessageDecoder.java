package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.log.Epoch;
import io.sunlog.core.log.Grant;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.Payload;
import io.sunlog.core.log.SnapshotDescriptor;
import io.sunlog.core.message.Candidacy;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.DiskReport;
import io.sunlog.core.message.ElectionState;
import io.sunlog.core.message.FastBallot;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.PeerEvidence;
import io.sunlog.core.message.VoterState;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Reads and validates what {@link MessageEncoder} wrote. */
final class MessageDecoder {
  private static final List<VoterState> VOTER_STATES = List.of(VoterState.values());

  private final WireReader reader;
  private final int replicaCount;

  MessageDecoder(WireReader reader, int replicaCount) {
    this.reader = reader;
    this.replicaCount = replicaCount;
  }

  Message readMessage() {
    int tag = reader.readByte("message tag");
    return switch (tag) {
      case MessageTags.HEARTBEAT -> readHeartbeat();
      case MessageTags.HEARTBEAT_REPLY ->
          new Message.HeartbeatReply(
              reader.readFixedLong("requesterBootId"),
              reader.readFixedLong("sentNanos"),
              reader.readFixedLong("replierNanos"),
              reader.readNonNegativeLong("logTimeMillis"),
              reader.readNonNegativeLong("heapBytes"),
              VersionCodec.readReport(reader),
              readDiskReport(),
              readTerm(),
              readLeaseDuration("withholdingNanos"),
              readLeaseDuration("leaseNanos"),
              LeaseCodec.readGrantIndexes(reader),
              reader.readNonNegativeLong("unreachableLogTimeMillis"));
      case MessageTags.VOTE_REQUEST -> readVoteRequest();
      case MessageTags.VOTE_REPLY ->
          new Message.VoteReply(
              readTerm(),
              reader.readBoolean("preVote"),
              reader.readFixedLong("candidateBootId"),
              readMark());
      case MessageTags.FAST_VOTE -> new Message.FastVote(readFastBallot(), readMark());
      case MessageTags.APPEND -> readAppend();
      case MessageTags.RELAYED_APPEND ->
          new Message.RelayedAppend(
              reader.readInt("leader", 0, replicaCount - 1),
              reader.readFixedLong("leaderBootId"),
              readAppend());
      case MessageTags.APPEND_ACCEPTED -> readAppendAccepted();
      case MessageTags.CONTINUITY_CHECK ->
          new Message.ContinuityCheck(
              reader.readNonNegativeLong("number"),
              reader.readBoolean("reply"),
              readPeerEvidence());
      case MessageTags.TRANSFER_REPORT ->
          new Message.TransferReport(reader.readInt("senders", 0, ReplicaSets.ofAll(replicaCount)));
      case MessageTags.LOG_TAIL_REQUEST -> new Message.LogTailRequest(readPosition());
      case MessageTags.LOG_TAIL_CHUNK -> readLogTailChunk();
      case MessageTags.APPEND_REJECTED ->
          new Message.AppendRejected(
              readTerm(), reader.readNonNegativeLong("previousIndex"), readPosition());
      case MessageTags.LINK_PROBE_REQUEST -> LinkProbeCodec.readRequest(reader, replicaCount);
      case MessageTags.LINK_PROBE_PADDING -> LinkProbeCodec.readPadding(reader, replicaCount);
      case MessageTags.LINK_PROBE_RECEIPT -> LinkProbeCodec.readReceipt(reader, replicaCount);
      case MessageTags.LINK_PROBE_FAILURE -> new Message.LinkProbeFailure();
      case MessageTags.CONTROLLER_STATE ->
          new Message.ControllerState(readTerm(), reader.readBytes("state"));
      case MessageTags.PROPOSE ->
          new Message.Propose(LeaseCodec.readProposals(reader, replicaCount));
      case MessageTags.DEMAND_REPORT -> new Message.DemandReport(LeaseCodec.readDemand(reader));
      case MessageTags.GRANT_PROBE ->
          new Message.GrantProbe(
              reader.readVarLong("round"), readTerm(), LeaseCodec.readGrantIndexes(reader));
      case MessageTags.GRANT_CONFIRMATION ->
          new Message.GrantConfirmation(
              reader.readFixedLong("holderBootId"),
              reader.readVarLong("round"),
              LeaseCodec.readGrantIndexes(reader));
      case MessageTags.REGIONAL_READ ->
          new Message.RegionalRead(
              reader.readVarLong("requestId"),
              readPosition(),
              RegionalReadCodec.readQueries(reader));
      case MessageTags.REGIONAL_REPLY -> RegionalReadCodec.readReply(reader);
      case MessageTags.RELEASE_REQUEST ->
          new Message.ReleaseRequest(readTerm(), LeaseCodec.readGrantIndexes(reader));
      case MessageTags.RELEASE ->
          new Message.Release(readTerm(), LeaseCodec.readGrantIndexes(reader));
      case MessageTags.READ_PROBE -> readReadProbe();
      case MessageTags.PROBE_REPLY -> readProbeReply();
      case MessageTags.PROXY_BATCH -> ProxyBatchCodec.readMessage(reader, replicaCount);
      case MessageTags.PROXY_REQUEST ->
          new Message.ProxyRequest(
              reader.readVarLong("requestId"), RequestCodec.readRequest(reader, replicaCount));
      case MessageTags.PROXY_REPLY ->
          new Message.ProxyReply(
              reader.readFixedLong("requesterBootId"),
              reader.readVarLong("requestId"),
              OutcomeCodec.readOutcome(reader));
      case MessageTags.SNAPSHOT_OFFER ->
          new Message.SnapshotOffer(
              readTerm(),
              readSnapshot(),
              reader.readBoolean("hasLastEntryDigest")
                  ? reader.readFixedLong("lastEntryDigest")
                  : null);
      case MessageTags.SNAPSHOT_CHUNK_REQUEST ->
          new Message.SnapshotChunkRequest(
              readSnapshot(), reader.readNonNegativeLong("offset"), readMaxBytes());
      case MessageTags.CATCH_UP_REQUEST ->
          new Message.CatchUpRequest(readTerm(), reader.readBoolean("urgent"));
      case MessageTags.CATCH_UP_REPLY ->
          new Message.CatchUpReply(readTerm(), reader.readNonNegativeLong("commitIndex"));
      case MessageTags.LOG_CHUNK_REQUEST ->
          new Message.LogChunkRequest(
              reader.readNonNegativeLong("commitIndex"),
              reader.readNonNegativeLong("fromIndex"),
              reader.readNonNegativeLong("throughIndex"),
              readMaxBytes(),
              reader.readBoolean("initial"));
      case MessageTags.LOG_CHUNK -> readLogChunk();
      case MessageTags.SNAPSHOT_CHUNK ->
          new Message.SnapshotChunk(
              readSnapshot(), reader.readNonNegativeLong("offset"), reader.readBytes("data"));
      case MessageTags.FEED -> FeedCodec.readMessage(reader, this::readEntry);
      default -> throw new MalformedMessageException("unknown message tag " + tag);
    };
  }

  private Message readLogChunk() {
    long term = readTerm();
    long fromIndex = reader.readNonNegativeLong("fromIndex");
    return new Message.LogChunk(
        term,
        fromIndex,
        readEntries(new LogPosition(0, reader.readNonNegativeLong("previousIndex")), term),
        reader.readNonNegativeLong("availableIndex"));
  }

  private int readMaxBytes() {
    return (int)
        checkRange("maxBytes", reader.readNonNegativeLong("maxBytes"), 1, Integer.MAX_VALUE);
  }

  private Epoch readEpoch() {
    return new Epoch(
        reader.readFixedLong("epoch.id"),
        reader.readNonNegativeLong("epoch.term"),
        Stream.generate(() -> reader.readFixedLong("epoch.ancestorIds"))
            .limit(reader.readInt("epoch.ancestorCount", 0, Epoch.MAX_ANCESTOR_COUNT))
            .toList());
  }

  private Message readHeartbeat() {
    Epoch epoch = readEpoch();
    long term = readTerm();
    long sentNanos = reader.readFixedLong("sentNanos");
    VoterState voterState = reader.readEnum("voterState", VOTER_STATES);
    DiskMark mark = readMark();
    LogPosition lastPosition = readPosition();
    return new Message.Heartbeat(
        epoch,
        term,
        sentNanos,
        voterState,
        mark,
        lastPosition,
        readPosition(),
        reader.readBoolean("bootstrapPermitted"),
        reader.readBoolean("diskStalled"),
        reader.readBoolean("electable"),
        reader.readBoolean("serving"),
        reader.readBoolean("slow"),
        readLeaderDistance(),
        new Candidacy(
            reader.readInt("bestPeer", 0, Candidacy.NONE.replica()),
            readPosition(),
            readLeaderDistance()),
        readElectionState(),
        readRoundTrips(),
        readJitters(),
        reader.readSignedInt("syncMicros"),
        readLoad(sentNanos),
        MonitoringCodec.readReport(reader, lastPosition.index(), replicaCount),
        FeedCodec.readCoverage(reader));
  }

  private long readLeaseDuration(String field) {
    return checkRange(field, reader.readVarLong(field), 0, Timeouts.MAX_LEASE_NANOS);
  }

  private ElectionState readElectionState() {
    int suspect = reader.readSignedInt("suspect");
    checkRange("suspect", suspect, Membership.NO_REPLICA, replicaCount - 1);
    return new ElectionState(suspect, reader.readBoolean("fastTerm"));
  }

  private FastBallot readFastBallot() {
    return new FastBallot(
        readTerm(),
        reader.readInt("candidate", 0, replicaCount - 1),
        readPosition(),
        readBootIds(replicaCount));
  }

  private int readLeaderDistance() {
    return reader.readInt("leaderDistanceMillis", 0, Candidacy.UNKNOWN_DISTANCE);
  }

  private int[] readRoundTrips() {
    int[] micros = new int[reader.readInt("roundTripMicros.length", replicaCount, replicaCount)];
    for (int replica = 0; replica < micros.length; replica++) {
      micros[replica] = reader.readSignedInt("roundTripMicros");
      checkRange("roundTripMicros", micros[replica], Observation.UNREACHABLE, Integer.MAX_VALUE);
    }
    return micros;
  }

  private int[] readJitters() {
    int[] millis = new int[replicaCount];
    for (int replica = 0; replica < millis.length; replica++) {
      millis[replica] = reader.readInt("jitterMillis", 0, Integer.MAX_VALUE);
    }
    return millis;
  }

  private GatewayLoad readLoad(long sentNanos) {
    return new GatewayLoad(
        sentNanos + reader.readSignedLong("sampleNanos"),
        reader.readNonNegativeLong("readCount"),
        reader.readNonNegativeLong("writeCount"),
        reader.readInt("activeClientCount", 0, Integer.MAX_VALUE),
        reader.readNonNegativeLong("answeredReadCount"),
        reader.readNonNegativeLong("readLatencySumMicros"),
        reader.readNonNegativeLong("answeredWriteCount"),
        reader.readNonNegativeLong("writeLatencySumMicros"),
        reader.readNonNegativeLong("quorumReadCount"),
        reader.readNonNegativeLong("conflictingReadCount"),
        reader.readNonNegativeLong("refusedCount"),
        reader.readNonNegativeLong("regionalReadCount"),
        reader.readNonNegativeLong("waitingRegionalReadCount"),
        reader.readNonNegativeLong("tokenReadCount"));
  }

  private Message readVoteRequest() {
    return new Message.VoteRequest(
        readTerm(),
        reader.readBoolean("preVote"),
        readPosition(),
        readBootIds(),
        reader.readBoolean("recovery"));
  }

  private List<Long> readBootIds() {
    int count = reader.readCount("bootIds.size", Long.BYTES);
    if (count != 0) {
      checkRange("bootIds.size", count, replicaCount, replicaCount);
    }
    return readBootIds(count);
  }

  private List<Long> readBootIds(int count) {
    List<Long> bootIds = new ArrayList<>(count);
    for (int replica = 0; replica < count; replica++) {
      bootIds.add(reader.readFixedLong("bootIds"));
    }
    return bootIds;
  }

  private Message.Append readAppend() {
    long term = readTerm();
    long takeoverIndex = reader.readNonNegativeLong("takeoverIndex");
    boolean leading = reader.readBoolean("leading");
    boolean replyRequested = reader.readBoolean("replyRequested");
    LogPosition previous = readPosition();
    return new Message.Append(
        term,
        takeoverIndex,
        leading,
        replyRequested,
        previous,
        readEntries(previous, term),
        reader.readNonNegativeLong("commitIndex"),
        reader.readInt("quorumReaders", 0, ReplicaSets.ofAll(replicaCount)),
        reader.readInt("relayRecipients", 0, ReplicaSets.ofAll(replicaCount)));
  }

  private List<LogEntry> readEntries(LogPosition previous, long appendTerm) {
    List<LogEntry> entries = EntryCodec.readEntries(previous, appendTerm, reader);
    for (LogEntry entry : entries) {
      if (!entry.hasCommands()) {
        checkPayload(entry.decodePayload());
      }
    }
    return entries;
  }

  private LogEntry readEntry() {
    return EntryCodec.wrapEntry(reader.readBytes("entry", LogEntry.MAX_ENCODED_BYTES));
  }

  /** Checks the values that depend on {@code replicaCount}, which an entry cannot check itself. */
  private void checkPayload(Payload payload) {
    int lastReplica = replicaCount - 1;
    switch (payload) {
      case Payload.MemoryBudget budget -> checkRange("replica", budget.replica(), 0, lastReplica);
      case Payload.NoOp noOp -> checkRange("leader", noOp.leader(), 0, lastReplica);
      case Payload.Handoff handoff -> checkRange("target", handoff.target(), 0, lastReplica);
      case Payload.Rejoin rejoin -> checkRange("replica", rejoin.replica(), 0, lastReplica);
      case Payload.RejoinAll rejoin -> {
        checkRange("leader", rejoin.leader(), 0, lastReplica);
        checkRange("bootIds.size", rejoin.bootIds().size(), replicaCount, replicaCount);
      }
      case Payload.Configuration(QuorumConfiguration quorums) -> {
        checkRange("replicationQuorum", quorums.replicationQuorum(), 1, replicaCount);
        checkRange("readQuorum", quorums.readQuorum(), 1, replicaCount);
      }
      case Payload.GrantScopes grant -> {
        checkRange("holder", grant.holder(), 0, lastReplica);
        checkRange("scopes.length", grant.scopes().length, 1, Grant.MAX_SCOPE_COUNT);
      }
      case Payload.OperatorAction action -> checkRange("replica", action.replica(), 0, lastReplica);
      case Payload.OperatorChange change -> RequestCodec.checkChange(change, replicaCount);
      case Payload.Command _,
          Payload.InitialSettings _,
          Payload.PolicyChange _,
          Payload.Recovery _,
          Payload.Retention _,
          Payload.ActivateGrant _,
          Payload.ClusterVersion _,
          Payload.RevokeGrant _ -> {}
    }
  }

  private Message readAppendAccepted() {
    return new Message.AppendAccepted(
        readTerm(),
        reader.readNonNegativeLong("matchedIndex"),
        reader.readNonNegativeLong("durableIndex"),
        reader.readBoolean("voter"),
        readMark(),
        readBootIds(replicaCount));
  }

  private PeerEvidence readPeerEvidence() {
    long bootId = reader.readFixedLong("bootId");
    DiskMark mark = readMark();
    List<Long> answeredSentNanos = new ArrayList<>();
    for (int count = reader.readInt("answeredSentNanos.size", 0, 2); count > 0; count--) {
      answeredSentNanos.add(reader.readFixedLong("answeredSentNanos"));
    }
    List<PeerEvidence.EntryDigest> entries = new ArrayList<>();
    for (int count = reader.readInt("entries.size", 0, 2); count > 0; count--) {
      entries.add(new PeerEvidence.EntryDigest(readPosition(), reader.readFixedLong("digest")));
    }
    return new PeerEvidence(bootId, mark, answeredSentNanos, entries);
  }

  private Message readLogTailChunk() {
    long term = readTerm();
    LogPosition previous = readPosition();
    return new Message.LogTailChunk(
        term,
        previous,
        readEntries(previous, term),
        readPosition(),
        reader.readBoolean("endsResponse"));
  }

  private Message readReadProbe() {
    return new Message.ReadProbe(
        reader.readInt("gateway", 0, replicaCount - 1),
        reader.readFixedLong("gatewayBootId"),
        reader.readVarLong("round"),
        reader.readBoolean("forLeader"),
        readHopCount());
  }

  private Message readProbeReply() {
    return new Message.ProbeReply(
        reader.readFixedLong("gatewayBootId"),
        reader.readVarLong("round"),
        readTerm(),
        checkRange(
            "leaderCommitIndex",
            reader.readSignedLong("leaderCommitIndex"),
            Message.ProbeReply.NOT_LEADER,
            Long.MAX_VALUE),
        readPosition(),
        reader.readInt("readQuorum", 1, replicaCount),
        reader.readBoolean("termLease"));
  }

  private long readTerm() {
    return reader.readNonNegativeLong("term");
  }

  private int readHopCount() {
    return reader.readInt("hopCount", 0, Integer.MAX_VALUE);
  }

  private LogPosition readPosition() {
    return new LogPosition(readTerm(), reader.readNonNegativeLong("index"));
  }

  private DiskReport readDiskReport() {
    return new DiskReport(
        readMark(),
        reader.readBoolean("markOfSameStart"),
        reader.readFixedLong("latestSentNanos"),
        reader.readBoolean("refused"),
        readPosition(),
        readPosition(),
        reader.readBoolean("reliable"),
        readPosition(),
        readPosition());
  }

  private DiskMark readMark() {
    return new DiskMark(
        readPosition(),
        readTerm(),
        reader.readNonNegativeLong("index"),
        reader.readNonNegativeLong("counter"));
  }

  private SnapshotDescriptor readSnapshot() {
    return new SnapshotDescriptor(readPosition(), reader.readNonNegativeLong("sizeBytes"));
  }
}
