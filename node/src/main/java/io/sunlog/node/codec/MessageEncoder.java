package io.sunlog.node.codec;

import io.sunlog.core.log.LogPosition;
import io.sunlog.core.log.SnapshotDescriptor;
import io.sunlog.core.message.DiskMark;
import io.sunlog.core.message.DiskReport;
import io.sunlog.core.message.FastBallot;
import io.sunlog.core.message.Message;
import io.sunlog.core.message.PeerEvidence;
import io.sunlog.core.tuning.GatewayLoad;

/** Writes a message as its tag followed by its record components, in declaration order. */
final class MessageEncoder {
  private final WireWriter writer;

  MessageEncoder(WireWriter writer) {
    this.writer = writer;
  }

  void writeMessage(Message message) {
    switch (message) {
      case Message.Append append -> {
        writer.writeByte(MessageTags.APPEND);
        writeAppend(append);
      }
      case Message.RelayedAppend relayed -> {
        writer.writeByte(MessageTags.RELAYED_APPEND);
        writer.writeVarLong(relayed.leader());
        writer.writeFixedLong(relayed.leaderBootId());
        writeAppend(relayed.append());
      }
      case Message.AppendAccepted accepted -> writeAppendAccepted(accepted);
      case Message.ReadProbe probe -> writeReadProbe(probe);
      case Message.ProbeReply reply -> writeProbeReply(reply);
      case Message.Propose propose -> {
        writer.writeByte(MessageTags.PROPOSE);
        LeaseCodec.writeProposals(propose.proposals(), writer);
      }
      case Message.DemandReport report -> {
        writer.writeByte(MessageTags.DEMAND_REPORT);
        LeaseCodec.writeDemand(report.demand(), writer);
      }
      case Message.GrantProbe probe -> {
        writer.writeByte(MessageTags.GRANT_PROBE);
        writer.writeVarLong(probe.round());
        writeGrants(probe.term(), probe.grants());
      }
      case Message.GrantConfirmation confirmation -> {
        writer.writeByte(MessageTags.GRANT_CONFIRMATION);
        writer.writeFixedLong(confirmation.holderBootId());
        writer.writeVarLong(confirmation.round());
        LeaseCodec.writeGrantIndexes(confirmation.grants(), writer);
      }
      case Message.RegionalRead read -> {
        writer.writeByte(MessageTags.REGIONAL_READ);
        writer.writeVarLong(read.requestId());
        writePosition(read.grant());
        RegionalReadCodec.writeQueries(read.queries(), writer);
      }
      case Message.RegionalReply reply -> {
        writer.writeByte(MessageTags.REGIONAL_REPLY);
        RegionalReadCodec.writeReply(reply, writer);
      }
      case Message.ReleaseRequest request -> {
        writer.writeByte(MessageTags.RELEASE_REQUEST);
        writeGrants(request.term(), request.grants());
      }
      case Message.Release release -> {
        writer.writeByte(MessageTags.RELEASE);
        writeGrants(release.term(), release.grants());
      }
      case Message.Heartbeat heartbeat -> writeHeartbeat(heartbeat);
      case Message.HeartbeatReply reply -> writeHeartbeatReply(reply);
      case Message.VoteRequest request -> writeVoteRequest(request);
      case Message.VoteReply reply -> writeVoteReply(reply);
      case Message.FastVote vote -> writeFastVote(vote);
      case Message.AppendRejected rejected -> {
        writer.writeByte(MessageTags.APPEND_REJECTED);
        writer.writeVarLong(rejected.term());
        writer.writeVarLong(rejected.previousIndex());
        writePosition(rejected.hint());
      }
      case Message.LinkProbeMessage probe -> LinkProbeCodec.writeMessage(probe, writer);
      case Message.ControllerState state -> {
        writer.writeByte(MessageTags.CONTROLLER_STATE);
        writer.writeVarLong(state.term());
        writer.writeBytes(state.state());
      }
      case Message.ProxyBatchMessage batch -> ProxyBatchCodec.writeMessage(batch, writer);
      case Message.ProxyRequest request -> {
        writer.writeByte(MessageTags.PROXY_REQUEST);
        writer.writeVarLong(request.requestId());
        RequestCodec.writeRequest(request.request(), writer);
      }
      case Message.ProxyReply reply -> {
        writer.writeByte(MessageTags.PROXY_REPLY);
        writer.writeFixedLong(reply.requesterBootId());
        writer.writeVarLong(reply.requestId());
        OutcomeCodec.writeOutcome(reply.outcome(), writer);
      }
      case Message.SnapshotOffer offer -> writeSnapshotOffer(offer);
      case Message.SnapshotChunkRequest request -> {
        writer.writeByte(MessageTags.SNAPSHOT_CHUNK_REQUEST);
        writeSnapshot(request.snapshot());
        writer.writeVarLong(request.offset());
        writer.writeVarLong(request.maxBytes());
      }
      case Message.CatchUpRequest request -> {
        writer.writeByte(MessageTags.CATCH_UP_REQUEST);
        writer.writeVarLong(request.term());
        writer.writeBoolean(request.urgent());
      }
      case Message.CatchUpReply reply -> {
        writer.writeByte(MessageTags.CATCH_UP_REPLY);
        writer.writeVarLong(reply.term());
        writer.writeVarLong(reply.commitIndex());
      }
      case Message.LogChunkRequest request -> writeLogChunkRequest(request);
      case Message.LogChunk chunk -> writeLogChunk(chunk);
      case Message.ContinuityCheck check -> writeContinuityCheck(check);
      case Message.LogTailRequest request -> {
        writer.writeByte(MessageTags.LOG_TAIL_REQUEST);
        writePosition(request.hint());
      }
      case Message.TransferReport report -> {
        writer.writeByte(MessageTags.TRANSFER_REPORT);
        writer.writeVarLong(report.senders());
      }
      case Message.LogTailChunk chunk -> writeLogTailChunk(chunk);
      case Message.FeedMessage feed -> {
        writer.writeByte(MessageTags.FEED);
        FeedCodec.writeMessage(feed, writer);
      }
      case Message.SnapshotChunk chunk -> {
        writer.writeByte(MessageTags.SNAPSHOT_CHUNK);
        writeSnapshot(chunk.snapshot());
        writer.writeVarLong(chunk.offset());
        writer.writeBytes(chunk.data());
      }
    }
  }

