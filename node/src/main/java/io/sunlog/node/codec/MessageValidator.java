package io.sunlog.node.codec;

import static io.sunlog.node.codec.WireReader.checkRange;

import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.FeedPageCodec;
import io.sunlog.core.model.log.Grant;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.ScopeDemand;
import java.util.List;

/** Checks what an annotation cannot state: relations between fields, and the content of entries. */
record MessageValidator(int replicaCount) {
  /** Throws {@link MalformedMessageException} if {@code message} is invalid. */
  void checkMessage(Message message) {
    switch (message) {
      case Message.Append append -> checkEntries(append.entries(), append.term());
      case Message.RelayedAppend relayed -> checkMessage(relayed.append());
      case Message.Propose propose ->
          propose.proposals().forEach(proposal -> checkBatch(proposal.batch()));
      case Message.ProbeReply reply ->
          checkRange("readQuorum", reply.readQuorum(), 1, replicaCount);
      case Message.LogChunk chunk -> checkEntries(chunk.entries(), chunk.term());
      case Message.LogTailChunk chunk -> {
        checkEntries(chunk.entries(), chunk.term());
        if (!chunk.entries().isEmpty()) {
          LogEntry first = chunk.entries().getFirst();
          checkEqual("previous.index", chunk.previous().index(), first.getFirstIndex() - 1);
          checkRange("previous.term", chunk.previous().term(), 0, first.getTerm());
        }
      }
      case Message.Heartbeat heartbeat ->
          checkEqual(
              "strategyReadCounts.size",
              heartbeat.telemetry().strategyReadCounts().length,
              ReadStrategy.values().length);
      case Message.DemandReport(ScopeDemand demand) -> {
        checkEqual("readCounts.size", demand.readCounts().length, demand.scopes().length);
        checkEqual("writeCounts.size", demand.writeCounts().length, demand.scopes().length);
      }
      case Message.RegionalReply reply ->
          checkEqual("answers.size", reply.answers().size(), reply.offsets().length);
      case Message.ProxyCommands proxied -> {
        checkBatch(proxied.commands());
        if (proxied.commands().isScheduled() || proxied.commands().isPartial()) {
          throw new MalformedMessageException(
              "commands must be a gateway's whole batch, not " + proxied.commands());
        }
      }
      case Message.ProxyRequest(_, Request.ExecuteChange(Payload.OperatorChange change)) ->
          checkPayload(change);
      case Message.Chunk(TransferObject.FeedPage _, long offset, _, byte[] data) when offset == 0 ->
          checkRange("data.length", data.length, FeedPageCodec.TERM_BYTES, Integer.MAX_VALUE);
      default -> {}
    }
  }

  private void checkEntries(List<LogEntry> entries, long maxTerm) {
    for (LogEntry entry : entries) {
      checkRange("entry term", entry.getTerm(), 0, maxTerm);
      if (!entry.hasCommands()) {
        checkPayload(entry.decodePayload());
      }
    }
  }

  private void checkBatch(CommandBatch batch) {
    checkRange("batch.gateway", batch.getOrigin().gateway(), -1, replicaCount - 1L);
    checkRange("batch.scopeCount", batch.getScopeCount(), 1, CommandBatch.MAX_SCOPE_COUNT);
  }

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
        checkRange("witnesses.size", grant.witnesses().size(), 1, replicaCount);
        grant.witnesses().forEach(start -> checkRange("witness", start.replica(), 0, lastReplica));
        checkRange("scopes.length", grant.scopes().length, 1, Grant.MAX_SCOPE_COUNT);
      }
      case Payload.OperatorAction action -> checkRange("replica", action.replica(), 0, lastReplica);
      case Payload.OperatorChange change ->
          checkRange("change.replica", getReplica(change.command()), 0, lastReplica);
      case Payload.Command _,
          Payload.InitialSettings _,
          Payload.PolicyChange _,
          Payload.Recovery _,
          Payload.Retention _,
          Payload.Padding _,
          Payload.StateCheck _,
          Payload.WindowSize _,
          Payload.ActivateGrant _,
          Payload.ClusterVersion _,
          Payload.RevokeGrant _ -> {}
    }
  }

  private static int getReplica(OperatorCommand command) {
    return switch (command) {
      case OperatorCommand.SetPolicy _ -> 0;
      case OperatorCommand.MoveLeader move -> move.target();
      case OperatorCommand.AnnounceSale sale -> sale.replica();
      case OperatorCommand.CancelAnnouncements cancellation -> cancellation.replica();
    };
  }

  private static void checkEqual(String field, long value, long expected) {
    checkRange(field, value, expected, expected);
  }
}
