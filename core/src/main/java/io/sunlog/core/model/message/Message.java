package io.sunlog.core.model.message;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.Epoch;
import io.sunlog.core.model.log.FeedCoverage;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OriginalLog;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.model.support.Wire;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.GatewayLoad;
import io.sunlog.core.tuning.Observation;
import io.sunlog.core.tuning.Plan;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between replicas. The transport adds the sender's index and boot id. */
public sealed interface Message {
  default Lane getLane() {
    return switch (this) {
      // The checks of the sender of a proxied outcome do not depend on its size.
      case Offer(TransferObject.ProxyResult _) -> Lane.DATA;
      case TransferMessage _, LogChunk _, FeedMessage _ -> Lane.BULK;
      case Heartbeat _, HeartbeatReply _, VoteRequest _, VoteReply _, FastVote _ -> Lane.CONTROL;
      case LeaderLogTime _, StateOrigin _ -> Lane.CONTROL;
      case TransferReport _, LogFragmentRequest _, LogFragment _ -> Lane.CONTROL;
      case ReleaseRequest _, Release _ -> Lane.CONTROL;
      case ProxyOffer _ -> Lane.CONTROL;
      case LogTailMessage _ -> Lane.BULK;
      case ContinuityCheck _, DigestMessage _ -> Lane.CONTROL;
      case LinkProbeRequest _, LinkProbeReceipt _, LinkProbeFailure _ -> Lane.CONTROL;
      case LinkProbePadding _ -> Lane.BULK;

      default -> Lane.DATA;
    };
  }

  /** A message of the read path. */
  sealed interface ReadMessage extends Message {}

  /** A message of a read under a grant. */
  sealed interface RegionalMessage extends ReadMessage {}

  /** A message about records that the requester's change feed lacks. */
  sealed interface FeedMessage extends Message {}

  /**
   * Every replica's periodic report to every other. The protocol acts on all but {@code telemetry}.
   *
   * @param leader the leader that the sender is in contact with, or {@link
   *     io.sunlog.core.model.quorum.Membership#NO_REPLICA}
   * @param leaderLogTimeMillis 0, or the log time of a sender that leads, less any gain that it has
   *     yet to discard
   * @param commitIndex the last committed index of the sender's own log
   * @param commitPosition the highest that the sender has reached or was told; its log may end
   *     before it
   * @param bootstrapPermitted whether the sender could vote in a bootstrap, now or after a restart
   * @param electable whether the sender could win an election, its log aside
   * @param serving whether the sender executes requests itself, and so can be a proxy
   * @param slow whether the sender counts itself as slow, and so would hand off as a leader
   * @param leaderDistanceMillis see {@link Candidacy}
   * @param bestPeer the best of the electable peers that the sender is connected to
   * @param roundTripMicros the sender's round trip to each replica, or {@link
   *     io.sunlog.core.tuning.Observation#UNREACHABLE}
   * @param jitterMillis for each replica, by how much its slowest reply of the last 2 s exceeded
   *     that round trip
   * @param streamsId changes whenever a peer reopens a stream to the sender
   * @param stateDigest of its state at the first {@link
   *     io.sunlog.core.model.log.Payload.StateCheck}, or 0
   */
  record Heartbeat(
      Epoch epoch,
      long term,
      @Wire.Fixed long sentNanos,
      @Wire.ReplicaIndex(optional = true) int leader,
      long leaderLogTimeMillis,
      VoterState voterState,
      DurableWatermark mark,
      LogPosition lastPosition,
      long commitIndex,
      LogPosition commitPosition,
      boolean bootstrapPermitted,
      boolean diskStalled,
      boolean electable,
      boolean serving,
      boolean slow,
      int leaderDistanceMillis,
      Candidacy bestPeer,
      ElectionState election,
      @Wire.PerReplica @Wire.Range(min = Observation.UNREACHABLE) int[] roundTripMicros,
      @Wire.PerReplica int[] jitterMillis,
      @Wire.Fixed long streamsId,
      @Wire.Signed int syncMicros,
      FeedCoverage feed,
      @Wire.Signed long stateDigest,
      Telemetry telemetry)
      implements Message {
    public Candidacy getCandidacy(int sender) {
      return new Candidacy(sender, lastPosition, leaderDistanceMillis);
    }
  }

