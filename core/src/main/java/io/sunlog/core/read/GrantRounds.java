package io.sunlog.core.read;

import io.sunlog.core.consensus.lease.GrantWitness;
import io.sunlog.core.consensus.lease.LeaseHolder;
import io.sunlog.core.consensus.lease.Leases;
import io.sunlog.core.execution.machine.SelectedQueries;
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
  private static final long[] NO_GRANTS = {};

  private static final class WaitingReads {
    final LeaseHolder.Reads reads;

    /** The set of peers that have yet to confirm the grant. */
    int confirmers;

    WaitingReads(LeaseHolder.Reads reads, int confirmers) {
      this.reads = reads;
      this.confirmers = confirmers;
    }
  }

  private record Round(long startNanos, List<WaitingReads> waits) {}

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

  /**
   * Offers {@code queries} to the holder once the set {@code confirmers} has confirmed {@code
   * grant}: under a lease if {@code leased}, and otherwise as its witnesses.
   */
  void addReads(SelectedQueries queries, LogPosition grant, int confirmers, boolean leased) {
    LeaseHolder.Reads reads = holder.admitReads(queries, grant, leased);
    if (reads == null) {
      return;
    }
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
    long term = local.terms().getTerm();
    waits.removeIf(wait -> wait.reads.grant().term() != term);
    if (rounds.size() < MAX_ROUND_COUNT) {
      int recipients = ReplicaSets.EMPTY;
      for (WaitingReads wait : waits) {
        recipients |= wait.confirmers;
      }
      rounds.put(++lastRound, new Round(context.getNowNanos(), waits));
      context.multicastMessage(
          recipients, new Message.GrantProbe(lastRound, term, listGrants(waits)));
    }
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
      long[] confirmed =
          wait.reads.leased() ? confirmation.leasedGrants() : confirmation.witnessedGrants();
      if (ReplicaSets.contains(wait.confirmers, sender)
          && Arrays.binarySearch(confirmed, wait.reads.grant().index()) >= 0) {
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

  /** Returns the ascending indexes of the few distinct grants of {@code waits}. */
  private static long[] listGrants(List<WaitingReads> waits) {
    long[] indexes = NO_GRANTS;
    for (WaitingReads wait : waits) {
      if (Arrays.binarySearch(indexes, wait.reads.grant().index()) < 0) {
        indexes = Arrays.copyOf(indexes, indexes.length + 1);
        indexes[indexes.length - 1] = wait.reads.grant().index();
        Arrays.sort(indexes);
      }
    }
    return indexes;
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
