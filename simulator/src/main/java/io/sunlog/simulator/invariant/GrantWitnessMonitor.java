package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Checks the witnesses of grants: every election quorum includes one, none confirms a grant that it
 * has helped to end, and a regional read without a lease follows the confirmations of all.
 */
public final class GrantWitnessMonitor {
  /** {@code confirmationNumbers} has each replica's last confirmation, or 0. */
  private record WitnessedGrant(Payload.GrantScopes entry, long[] confirmationNumbers) {}

  private record Confirmation(int sender, long bootId, long number) {}

  private final Membership membership;
  private final Coverage coverage;
  private final Map<LogPosition, WitnessedGrant> grantsByPosition = new HashMap<>();
  private final Map<Long, List<WitnessedGrant>> grantsByScope = new HashMap<>();

  /** Sets of replicas. A leader may ask for a release before it sends or writes the entry. */
  private final Map<LogPosition, Integer> releasersByPosition = new HashMap<>();

  /** A leader may also confirm a grant by then. These are checked once the entry is known. */
  private final Map<LogPosition, List<Confirmation>> earlyConfirmations = new HashMap<>();

  private long confirmationCount;

  GrantWitnessMonitor(Membership membership, Coverage coverage) {
    this.membership = membership;
    this.coverage = coverage;
  }

  void observeGrant(LogPosition position, Payload.GrantScopes entry) {
    int witnessCount = ReplicaSets.countMembers(getWitnesses(entry));
    if (witnessCount + membership.getElectionQuorum() <= membership.getReplicaCount()) {
      throw new InvariantViolation(
          Kind.INVALID_WITNESS,
          "an election can omit all %d witnesses of grant %s".formatted(witnessCount, position));
    }
    WitnessedGrant grant = new WitnessedGrant(entry, new long[membership.getReplicaCount()]);
    grantsByPosition.put(position, grant);
    for (Confirmation early :
        Objects.requireNonNullElse(earlyConfirmations.remove(position), List.<Confirmation>of())) {
      recordConfirmation(grant, position, early);
    }
    for (long scope : entry.scopes()) {
      grantsByScope.computeIfAbsent(scope, _ -> new ArrayList<>()).add(grant);
    }
  }

  void observeRelease(int sender, LogPosition position) {
    releasersByPosition.merge(position, ReplicaSets.of(sender), (first, second) -> first | second);
  }

  /** Returns the set of the witnesses that have released the grant at {@code position}. */
  int getReleasers(LogPosition position) {
    WitnessedGrant grant = grantsByPosition.get(position);
    return grant == null
        ? ReplicaSets.EMPTY
        : releasersByPosition.getOrDefault(position, ReplicaSets.EMPTY)
            & getWitnesses(grant.entry());
  }

  /**
   * Checks a confirmation by a start of {@code sender} that has shown {@code senderTerm} to a peer.
   * A machine that was {@code reverted} has forgotten its releases and terms.
   */
  void observeConfirmation(
      int sender, long bootId, long senderTerm, boolean reverted, LogPosition position) {
    if (!reverted && ReplicaSets.contains(getReleasers(position), sender)) {
      throw createViolation(sender, position, "which it has released");
    }
    if (!reverted && senderTerm > position.term()) {
      throw createViolation(sender, position, "in term " + senderTerm);
    }
    Confirmation confirmation = new Confirmation(sender, bootId, ++confirmationCount);
    WitnessedGrant grant = grantsByPosition.get(position);
    if (grant == null) {
      earlyConfirmations.computeIfAbsent(position, _ -> new ArrayList<>()).add(confirmation);
    } else {
      recordConfirmation(grant, position, confirmation);
    }
  }

  private void recordConfirmation(
      WitnessedGrant grant, LogPosition position, Confirmation confirmation) {
    int sender = confirmation.sender();
    if (!grant
        .entry()
        .witnesses()
        .contains(new Payload.GrantScopes.Witness(sender, confirmation.bootId()))) {
      throw createViolation(sender, position, "which does not name this start");
    }
    grant.confirmationNumbers()[sender] = confirmation.number();
  }

  /**
   * Returns the check for the outcome of a read of {@code scope} that is submitted at this instant.
   * {@code leaseCheck} gets every outcome that witnesses do not explain.
   */
  public Consumer<Outcome> createReadCheck(long scope, Consumer<Outcome> leaseCheck) {
    long earlierCount = confirmationCount;
    return outcome -> {
      if (outcome instanceof Outcome.Answered answer
          && answer.strategy() == ReadStrategy.REGIONAL) {
        List<WitnessedGrant> grants = grantsByScope.getOrDefault(scope, List.of());
        if (grants.reversed().stream().anyMatch(grant -> isConfirmedAfter(grant, earlierCount))) {
          coverage.countState(RareState.WITNESSED_READ);
          return;
        }
        if (grants.stream().noneMatch(grant -> grant.entry().leased())) {
          throw new InvariantViolation(
              Kind.INVALID_WITNESS,
              "a regional read of scope %d lacks a witness's confirmation".formatted(scope));
        }
        coverage.countState(RareState.LEASED_REGIONAL_READ);
      }
      leaseCheck.accept(outcome);
    };
  }

  static int getWitnesses(Payload.GrantScopes entry) {
    int witnesses = ReplicaSets.EMPTY;
    for (Payload.GrantScopes.Witness witness : entry.witnesses()) {
      witnesses |= ReplicaSets.of(witness.replica());
    }
    return witnesses;
  }

  /** The holder confirms without a message. */
  private static boolean isConfirmedAfter(WitnessedGrant grant, long confirmationNumber) {
    return grant.entry().witnesses().stream()
        .skip(1)
        .allMatch(witness -> grant.confirmationNumbers()[witness.replica()] > confirmationNumber);
  }

  private InvariantViolation createViolation(int sender, LogPosition position, String finding) {
    return new InvariantViolation(
        Kind.INVALID_WITNESS,
        "%s confirmed grant %s, %s".formatted(membership.getId(sender), position, finding));
  }
}
