package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.CommandCursor;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.simulator.invariant.InvariantViolation.Kind;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Checks each new entry against the grants of its term, and each revocation against the renewals
 * and releases that were sent. It shares no code with the core's grant table.
 */
public final class GrantMonitor {
  private static final class GrantState {
    final long index;
    final Payload.GrantScopes entry;
    long lastIntentNumber;
    boolean active;

    /** Whether it was revoked after the end of its lease, without its holder's release. */
    boolean expired;

    /** The index of the revocation, if there is one. */
    long revocationIndex = Long.MAX_VALUE;

    GrantState(long index, Payload.GrantScopes entry) {
      this.index = index;
      this.entry = entry;
    }

    boolean isOpen() {
      return revocationIndex == Long.MAX_VALUE;
    }

    boolean hasHolderOf(GrantState other) {
      return entry.witnesses().getFirst().equals(other.entry.witnesses().getFirst())
          && entry.holderStreamsId() == other.entry.holderStreamsId();
    }

    boolean isHeldBy(int replica, long bootId) {
      return entry.witnesses().getFirst().equals(new Payload.GrantScopes.Witness(replica, bootId));
    }
  }

  /** A term's entries form one sequence, so one state describes them. */
  private static final class TermState {
    final Map<Long, GrantState> grantsByIndex = new HashMap<>();
    final Map<Long, GrantState> openGrantsByScope = new HashMap<>();
    int leader;
  }

  /** The first proposal of an intent. */
  private record Registration(int sender, long bootId, byte[] command) {}

  private final Coverage coverage;
  private final GrantWitnessMonitor witnesses;
  private final LongSupplier trueClock;
  private final Function<byte[], List<Long>> commandScopes;
  private final Map<Long, TermState> terms = new HashMap<>();
  private final Map<IntentId, Registration> registrations = new HashMap<>();
  private final Map<Integer, Long> bootIds = new HashMap<>();

  /** By position, as a leader may renew a grant before it sends or writes the entry. */
  private final Map<LogPosition, Long> renewalEndNanos = new HashMap<>();

  private long newestTerm;

  GrantMonitor(
      Coverage coverage,
      GrantWitnessMonitor witnesses,
      LongSupplier trueClock,
      Function<byte[], List<Long>> commandScopes) {
    this.coverage = coverage;
    this.witnesses = witnesses;
    this.trueClock = trueClock;
    this.commandScopes = commandScopes;
  }

  public GrantWitnessMonitor getWitnesses() {
    return witnesses;
  }

  void observeStart(int replica, long bootId) {
    if (getOpenGrants(newestTerm)
        .anyMatch(
            grant ->
                grant.entry.getHolder() != replica
                    && ReplicaSets.contains(
                        GrantWitnessMonitor.getWitnesses(grant.entry), replica))) {
      coverage.countState(RareState.WITNESS_RESTARTED);
    }
    countIfHolder(replica, RareState.HOLDER_RESTARTED);
    bootIds.put(replica, bootId);
  }

  /** Counts {@code state} if the latest start of {@code replica} holds an open grant. */
  public void countIfHolder(int replica, RareState state) {
    if (getOpenGrants(newestTerm).anyMatch(grant -> isHeldByLatestStart(grant, replica))) {
      coverage.countState(state);
    }
  }

  void observeInstalledSnapshot(int replica, LogPosition position) {
    for (GrantState grant : getGrants(position.term())) {
      if (grant.index <= position.index() && position.index() < grant.revocationIndex) {
        coverage.countState(
            isHeldByLatestStart(grant, replica)
                ? RareState.OWN_GRANT_IN_INSTALLED_SNAPSHOT
                : RareState.GRANT_IN_INSTALLED_SNAPSHOT);
      }
    }
  }

  void observeProposal(int sender, long bootId, Proposal proposal) {
    IntentId intent = proposal.intent();
    if (intent == null || intent.number() == IntentId.UNREGISTERED) {
      return;
    }
    Registration first = registrations.get(intent);
    long firstNumber = intent.number() - proposal.batch().getCommandCount() + 1;
    for (CommandCursor cursor = proposal.batch().openCursor(); cursor.moveToNext(); ) {
      registrations.putIfAbsent(
          new IntentId(intent.grant(), firstNumber + cursor.getOrdinal()),
          new Registration(sender, bootId, cursor.copyCommand()));
    }
    if (first != null && first.sender() == sender && proposal.hopCount() == 1) {
      coverage.countState(RareState.INTENT_RESENT);
    }
  }

