package io.sunlog.simulator.invariant;

import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.context.ProtocolEvent;

/** Passes what one start of a replica does with leases to the monitors that span replicas. */
final class LeaseMessageMonitor {
  private final TermLeaseMonitor termLeases;
  private final GrantMonitor grants;
  private final Coverage coverage;
  private final int self;
  private final long bootId;

  /** The term of the last grant probe, which is answered in the same step. */
  private long probedTerm;

  LeaseMessageMonitor(LogMonitor logs, int self, long bootId) {
    termLeases = logs.getTermLeases();
    grants = logs.getGrants();
    coverage = logs.getCoverage();
    this.self = self;
    this.bootId = bootId;
    grants.observeStart(self, bootId);
  }

  void observeReceivedMessage(Message message) {
    if (message instanceof Message.GrantProbe probe) {
      probedTerm = probe.term();
    }
  }

  void observeSentMessage(int recipients, Message message) {
    switch (message) {
      case Message.Heartbeat heartbeat when heartbeat.load().waitingRegionalReadCount() > 0 ->
          coverage.countState(RareState.CONFLICTING_REGIONAL_READ);
      case Message.HeartbeatReply reply -> {
        termLeases.observePromise(
            self, Integer.numberOfTrailingZeros(recipients), reply.term(), reply.voteLeaseNanos());
        grants.observeRenewals(reply.term(), reply.leaseNanos(), reply.renewedGrants());
      }
      case Message.VoteReply reply when !reply.preVote() ->
          termLeases.observeVote(self, reply.term());
      case Message.ProbeReply reply when reply.termLease() ->
          termLeases.observeClaim(self, reply.term());
      case Message.GrantConfirmation confirmation -> observeConfirmation(confirmation);
      case Message.Propose propose ->
          propose.proposals().forEach(proposal -> grants.observeProposal(self, bootId, proposal));
      case Message.ProxyResults _ -> coverage.countState(RareState.REQUEST_PROXIED);
      case Message.Release release ->
          grants.observeReleases(self, bootId, release.term(), release.grants());
      case Message.RegionalReply _ -> coverage.countState(RareState.REGIONAL_READ_THROUGH_NEIGHBOR);
      case Message.ProxyReply _ -> coverage.countState(RareState.REQUEST_PROXIED);
      default -> {}
    }
  }

  void observeEvent(ProtocolEvent event, String detail) {
    if (event == ProtocolEvent.ELECTION_STARTED) {
      termLeases.observeVote(self, Long.parseLong(detail.substring("term ".length())));
    }
  }

  private void observeConfirmation(Message.GrantConfirmation confirmation) {
    for (long index : confirmation.grants()) {
      termLeases.observeClaim(self, probedTerm);
      if (grants.hasExpired(probedTerm, index)) {
        termLeases.reportExpiredClaim(self, "grant " + index + " after its revocation");
      }
    }
  }
}