  private void writeHeartbeat(Message.Heartbeat heartbeat) {
    writer.writeByte(MessageTags.HEARTBEAT);
    writer.writeFixedLong(heartbeat.epoch().id());
    writer.writeVarLong(heartbeat.epoch().term());
    writer.writeVarLong(heartbeat.epoch().ancestorIds().size());
    heartbeat.epoch().ancestorIds().forEach(writer::writeFixedLong);
    writer.writeVarLong(heartbeat.term());
    writer.writeFixedLong(heartbeat.sentNanos());
    writer.writeEnum(heartbeat.voterState());
    writeMark(heartbeat.mark());
    writePosition(heartbeat.lastPosition());
    writePosition(heartbeat.commitPosition());
    writer.writeBoolean(heartbeat.bootstrapPermitted());
    writer.writeBoolean(heartbeat.diskStalled());
    writer.writeBoolean(heartbeat.electable());
    writer.writeBoolean(heartbeat.serving());
    writer.writeBoolean(heartbeat.slow());
    writer.writeVarLong(heartbeat.leaderDistanceMillis());
    writer.writeVarLong(heartbeat.bestPeer().replica());
    writePosition(heartbeat.bestPeer().lastPosition());
    writer.writeVarLong(heartbeat.bestPeer().leaderDistanceMillis());
    writer.writeSigned(heartbeat.election().suspect());
    writer.writeBoolean(heartbeat.election().fastTerm());
    writer.writeVarLong(heartbeat.roundTripMicros().length);
    for (int micros : heartbeat.roundTripMicros()) {
      writer.writeSigned(micros);
    }
    for (int millis : heartbeat.jitterMillis()) {
      writer.writeVarLong(millis);
    }
    writer.writeSigned(heartbeat.syncMicros());
    writeLoad(heartbeat.load(), heartbeat.sentNanos());
    MonitoringCodec.writeReport(heartbeat.monitoring(), heartbeat.lastPosition().index(), writer);
    FeedCodec.writeCoverage(heartbeat.feed(), writer);
  }