  /** A renewal lasts for {@code durationNanos} on the fastest clock. */
  void observeRenewals(long term, long durationNanos, long[] indexes) {
    for (long index : indexes) {
      GrantState grant = getTerm(term).grantsByIndex.get(index);
      if (grant != null && !(grant.isOpen() && grant.entry.leased())) {
        throw new InvariantViolation(
            Kind.EARLY_REVOCATION,
            "grant " + index + " was renewed, but is revoked or has no lease");
      }
      renewalEndNanos.put(
          new LogPosition(term, index),
          trueClock.getAsLong() + (long) (durationNanos / MachineClock.MAX_RATE));
    }
  }

  /** Returns whether the grant at {@code index} was revoked without its holder's release. */
  boolean hasExpired(long term, long index) {
    GrantState grant = getTerm(term).grantsByIndex.get(index);
    return grant != null && grant.expired;
  }

  /** Checks an entry that its leader has just appended. */
  void observeNewEntry(LogEntry entry) {
    if (entry.getTerm() > newestTerm) {
      countIfAnyGrantIsOpen(newestTerm, RareState.GRANT_ENDED_BY_ELECTION);
      newestTerm = entry.getTerm();
    }
    TermState term = getTerm(entry.getTerm());
    switch (entry.decodePayload()) {
      case Payload.Command command -> checkCommand(term, entry, command);
      case Payload.GrantScopes grant -> {
        witnesses.observeGrant(entry.getPosition(), grant);
        openGrant(term, new GrantState(entry.getIndex(), grant));
      }
      case Payload.ActivateGrant(long index) -> activateGrant(term, entry, index);
      case Payload.RevokeGrant(long index) -> revokeGrant(term, entry, index);
      case Payload.RejoinAll all -> term.leader = all.leader();
      case Payload.NoOp(int leader) -> {
        term.leader = leader;
        countIfAnyGrantIsOpen(entry.getTerm(), RareState.GRANT_KEPT_OVER_HANDOFF);
      }
      default -> {}
    }
  }

  private void checkCommand(TermState term, LogEntry entry, Payload.Command command) {
    List<Long> scopes =
        term.openGrantsByScope.isEmpty() ? List.of() : commandScopes.apply(command.command());
    List<GrantState> touched =
        scopes.stream().map(term.openGrantsByScope::get).filter(Objects::nonNull).toList();
    IntentId intent = entry.getIntent();
    if (intent == null && touched.stream().noneMatch(each -> each.active)) {
      if (!touched.isEmpty()) {
        coverage.countState(RareState.COMMAND_UNDER_INACTIVE_GRANT);
      }
      return;
    }
    GrantState grant = intent == null ? null : term.grantsByIndex.get(intent.grant().index());
    if (grant == null
        || intent == null
        || !grant.isOpen()
        // The transactions of one batch share an intent, under a grant that one of them touches.
        || (!touched.contains(grant) && !isTransaction(command))
        || touched.stream().anyMatch(each -> each.active && !each.hasHolderOf(grant))
        || !isRegistered(term, grant, intent, command)) {
      throw new InvariantViolation(
          Kind.INVALID_INTENT,
          "entry %s has the intent %s, which is not registered under its scopes' grants %s"
              .formatted(entry, intent, touched.stream().map(each -> each.index).toList()));
    }
    if (intent.number() <= grant.lastIntentNumber) {
      throw new InvariantViolation(
          Kind.INVALID_INTENT,
          "entry %s has intent number %d, after number %d"
              .formatted(entry, intent.number(), grant.lastIntentNumber));
    }
    coverage.countState(RareState.INTENT_APPENDED);
    if (intent.number() > grant.lastIntentNumber + 1) {
      coverage.countState(RareState.INTENT_SKIPPED);
    }
    if (command instanceof Payload.ScheduledCommand && term.leader != grant.entry.getHolder()) {
      coverage.countState(RareState.EXPIRY_THROUGH_HOLDER);
    }
    grant.lastIntentNumber = intent.number();
    grant.active = true;
  }

