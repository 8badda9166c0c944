package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.state.context.ProtocolEvent;

/**
 * Passes what one start of a replica does with leases and grants to the monitors that span
 * replicas.
 */
final class LeaseMessageMonitor {
  private final TermLeaseMonitor termLeases;
  private final GrantMonitor grants;
  private final Coverage coverage;
  private final int self;
  private final long bootId;

  /** The term of the last grant probe, which is answered in the same step. */
  private long probedTerm;

  /** The highest term that this start has reported or voted in. */
  private long shownTerm;

  private boolean reverted;

  LeaseMessageMonitor(LogMonitor logs, int self, long bootId) {
    termLeases = logs.getTermLeases();
    grants = logs.getGrants();
    coverage = logs.getCoverage();
    this.self = self;
    this.bootId = bootId;
    grants.observeStart(self, bootId);
  }

  void observeRevert() {
    reverted = true;
  }

  void observeReceivedMessage(Message message) {
    if (message instanceof Message.GrantProbe probe) {
      probedTerm = probe.term();
    }
  }

  void observeSentMessage(int recipients, Message message) {
    switch (message) {
      case Message.Heartbeat heartbeat -> {
        shownTerm = Math.max(shownTerm, heartbeat.term());
        if (heartbeat.telemetry().load().waitingRegionalReadCount() > 0) {
          coverage.countState(RareState.CONFLICTING_REGIONAL_READ);
        }
      }
      case Message.HeartbeatReply reply -> {
        termLeases.observePromise(
            self, Integer.numberOfTrailingZeros(recipients), reply.term(), reply.voteLeaseNanos());
        grants.observeRenewals(reply.term(), reply.leaseNanos(), reply.renewedGrants());
      }
      case Message.VoteReply reply when !reply.preVote() -> {
        shownTerm = Math.max(shownTerm, reply.term());
        termLeases.observeVote(self, reply.term());
      }
      case Message.FastVote vote -> shownTerm = Math.max(shownTerm, vote.ballot().term());
      case Message.ProbeReply reply when reply.termLease() ->
          termLeases.observeClaim(self, reply.term());
      case Message.GrantConfirmation confirmation -> observeConfirmation(confirmation);
      case Message.Propose propose ->
          propose.proposals().forEach(proposal -> grants.observeProposal(self, bootId, proposal));
      case Message.ProxyResults _ -> coverage.countState(RareState.REQUEST_PROXIED);
      case Message.Release release -> {
        for (long index : release.grants()) {
          grants.getWitnesses().observeRelease(self, new LogPosition(release.term(), index));
        }
      }
      case Message.RegionalRead read when !read.leased() -> {
        for (long index : read.grants()) {
          observeWitness(new LogPosition(read.term(), index));
        }
      }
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

  private void observeWitness(LogPosition grant) {
    grants.getWitnesses().observeConfirmation(self, bootId, shownTerm, reverted, grant);
  }

  private void observeConfirmation(Message.GrantConfirmation confirmation) {
    for (long index : confirmation.witnessedGrants()) {
      observeWitness(new LogPosition(probedTerm, index));
    }
    for (long index : confirmation.leasedGrants()) {
      termLeases.observeClaim(self, probedTerm);
      if (grants.hasExpired(probedTerm, index)) {
        termLeases.reportExpiredClaim(self, "grant " + index + " after its revocation");
      }
    }
  }
}