  /**
   * Echoes a heartbeat.
   *
   * @param replierNanos the replier's boot clock
   * @param logTimeMillis the replier's log time
   * @param heapBytes see {@link io.sunlog.core.model.support.Limits#heapBytes}
   * @param volumeBytes see {@link io.sunlog.core.model.support.Limits#volumeBytes}
   * @param leaderSilenceNanos the time since the replier received a leader's message, up to 1 s
   * @param voteLeaseNanos how much longer the replier withholds its vote; 0 for a learner
   * @param leaseNanos the duration of the renewals, and of a withholding that begins now
   * @param renewedGrants the ascending indexes of the grants that the replier renews as the leader
   * @param unreachableLogTimeMillis a leader's upper bound on the log times of the replicas that
   *     the requester does not reach, or 0
   * @param wallTimeMillis the replier's wall clock, or 0
   */
  record HeartbeatReply(
      @Wire.Fixed long requesterBootId,
      @Wire.Fixed long sentNanos,
      @Wire.Fixed long replierNanos,
      long logTimeMillis,
      long heapBytes,
      long volumeBytes,
      VersionReport versions,
      DiskReport disk,
      long term,
      @Wire.Range(max = Timeouts.MAX_LEASE_NANOS) long leaderSilenceNanos,
      @Wire.Range(max = Timeouts.MAX_LEASE_NANOS) long voteLeaseNanos,
      @Wire.Range(max = Timeouts.MAX_LEASE_NANOS) long leaseNanos,
      @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] renewedGrants,
      long unreachableLogTimeMillis,
      @Wire.Signed long wallTimeMillis)
      implements Message {}

  /**
   * Forwards a log time that a leader had at {@code lastPosition}, to a peer that has no leader.
   * Unlike the sender's own log time, it includes nothing that the sender's clock has gained.
   */
  record LeaderLogTime(LogPosition lastPosition, long logTimeMillis) implements Message {
    public static final int FIRST_PROTOCOL = 5;
  }

  /**
   * Tells which entries the unconfirmed {@link Heartbeat#stateDigest}, or 0, is a vote on.
   *
   * @param tailDigest of the entries of {@code log} after {@code tailStartIndex}, or 0
   */
  record StateOrigin(
      @Wire.Signed long stateDigest,
      OriginalLog log,
      long tailStartIndex,
      @Wire.Signed long tailDigest)
      implements Message {
    public static final int FIRST_PROTOCOL = 5;
  }

  /**
   * Asks for a vote in {@code term}.
   *
   * @param preVote whether this only asks if the vote would be granted
   * @param bootIds every replica's boot id in an election by all replicas, and empty otherwise
   * @param recovery whether an operator has accepted the loss of data
   */
  record VoteRequest(
      long term,
      boolean preVote,
      LogPosition lastPosition,
      @Wire.PerReplica(optional = true) @Wire.Fixed List<Long> bootIds,
      boolean recovery)
      implements Message {}

  /** Grants a vote. A refusal is not sent. */
  record VoteReply(
      long term, boolean preVote, @Wire.Fixed long candidateBootId, DurableWatermark mark)
      implements Message {}

  /**
   * Announces a durable vote in a fast election to all replicas.
   *
   * @param voteLeased whether the sender may have an unexpired promise to withhold its vote
   */
  record FastVote(FastBallot ballot, boolean voteLeased, DurableWatermark mark)
      implements Message {}

  /**
   * Replicates entries and announces the commit index.
   *
   * @param takeoverIndex the sender's first index as leader; orders the leaders of one term
   * @param leading false if the sender has handed off and only retransmits
   * @param replyRequested whether to reply even if the follower's durable index does not advance
   * @param quorumReaders see {@link Plan#quorumReaders}
   * @param relayRecipients the set of replicas to which the receiver passes this append on
   * @param offer the entries that a gateway may commit by itself
   */
  record Append(
      long term,
      long takeoverIndex,
      boolean leading,
      boolean replyRequested,
      LogPosition previous,
      List<LogEntry> entries,
      long commitIndex,
      int quorumReaders,
      int relayRecipients,
      CommitOffer offer)
      implements Message {
    /** Creates an append that is not passed on, and has no offer. */
    public Append(
        long term,
        long takeoverIndex,
        boolean leading,
        boolean replyRequested,
        LogPosition previous,
        List<LogEntry> entries,
        long commitIndex,
        int quorumReaders) {
      this(
          term,
          takeoverIndex,
          leading,
          replyRequested,
          previous,
          entries,
          commitIndex,
          quorumReaders,
          ReplicaSets.EMPTY,
          CommitOffer.NONE);
    }

    public Append withRelayRecipients(int recipients) {
      return new Append(
          term,
          takeoverIndex,
          leading,
          replyRequested,
          previous,
          entries,
          commitIndex,
          quorumReaders,
          recipients,
          offer);
    }

    /** Returns a copy that, like a former leader's retransmission, is not a leader's message. */
    public Append toRetransmission() {
      return new Append(
          term,
          takeoverIndex,
          false,
          false,
          previous,
          entries,
          commitIndex,
          quorumReaders,
          ReplicaSets.EMPTY,
          offer);
    }
  }

  /**
   * The {@link Append#toRetransmission} of an append that {@code leader} asked the sender to pass
   * on.
   */
  record RelayedAppend(@Wire.ReplicaIndex int leader, @Wire.Fixed long leaderBootId, Append append)
      implements Message {}

  /**
   * Acknowledges entries.
   *
   * @param matchedIndex the last index known to match the term's log
   * @param durableIndex the part of {@code matchedIndex} that is fsynced
   * @param bootIds the boot id that the sender knows of each replica, or 0
   */
  record AppendAccepted(
      long term,
      long matchedIndex,
      long durableIndex,
      boolean voter,
      DurableWatermark mark,
      @Wire.PerReplica @Wire.Fixed List<Long> bootIds)
      implements Message {}

  /**
   * Lets the receiver test whether it was reverted with its memory.
   *
   * @param reply whether the sender has passed the receiver's check {@code number}; if false, it
   *     asks for such a reply
   */
  record ContinuityCheck(long number, boolean reply, PeerEvidence evidence) implements Message {}

  /** A message of the comparison of two logs of an anonymous epoch. */
  sealed interface DigestMessage extends Message {}

  /** Asks for the digest of {@code index}, or of the last index if that is lower. */
  record DigestRequest(@Wire.Fixed long requestId, Epoch epoch, long index)
      implements DigestMessage {}

  /**
   * Has no {@code digest} if the sender does not store that index.
   *
   * @param empty whether the sender's log has no client entry, and so matches every log
   * @param serving whether the sender serves requests, and has committed an entry of its term
   * @param overruled whether the sender's log conflicts with those of an election quorum
   */
  record DigestReply(
      @Wire.Fixed long requestId,
      PeerEvidence.@Nullable EntryDigest digest,
      long commitIndex,
      boolean empty,
      boolean serving,
      boolean overruled)
      implements DigestMessage {}

  /** A message of a transfer of possibly uncommitted entries without a leader. */
  sealed interface LogTailMessage extends Message {}

  /** Asks for the entries after the last one that can match a log which contains {@code hint}. */
  record LogTailRequest(LogPosition hint) implements LogTailMessage {}

  /**
   * The entries after {@code previous}, or none if the sender does not have them in memory.
   *
   * @param lastPosition the sender's last entry
   * @param endsResponse whether further chunks need another request
   */
  record LogTailChunk(
      long term,
      LogPosition previous,
      List<LogEntry> entries,
      LogPosition lastPosition,
      boolean endsResponse)
      implements LogTailMessage {}

  /** Asks for the bytes from {@code offset} of the first entries that answer {@code hint}. */
  record LogFragmentRequest(LogPosition hint, int offset) implements LogTailMessage {}

  /**
   * A part of a {@link LogTailChunk}, for a link that carries only small messages.
   *
   * @param checksum the CRC32C of all {@code sizeBytes} of the entries, each after its length
   */
  record LogFragment(
      LogFragmentRequest request,
      long term,
      LogPosition previous,
      LogPosition lastPosition,
      @Wire.Range(max = 2L * LogEntry.MAX_ENCODED_BYTES) int sizeBytes,
      @Wire.Signed int checksum,
      @Wire.Size(max = LogFragment.MAX_BYTES) byte[] data)
      implements LogTailMessage {
    /** With a heartbeat, its reply and TLS, this fits in a packet of IPv6's minimum MTU. */
    public static final int MAX_BYTES = 768;
  }

  /** Names the set of the peers whose entries still arrive, while their replies are delayed. */
  record TransferReport(@Wire.ReplicaSet int senders) implements LogTailMessage {}

  /**
   * Reports that the log lacks the entry before an append.
   *
   * @param hint the follower's last entry that could still match
   */
  record AppendRejected(long term, long previousIndex, LogPosition hint) implements Message {}

  /** Carries the result of {@link Controller#exportState} to possible successors. */
  record ControllerState(long term, byte[] state) implements Message {}

  /** A message of a leader's measurement of the bandwidth of a follower. */
  sealed interface LinkProbeMessage extends Message {}

  /** Asks for a {@link LinkProbePadding} of {@code sizeBytes} to the set {@code recipients}. */
  record LinkProbeRequest(
      @Wire.Fixed long probeId,
      @Wire.ReplicaSet int recipients,
      @Wire.Range(max = LinkProbePadding.MAX_BYTES) int sizeBytes)
      implements LinkProbeMessage {}

  /** Asks for a {@link LinkProbeReceipt}. Only the size of {@code data} counts. */
  record LinkProbePadding(
      @Wire.Fixed long probeId,
      @Wire.ReplicaIndex int leader,
      @Wire.Size(max = LinkProbePadding.MAX_BYTES) byte[] data)
      implements LinkProbeMessage {
    public static final int MAX_BYTES = 2 << 20;
  }

  /** The padding's sender passes this on to {@code leader}, which may not reach the recipient. */
  record LinkProbeReceipt(
      @Wire.Fixed long probeId, @Wire.ReplicaIndex int leader, @Wire.ReplicaIndex int recipient)
      implements LinkProbeMessage {}

  /** Tells a follower that it has failed a probe which another has passed, and should not lead. */
  record LinkProbeFailure() implements LinkProbeMessage {}

  /** Carries a gateway's demand to the leader's controller. */
  record DemandReport(ScopeDemand demand) implements Message {}

  /**
   * Answers a leader's heartbeat for {@code replica}, which the sender reaches and the leader does
   * not.
   *
   * @param sentNanos that heartbeat's, less the sender's round trip to {@code replica}
   * @param wallTimeMillis a lower bound on the wall clock of {@code replica}, or 0
   */
  record RelayedReport(
      @Wire.Fixed long requesterBootId,
      @Wire.Fixed long sentNanos,
      @Wire.ReplicaIndex int replica,
      @Wire.Fixed long bootId,
      @Wire.Signed long wallTimeMillis,
      GatewayLoad load)
      implements Message {
    public static final int FIRST_PROTOCOL = 5;
  }

  /** Forwards commands toward the leader, or to their scopes' lease holder. */
  record Propose(List<Proposal> proposals) implements Message {}

  /**
   * Asks for a {@link ProbeReply} to {@code gateway}.
   *
   * @param forLeader whether a replica that does not lead should forward the probe to the leader
   */
  record ReadProbe(
      @Wire.ReplicaIndex int gateway,
      @Wire.Fixed long gatewayBootId,
      @Wire.Signed long round,
      boolean forLeader,
      int hopCount)
      implements ReadMessage {}

  /**
   * A voter's state at an instant after the round began.
   *
   * @param leaderReadIndex the last committed or offered index if the sender leads and has
   *     committed an entry of its own, and {@link #NOT_LEADER} otherwise
   * @param readQuorum {@code r} of the newest configuration in the sender's log
   * @param termLease whether the sender holds a lease on {@code term}
   */
  record ProbeReply(
      @Wire.Fixed long gatewayBootId,
      @Wire.Signed long round,
      long term,
      @Wire.Range(min = ProbeReply.NOT_LEADER, max = Long.MAX_VALUE) long leaderReadIndex,
      LogPosition lastPosition,
      int readQuorum,
      boolean termLease)
      implements ReadMessage {
    public static final long NOT_LEADER = -1;

    /**
     * Returns a leader's position for reads. A later term can replace an entry that is only
     * offered.
     */
    public LogPosition getReadPosition() {
      return new LogPosition(term, leaderReadIndex);
    }
  }

  /** Asks which of the holder's grants of {@code term} the receiver can confirm. */
  record GrantProbe(long round, long term, @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] grants)
      implements RegionalMessage {}

  /**
   * Names the probed grants that the sender confirmed at an instant after the round began.
   *
   * @param witnessedGrants those that it confirmed as a witness
   * @param leasedGrants those whose leases were valid
   */
  record GrantConfirmation(
      @Wire.Fixed long holderBootId,
      long round,
      @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] witnessedGrants,
      @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] leasedGrants)
      implements RegionalMessage {}

  /**
   * Asks a holder for {@link RegionalReply} messages.
   *
   * @param grants the ascending indexes of those of {@code term} that the sender has confirmed
   *     since the {@code queries} arrived
   * @param leased whether it has confirmed their leases; otherwise it has as their witness
   */
  record RegionalRead(
      long requestId,
      long term,
      @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] grants,
      boolean leased,
      @Wire.Size(min = 1) List<byte[]> queries)
      implements RegionalMessage {}

  /** Has one of {@code answers} for each of {@code offsets} in a {@link RegionalRead}'s queries. */
  record RegionalReply(
      @Wire.Fixed long gatewayBootId, long requestId, int[] offsets, List<Outcome.Answered> answers)
      implements RegionalMessage {}

  /** Asks a witness to release the grants of {@code term}. */
  record ReleaseRequest(long term, @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] grants)
      implements Message {}

  /** Promises that the sender never again confirms these grants of {@code term}. */
  record Release(long term, @Wire.Size(max = Grant.MAX_OPEN_COUNT) long[] grants)
      implements Message {}

  /** Offers to pass requests on through the set {@code path}, whose last replica executes them. */
  record ProxyOffer(@Wire.ReplicaSet int path) implements Message {
    public static final int FIRST_PROTOCOL = 5;
  }

  /** A whole request for the receiver to execute. */
  record ProxyRequest(long requestId, Request.Control request) implements Message {}

  record ProxyReply(@Wire.Fixed long requesterBootId, long requestId, Outcome outcome)
      implements Message {}

  /** A message about a batch that its gateway has passed to a proxy. */
  sealed interface ProxyBatchMessage extends Message {
    long batchId();
  }

  /**
   * A batch of writes for the proxy to propose.
   *
   * @param maxIssueIndex the highest issue index of the client ids in {@code commands}
   * @param ageNanos the part of the request timeout that has passed at the sender
   */
  record ProxyCommands(
      long batchId,
      CommandBatch commands,
      @Wire.Signed long maxIssueIndex,
      @Wire.Signed long ageNanos)
      implements ProxyBatchMessage {}

  record ProxyQueries(
      long batchId, @Wire.Size(min = 1, max = CommandBatch.MAX_COMMAND_COUNT) List<Query> queries)
      implements ProxyBatchMessage {
    /** {@code encoded} is null for a barrier. */
    public record Query(byte @Nullable [] encoded, @Wire.Fixed long scope) {}
  }

  /** The outcomes of some positions of a proxied batch. */
  record ProxyResults(
      @Wire.Fixed long requesterBootId,
      long batchId,
      @Wire.Size(min = 1, max = CommandBatch.MAX_COMMAND_COUNT) List<Result> results)
      implements ProxyBatchMessage {
    public record Result(
        @Wire.Range(max = CommandBatch.MAX_COMMAND_COUNT - 1) int position, Outcome outcome) {}
  }

  /**
   * Tells a follower that is far behind to fetch the committed entries from a peer of its choice.
   *
   * @param urgent whether commits wait for the follower
   */
  record CatchUpRequest(long term, boolean urgent) implements Message {}

  /** Tells the leader that the sender has fetched all that its source had. */
  record CatchUpReply(long term, long commitIndex) implements Message {}

  /** A message of a transfer, which the receiver of {@code object} paces. */
  sealed interface TransferMessage extends Message {
    TransferObject object();
  }

  /** Names an object that the receiver should fetch, in place of what it has asked for. */
  record Offer(TransferObject object) implements TransferMessage {}

  /**
   * Asks for {@code length} offsets of {@code object}, in about {@code maxBytes} at most.
   *
   * @param neededOffset the first that the sender lacks, from which the receiver keeps the object
   */
  record Fetch(
      TransferObject object,
      @Wire.Range long offset,
      @Wire.Range(min = 1) long length,
      @Wire.Range(min = 1, max = Fetch.MAX_BYTES) int maxBytes,
      @Wire.Range long neededOffset)
      implements TransferMessage {
    public static final int MAX_BYTES = 3 << 20;

    /** Returns the answer for an object that is all in {@code content}. */
    public Chunk createChunk(byte[] content) {
      int start = (int) Math.min(offset, content.length);
      int end = start + Math.min(maxBytes, content.length - start);
      return new Chunk(object, offset, content.length, Arrays.copyOfRange(content, start, end));
    }
  }

  /** Answers a {@link Fetch} for bytes. {@code sizeBytes} is the size of the whole object. */
  record Chunk(
      TransferObject object, @Wire.Range long offset, @Wire.Range long sizeBytes, byte[] data)
      implements TransferMessage {}

  /** Answers a {@link Fetch} for an object that the sender has deleted or cannot read. */
  record Refusal(TransferObject object, long appliedIndex) implements TransferMessage {}

  /**
   * Answers a {@link Fetch} for entries from {@code fromIndex}, with those that start in its range.
   *
   * @param availableIndex the sender's last entry that is committed and durable
   */
  record LogChunk(long term, long fromIndex, List<LogEntry> entries, long availableIndex)
      implements Message {
    public int computeSizeBytes() {
      return entries.stream().mapToInt(entry -> entry.getEncoded().length).sum();
    }
  }

  /** Defers retention from {@code fromIndex} on, for a backup. */
  record FeedPin(@Wire.Range(min = 1) long fromIndex) implements FeedMessage {}

  /** Asks where the committed terms up to {@code maxTerm} end. */
  record TermEndsRequest(long maxTerm) implements FeedMessage {}

  /** The last committed entry that the sender has recorded of each requested term. */
  record TermEndsReply(List<LogPosition> termEnds) implements FeedMessage {}
}