  private static boolean isTransaction(Payload.Command command) {
    return CommandCodec.decodeCommand(command.command()) instanceof Command.Transaction;
  }

  /** A holder that leads registers its intents without a message. */
  private boolean isRegistered(
      TermState term, GrantState grant, IntentId intent, Payload.Command command) {
    Registration registration = registrations.get(intent);
    return registration == null
        ? isHeldByLatestStart(grant, term.leader)
        : grant.isHeldBy(registration.sender(), registration.bootId())
            && Arrays.equals(registration.command(), command.command());
  }

  private void openGrant(TermState term, GrantState grant) {
    term.grantsByIndex.put(grant.index, grant);
    for (long scope : grant.entry.scopes()) {
      GrantState replaced = term.openGrantsByScope.put(scope, grant);
      if (replaced != null) {
        throw new InvariantViolation(
            Kind.GRANT_REPLACED,
            "grant %d takes scope %d from the open grant %d"
                .formatted(grant.index, scope, replaced.index));
      }
    }
    coverage.countState(RareState.GRANT_APPENDED);
  }

  private static void activateGrant(TermState term, LogEntry entry, long index) {
    GrantState grant = term.grantsByIndex.get(index);
    if (grant == null || !grant.isOpen() || grant.active) {
      throw new InvariantViolation(
          Kind.INVALID_INTENT,
          "entry %s activates %d, which is not an open, inactive grant".formatted(entry, index));
    }
    grant.active = true;
  }

  private void revokeGrant(TermState term, LogEntry entry, long index) {
    GrantState grant = term.grantsByIndex.get(index);
    if (grant == null || !grant.isOpen()) {
      throw new InvariantViolation(
          Kind.EARLY_REVOCATION, "entry %s revokes %d, which is not open".formatted(entry, index));
    }
    LogPosition position = new LogPosition(entry.getTerm(), index);
    // A witness that leads releases a grant without a message.
    witnesses.observeRelease(term.leader, position);
    int releasers = witnesses.getReleasers(position);
    if (releasers == ReplicaSets.EMPTY) {
      throw new InvariantViolation(
          Kind.EARLY_REVOCATION,
          "entry %s revokes grant %d, which no witness has released".formatted(entry, index));
    }
    boolean releasedByHolder = ReplicaSets.contains(releasers, grant.entry.getHolder());
    grant.expired = grant.entry.leased() && !releasedByHolder;
    long remainingNanos = renewalEndNanos.getOrDefault(position, 0L) - trueClock.getAsLong();
    if (!releasedByHolder && remainingNanos > 0) {
      throw new InvariantViolation(
          Kind.EARLY_REVOCATION,
          "entry %s revokes grant %d without its holder, and its renewal lasts for %d ns"
              .formatted(entry, index, remainingNanos));
    }
    coverage.countState(grant.expired ? RareState.GRANT_EXPIRED : RareState.GRANT_RELEASED);
    if (!releasedByHolder && !grant.expired) {
      coverage.countState(RareState.GRANT_RELEASED_WITHOUT_HOLDER);
    }
    grant.revocationIndex = entry.getIndex();
    Arrays.stream(grant.entry.scopes()).forEach(term.openGrantsByScope::remove);
  }

  private boolean isHeldByLatestStart(GrantState grant, int replica) {
    return grant.isHeldBy(replica, bootIds.getOrDefault(replica, 0L));
  }

  private void countIfAnyGrantIsOpen(long term, RareState state) {
    if (!getTerm(term).openGrantsByScope.isEmpty()) {
      coverage.countState(state);
    }
  }

  private Stream<GrantState> getOpenGrants(long term) {
    return getGrants(term).stream().filter(GrantState::isOpen);
  }

  private Collection<GrantState> getGrants(long term) {
    return getTerm(term).grantsByIndex.values();
  }

  private TermState getTerm(long term) {
    return terms.computeIfAbsent(term, _ -> new TermState());
  }
}
