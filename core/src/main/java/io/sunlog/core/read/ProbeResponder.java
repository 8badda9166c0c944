package io.sunlog.core.read;

import io.sunlog.core.consensus.leader.LeaderRole;
import io.sunlog.core.consensus.leader.ProposalQueue;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.consensus.replication.Replicator;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.recovery.Recovery;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.state.durable.LogView;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Answers read probes, this replica's own included. */
final class ProbeResponder {
  private final ReplicaContext context;
  private final LocalState local;
  private final Recovery recovery;
  private final LeaderRole leaderRole;
  private final Leases leases;
  private final Consumer<Message.ProbeReply> localGateway;

  /** For each gateway, its last probe to a leader that had not yet committed its first entry. */
  private final Map<Integer, Message.ReadProbe> deferredProbes = new TreeMap<>();

  ProbeResponder(
      ReplicaContext context,
      LocalState local,
      Recovery recovery,
      LeaderRole leaderRole,
      Leases leases,
      Consumer<Message.ProbeReply> localGateway) {
    this.context = context;
    this.local = local;
    this.recovery = recovery;
    this.leaderRole = leaderRole;
    this.leases = leases;
    this.localGateway = localGateway;
  }

  void handleProbe(Message.ReadProbe probe) {
    int leader = local.terms().getLeader();
    if (leaderRole.isLeading()) {
      if (!leaderRole.isEstablished()) {
        deferredProbes.merge(probe.gateway(), probe, ProbeResponder::chooseLaterProbe);
      }
    } else if (probe.forLeader()
        && leader != Membership.NO_REPLICA
        && probe.hopCount() < ProposalQueue.MAX_HOP_COUNT) {
      context.sendMessage(
          leader,
          new Message.ReadProbe(
              probe.gateway(), probe.gatewayBootId(), probe.round(), true, probe.hopCount() + 1));
    }
    sendReply(probe);
  }

  void answerDeferredProbes() {
    if (!deferredProbes.isEmpty() && leaderRole.isEstablished()) {
      deferredProbes.values().forEach(this::sendReply);
      deferredProbes.clear();
    }
  }

  private static Message.ReadProbe chooseLaterProbe(
      Message.ReadProbe held, Message.ReadProbe arrived) {
    return held.gatewayBootId() == arrived.gatewayBootId() && held.round() > arrived.round()
        ? held
        : arrived;
  }

  private void sendReply(Message.ReadProbe probe) {
    if (!recovery.isVoter()) {
      return;
    }
    LogView log = local.log();
    // The winner of a recovery commits entries that no read quorum need have.
    if (log.getLastPosition().term() < local.metadata().getUnanimousVoteTerm()) {
      return;
    }
    // A rollback can have lost the entries up to the required position. The configuration there is
    // unknown, so the largest read quorum applies.
    LogPosition required = local.metadata().getRequiredPosition();
    boolean behind = required.isAfter(log.getLastPosition());
    Replicator replicator = leaderRole.getReplicator();
    Message.ProbeReply reply =
        new Message.ProbeReply(
            probe.gatewayBootId(),
            probe.round(),
            local.terms().getTerm(),
            replicator != null && leaderRole.isEstablished()
                ? replicator.getReadIndex()
                : Message.ProbeReply.NOT_LEADER,
            behind ? required : log.getLastPosition(),
            behind ? context.getMembership().getElectionQuorum() : log.getQuorums().readQuorum(),
            leases.holdsTermLease());
    if (probe.gateway() == context.getSelf()) {
      localGateway.accept(reply);
    } else {
      context.sendMessage(probe.gateway(), reply);
      if (replicator != null) {
        replicator.recordReadReply(probe.gateway());
      }
    }
  }
}