  private void writeLoad(GatewayLoad load, long sentNanos) {
    writer.writeSigned(load.sampleNanos() - sentNanos);
    writer.writeVarLong(load.readCount());
    writer.writeVarLong(load.writeCount());
    writer.writeVarLong(load.activeClientCount());
    writer.writeVarLong(load.answeredReadCount());
    writer.writeVarLong(load.readLatencySumMicros());
    writer.writeVarLong(load.answeredWriteCount());
    writer.writeVarLong(load.writeLatencySumMicros());
    writer.writeVarLong(load.quorumReadCount());
    writer.writeVarLong(load.conflictingReadCount());
    writer.writeVarLong(load.refusedCount());
    writer.writeVarLong(load.regionalReadCount());
    writer.writeVarLong(load.waitingRegionalReadCount());
    writer.writeVarLong(load.tokenReadCount());
  }

  private void writeHeartbeatReply(Message.HeartbeatReply reply) {
    writer.writeByte(MessageTags.HEARTBEAT_REPLY);
    writer.writeFixedLong(reply.requesterBootId());
    writer.writeFixedLong(reply.sentNanos());
    writer.writeFixedLong(reply.replierNanos());
    writer.writeVarLong(reply.logTimeMillis());
    writer.writeVarLong(reply.heapBytes());
    VersionCodec.writeReport(reply.versions(), writer);
    writeDiskReport(reply.disk());
    writer.writeVarLong(reply.term());
    writer.writeVarLong(reply.withholdingNanos());
    writer.writeVarLong(reply.leaseNanos());
    LeaseCodec.writeGrantIndexes(reply.renewedGrants(), writer);
    writer.writeVarLong(reply.unreachableLogTimeMillis());
  }

  private void writeVoteRequest(Message.VoteRequest request) {
    writer.writeByte(MessageTags.VOTE_REQUEST);
    writer.writeVarLong(request.term());
    writer.writeBoolean(request.preVote());
    writePosition(request.lastPosition());
    writer.writeVarLong(request.bootIds().size());
    request.bootIds().forEach(writer::writeFixedLong);
    writer.writeBoolean(request.recovery());
  }

  private void writeVoteReply(Message.VoteReply reply) {
    writer.writeByte(MessageTags.VOTE_REPLY);
    writer.writeVarLong(reply.term());
    writer.writeBoolean(reply.preVote());
    writer.writeFixedLong(reply.candidateBootId());
    writeMark(reply.mark());
  }

  private void writeFastVote(Message.FastVote vote) {
    FastBallot ballot = vote.ballot();
    writer.writeByte(MessageTags.FAST_VOTE);
    writer.writeVarLong(ballot.term());
    writer.writeVarLong(ballot.candidate());
    writePosition(ballot.lastPosition());
    ballot.bootIds().forEach(writer::writeFixedLong);
    writeMark(vote.mark());
  }

  private void writeAppend(Message.Append append) {
    writer.writeVarLong(append.term());
    writer.writeVarLong(append.takeoverIndex());
    writer.writeBoolean(append.leading());
    writer.writeBoolean(append.replyRequested());
    writePosition(append.previous());
    EntryCodec.writeEntries(append.previous(), append.entries(), writer);
    writer.writeVarLong(append.commitIndex());
    writer.writeVarLong(append.quorumReaders());
    writer.writeVarLong(append.relayRecipients());
  }

  private void writeLogChunkRequest(Message.LogChunkRequest request) {
    writer.writeByte(MessageTags.LOG_CHUNK_REQUEST);
    writer.writeVarLong(request.commitIndex());
    writer.writeVarLong(request.fromIndex());
    writer.writeVarLong(request.throughIndex());
    writer.writeVarLong(request.maxBytes());
    writer.writeBoolean(request.initial());
  }

  private void writeLogChunk(Message.LogChunk chunk) {
    writer.writeByte(MessageTags.LOG_CHUNK);
    writer.writeVarLong(chunk.term());
    writer.writeVarLong(chunk.fromIndex());
    long previousIndex =
        chunk.entries().isEmpty() ? 0 : chunk.entries().getFirst().getFirstIndex() - 1;
    writer.writeVarLong(previousIndex);
    EntryCodec.writeEntries(new LogPosition(0, previousIndex), chunk.entries(), writer);
    writer.writeVarLong(chunk.availableIndex());
  }

