package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.GrantWitness;
import io.sunlog.core.consensus.lease.HeldReads;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.LocalState;
import io.sunlog.core.state.context.ReplicaContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Predicate;

/**
 * Collects the peers' confirmations for the reads at a holder, and answers other holders' probes.
 * One round serves the reads of all grants and gateways that arrived since the last.
 */
final class GrantRounds {
  private static final int MAX_ROUND_COUNT = 1024;

  private static final class WaitingReads {
    final HeldReads reads;

    /** The set of peers that have yet to reply. */
    int confirmers;

    WaitingReads(HeldReads reads, int confirmers) {
      this.reads = reads;
      this.confirmers = confirmers;
    }
  }

  private record Round(long startNanos, long term, List<WaitingReads> waits) {}

  private final ReplicaContext context;
  private final LocalState local;
  private final Leases leases;
  private final GrantWitness witness;
  private final LeaseHolder holder;
  private final SequencedMap<Long, Round> rounds = new LinkedHashMap<>();
  private List<WaitingReads> newWaits = new ArrayList<>();
  private long lastRound;

  GrantRounds(
      ReplicaContext context,
      LocalState local,
      Leases leases,
      GrantWitness witness,
      LeaseHolder holder) {
    this.context = context;
    this.local = local;
    this.leases = leases;
    this.witness = witness;
    this.holder = holder;
  }

  /** Offers {@code reads} to the holder once each of the set {@code confirmers} has replied. */
  void addReads(HeldReads reads, int confirmers) {
    if (confirmers == ReplicaSets.EMPTY) {
      holder.offerReads(reads);
    } else {
      newWaits.add(new WaitingReads(reads, confirmers));
    }
  }

  void flush() {
    if (newWaits.isEmpty()) {
      return;
    }
    List<WaitingReads> waits = newWaits;
    newWaits = new ArrayList<>();
    if (rounds.size() >= MAX_ROUND_COUNT) {
      return;
    }
    long term = local.terms().getTerm();
    int recipients = ReplicaSets.EMPTY;
    GrantIndexes grants = new GrantIndexes();
    for (WaitingReads wait : waits) {
      recipients |= wait.confirmers;
      wait.reads.retainGrants(grant -> witness.findOpenGrant(grant.getPosition()) != null);
      wait.reads.forEachGrant(grants::addGrant);
    }
    rounds.put(++lastRound, new Round(context.getNowNanos(), term, waits));
    context.multicastMessage(
        recipients, new Message.GrantProbe(lastRound, term, grants.getIndexes()));
  }

  void handleProbe(int sender, long senderBootId, Message.GrantProbe probe) {
    context.sendMessage(
        sender,
        new Message.GrantConfirmation(
            senderBootId,
            probe.round(),
            filterGrants(probe, witness::confirmsGrant),
            filterGrants(probe, leases::confirmsGrant)));
  }

  void handleConfirmation(int sender, Message.GrantConfirmation confirmation) {
    Round round =
        confirmation.holderBootId() == context.getBootId()
            ? rounds.get(confirmation.round())
            : null;
    if (round == null) {
      return;
    }
    boolean completed = true;
    for (WaitingReads wait : round.waits()) {
      if (ReplicaSets.contains(wait.confirmers, sender)) {
        wait.reads.recordConfirmation(
            sender,
            round.term(),
            wait.reads.isLeased() ? confirmation.leasedGrants() : confirmation.witnessedGrants());
        wait.confirmers &= ~ReplicaSets.of(sender);
        if (wait.confirmers == ReplicaSets.EMPTY) {
          holder.offerReads(wait.reads);
        }
      }
      completed &= wait.confirmers == ReplicaSets.EMPTY;
    }
    if (completed) {
      rounds.remove(confirmation.round());
    }
  }

  void advanceTime() {
    while (!rounds.isEmpty()
        && context.getNowNanos() - rounds.firstEntry().getValue().startNanos()
            >= Timeouts.CONTACT_TIMEOUT_NANOS) {
      rounds.pollFirstEntry();
    }
  }

  private static long[] filterGrants(Message.GrantProbe probe, Predicate<LogPosition> condition) {
    long[] indexes = new long[probe.grants().length];
    int count = 0;
    for (long index : probe.grants()) {
      if (condition.test(new LogPosition(probe.term(), index))) {
        indexes[count++] = index;
      }
    }
    return count == indexes.length ? indexes : Arrays.copyOf(indexes, count);
  }
}