  private void writeAppendAccepted(Message.AppendAccepted accepted) {
    writer.writeByte(MessageTags.APPEND_ACCEPTED);
    writer.writeVarLong(accepted.term());
    writer.writeVarLong(accepted.matchedIndex());
    writer.writeVarLong(accepted.durableIndex());
    writer.writeBoolean(accepted.voter());
    writeMark(accepted.mark());
    accepted.bootIds().forEach(writer::writeFixedLong);
  }

  private void writeSnapshotOffer(Message.SnapshotOffer offer) {
    Long digest = offer.lastEntryDigest();
    writer.writeByte(MessageTags.SNAPSHOT_OFFER);
    writer.writeVarLong(offer.term());
    writeSnapshot(offer.snapshot());
    writer.writeBoolean(digest != null);
    if (digest != null) {
      writer.writeFixedLong(digest);
    }
  }

  private void writeContinuityCheck(Message.ContinuityCheck check) {
    PeerEvidence evidence = check.evidence();
    writer.writeByte(MessageTags.CONTINUITY_CHECK);
    writer.writeVarLong(check.number());
    writer.writeBoolean(check.reply());
    writer.writeFixedLong(evidence.bootId());
    writeMark(evidence.mark());
    writer.writeVarLong(evidence.answeredSentNanos().size());
    evidence.answeredSentNanos().forEach(writer::writeFixedLong);
    writer.writeVarLong(evidence.entries().size());
    for (PeerEvidence.EntryDigest entry : evidence.entries()) {
      writePosition(entry.position());
      writer.writeFixedLong(entry.digest());
    }
  }

  private void writeLogTailChunk(Message.LogTailChunk chunk) {
    writer.writeByte(MessageTags.LOG_TAIL_CHUNK);
    writer.writeVarLong(chunk.term());
    writePosition(chunk.previous());
    EntryCodec.writeEntries(chunk.previous(), chunk.entries(), writer);
    writePosition(chunk.lastPosition());
    writer.writeBoolean(chunk.endsResponse());
  }

  private void writeGrants(long term, long[] indexes) {
    writer.writeVarLong(term);
    LeaseCodec.writeGrantIndexes(indexes, writer);
  }

  private void writeReadProbe(Message.ReadProbe probe) {
    writer.writeByte(MessageTags.READ_PROBE);
    writer.writeVarLong(probe.gateway());
    writer.writeFixedLong(probe.gatewayBootId());
    writer.writeVarLong(probe.round());
    writer.writeBoolean(probe.forLeader());
    writer.writeVarLong(probe.hopCount());
  }

  private void writeProbeReply(Message.ProbeReply reply) {
    writer.writeByte(MessageTags.PROBE_REPLY);
    writer.writeFixedLong(reply.gatewayBootId());
    writer.writeVarLong(reply.round());
    writer.writeVarLong(reply.term());
    writer.writeSigned(reply.leaderCommitIndex());
    writePosition(reply.lastPosition());
    writer.writeVarLong(reply.readQuorum());
    writer.writeBoolean(reply.termLease());
  }

  private void writePosition(LogPosition position) {
    writer.writeVarLong(position.term());
    writer.writeVarLong(position.index());
  }

  private void writeDiskReport(DiskReport report) {
    writeMark(report.knownMark());
    writer.writeBoolean(report.markOfSameStart());
    writer.writeFixedLong(report.latestSentNanos());
    writer.writeBoolean(report.refused());
    writePosition(report.lastPosition());
    writePosition(report.durablePosition());
    writer.writeBoolean(report.reliable());
    writePosition(report.nextTermStart());
    writePosition(report.termEnd());
  }

  private void writeMark(DiskMark mark) {
    writePosition(mark.rejoin());
    writer.writeVarLong(mark.term());
    writer.writeVarLong(mark.index());
    writer.writeVarLong(mark.counter());
  }

  private void writeSnapshot(SnapshotDescriptor snapshot) {
    writePosition(snapshot.position());
    writer.writeVarLong(snapshot.sizeBytes());
  }
}
