package io.sunlog.simulator.invariant;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.simulator.invariant.Participation.Contact;
import io.sunlog.simulator.invariant.Participation.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Traces a violation to the one case outside the fault model: every holder of a write or a vote was
 * unreachable or had lost it, and one of them, after a block-level rollback without evidence, was
 * in the very quorum that missed it. A missed write must be within the documented second.
 */
public final class RollbackAudit {
  /** The protocol's wait for the holders, in true time, less a margin for the clocks' errors. */
  static final long MIN_HOLDER_WAIT_NANOS = 3500 * Timeouts.MILLISECOND;

  /** The documented span of the commits that the case can lose, by the committer's clock. */
  private static final long MAX_LOSS_SPAN_NANOS = 1000 * Timeouts.MILLISECOND;

  /** A round trip's excess over this extends the span. */
  private static final long INCLUDED_ROUND_TRIP_NANOS = 250 * Timeouts.MILLISECOND;

  private final LogMonitor logs;
  private final LongSupplier trueClock;
  private final Map<Integer, List<DiskLoss>> lossesByReplica = new HashMap<>();
  private final List<Participation> participations = new ArrayList<>();
  private final Map<Long, Long> lastCommitNanosByTerm = new HashMap<>();

  /** The excess of the longest round trip in a heartbeat, by the time of its sending. */
  private final NavigableMap<Long, Long> excessNanosByTime = new TreeMap<>();

  RollbackAudit(LogMonitor logs, LongSupplier trueClock) {
    this.logs = logs;
    this.trueClock = trueClock;
  }

  /** Returns the evidence that {@code violation} follows from that case, or null if it does not. */
  public @Nullable String findEvidence(InvariantViolation violation) {
    Divergence divergence = violation.getDivergence();
    return divergence == null
        ? null
        : findFirst(
            participations.stream()
                .map(participation -> traceDivergence(divergence, participation)));
  }

  long getNowNanos() {
    return trueClock.getAsLong();
  }

  void recordLoss(int replica, DiskLoss loss) {
    lossesByReplica.computeIfAbsent(replica, _ -> new ArrayList<>()).addFirst(loss);
  }

  void recordParticipation(Participation participation) {
    participations.add(participation);
  }

  void recordCommit(long term) {
    lastCommitNanosByTerm.put(term, getNowNanos());
  }

  void recordRoundTrips(int[] roundTripMicros) {
    long excessNanos =
        1000L * Arrays.stream(roundTripMicros).max().orElse(0) - INCLUDED_ROUND_TRIP_NANOS;
    if (excessNanos > 0) {
      excessNanosByTime.merge(getNowNanos(), excessNanos, Math::max);
    }
  }

  /** Returns whether each commit of {@code log} after {@code index} is among its term's last. */
  private boolean isWithinLossSpan(EntryNode log, long index) {
    for (EntryNode entry = log; entry.getIndex() > index; entry = entry.getParent()) {
      Long lastNanos = lastCommitNanosByTerm.get(entry.commitTerm);
      if (lastNanos == null) {
        continue;
      }
      long excessNanos =
          excessNanosByTime
              .subMap(entry.commitNanos - MAX_LOSS_SPAN_NANOS, true, lastNanos, true)
              .values()
              .stream()
              .reduce(0L, Math::max);
      if ((lastNanos - entry.commitNanos) * MachineClock.MIN_RATE
          > MAX_LOSS_SPAN_NANOS + excessNanos) {
        return false;
      }
    }
    return true;
  }

  private @Nullable String traceDivergence(Divergence divergence, Participation participation) {
    return switch (divergence) {
      case Divergence.ForkedLog(EntryNode first, EntryNode second) ->
          first.position.isAfter(second.position)
              ? traceFork(second, first, participation)
              : traceFork(first, second, participation);
      case Divergence.SecondLeader(long term, int firstVoters, int secondVoters) ->
          participation.kind() == Kind.VOTE
                  && participation.subject() == term
                  && ReplicaSets.contains(firstVoters & secondVoters, participation.replica())
              ? traceLostVote(term, participation)
              : null;
      case Divergence.OutdatedRead read -> traceRead(read, participation);
    };
  }

  /** The replica either elected the later log's first leader, or let a deposed leader commit. */
  private @Nullable String traceFork(
      EntryNode earlier, EntryNode later, Participation participation) {
    long commonIndex = earlier.findCommonAncestor(later).getIndex();
    List<EntryNode> missed = listTermStarts(earlier, commonIndex);
    List<Long> laterTerms =
        listTermStarts(later, commonIndex).stream().map(node -> node.position.term()).toList();
    if (participation.kind() == Kind.VOTE && laterTerms.contains(participation.subject())) {
      if (!isWithinLossSpan(earlier, commonIndex)) {
        return null;
      }
      return findFirst(
          missed.stream()
              .filter(entry -> entry.position.term() < participation.subject())
              .map(entry -> traceLostEntry(entry, participation)));
    }
    return participation.kind() == Kind.SUPPORT_OF_TERM
            && participation.subject() == earlier.position.term()
        ? findFirst(
            laterTerms.stream()
                .filter(term -> term > participation.subject())
                .map(term -> traceLostVote(term, participation)))
        : null;
  }

  /** The replica either was in the read's quorum, or confirmed the term of a deposed leader. */
  private @Nullable String traceRead(Divergence.OutdatedRead read, Participation participation) {
    if (read.strategy() == ReadStrategy.QUORUM) {
      return participation.kind() == Kind.PROBE_REPLY
              && participation.subject() == read.gateway()
              && participation.timeNanos() >= read.submissionNanos()
              && isWithinLossSpan(read.applied(), read.answerIndex())
          ? findFirst(
              Stream.iterate(
                      read.applied(),
                      entry -> entry.getIndex() > read.answerIndex(),
                      EntryNode::getParent)
                  .map(entry -> traceLostEntry(entry, participation)))
          : null;
    }
    return participation.kind() == Kind.SUPPORT_OF_TERM
            && participation.timeNanos() >= read.submissionNanos() - Timeouts.MAX_LEASE_NANOS
        ? findFirst(
            listTermStarts(read.applied(), read.answerIndex()).stream()
                .filter(entry -> entry.position.term() > participation.subject())
                .map(entry -> traceLostVote(entry.position.term(), participation)))
        : null;
  }

  private @Nullable String traceLostEntry(EntryNode entry, Participation participation) {
    if (participation.log().contains(entry)
        || participation.contacts().values().stream()
            .anyMatch(peer -> isEntryAvailable(entry, peer, participation))) {
      return null;
    }
    return describeCase(
        "entry %d of term %d".formatted(entry.getIndex(), entry.position.term()),
        entry.durableReplicas,
        loss -> loss.includesEntry(entry),
        participation,
        holder -> {
          Contact contact = Objects.requireNonNull(participation.contacts().get(holder));
          if (!containsEntry(contact.reportedPosition(), entry)) {
            return "received it only after it had verified";
          }
          return "was unreachable from " + formatTime(contact.lastReplyNanos());
        });
  }

  /** A voter may only give up on a holder that no longer replies, and on no reported commit. */
  private boolean isEntryAvailable(EntryNode entry, Contact peer, Participation participation) {
    boolean shown = containsEntry(peer.reportedPosition(), entry);
    if (participation.kind() != Kind.VOTE) {
      return shown;
    }
    return containsEntry(peer.commitPosition(), entry)
        || (shown && participation.timeNanos() - participation.startNanos() < MIN_HOLDER_WAIT_NANOS)
        || (containsEntry(peer.lastPosition(), entry) && isConnected(peer, participation));
  }

  private @Nullable String traceLostVote(long term, Participation participation) {
    if (participation.contacts().values().stream().anyMatch(peer -> peer.reportedTerm() >= term)) {
      return null;
    }
    return describeCase(
        "the vote in term " + term,
        logs.getVoters(term),
        loss -> loss.includesTerm(term),
        participation,
        _ -> "entered that term only after it had verified");
  }

  /**
   * Returns null unless the replica of {@code participation} is among {@code holders}, and lost
   * {@code state} without evidence. {@code describeReplier} is asked about the intact holders that
   * have replied.
   */
  private @Nullable String describeCase(
      String state,
      int holders,
      Predicate<DiskLoss> includesState,
      Participation participation,
      IntFunction<String> describeReplier) {
    DiskLoss latestLoss = findLoss(participation.replica(), participation, _ -> true);
    if (!ReplicaSets.contains(holders, participation.replica())
        || findLoss(participation.replica(), participation, includesState) == null
        || latestLoss == null
        || latestLoss.evident()) {
      return null;
    }
    List<String> findings = new ArrayList<>();
    for (int holder = 0; holder < logs.getMembership().getReplicaCount(); holder++) {
      if (!ReplicaSets.contains(holders, holder)) {
        continue;
      }
      DiskLoss loss =
          holder == participation.replica()
              ? latestLoss
              : findLoss(holder, participation, includesState);
      String finding;
      if (loss != null) {
        finding =
            "restarted without it at %s after a %s"
                .formatted(formatTime(loss.startNanos()), loss.cause());
      } else if (participation.contacts().containsKey(holder)) {
        finding = describeReplier.apply(holder);
      } else {
        finding = "was unreachable, with no reply since " + formatTime(participation.startNanos());
      }
      findings.add(logs.getMembership().getId(holder) + " " + finding);
    }
    return "%s %s at %s without %s. Its holders: %s"
        .formatted(
            logs.getMembership().getId(participation.replica()),
            switch (participation.kind()) {
              case VOTE -> "voted in term " + participation.subject();
              case PROBE_REPLY ->
                  "was in a read quorum of "
                      + logs.getMembership().getId((int) participation.subject());
              case SUPPORT_OF_TERM -> "was a voter in term " + participation.subject();
            },
            formatTime(participation.timeNanos()),
            state,
            String.join("; ", findings));
  }

  /**
   * Returns the latest loss of {@code replica} before {@code participation} that meets {@code
   * condition}.
   */
  private @Nullable DiskLoss findLoss(
      int replica, Participation participation, Predicate<DiskLoss> condition) {
    return lossesByReplica.getOrDefault(replica, List.of()).stream()
        .filter(loss -> loss.startNanos() <= participation.timeNanos() && condition.test(loss))
        .findFirst()
        .orElse(null);
  }

  /** A leader can report a position before the monitors have seen its entry. */
  private boolean containsEntry(LogPosition lastPosition, EntryNode entry) {
    return logs.isKnown(lastPosition)
        ? logs.getNode(lastPosition).contains(entry)
        : lastPosition.isAfter(entry.position);
  }

  private static boolean isConnected(Contact peer, Participation participation) {
    return participation.timeNanos() - peer.lastReplyNanos() < Timeouts.CONTACT_TIMEOUT_NANOS;
  }

  /** Returns the first entry of each term among those of {@code log} after {@code index}. */
  private static List<EntryNode> listTermStarts(EntryNode log, long index) {
    List<EntryNode> starts = new ArrayList<>();
    for (EntryNode node = log; node.getIndex() > index; node = node.getParent()) {
      EntryNode parent = node.getParent();
      if (parent.getIndex() <= index || parent.position.term() != node.position.term()) {
        starts.addFirst(node);
      }
    }
    return starts;
  }

  private static @Nullable String findFirst(Stream<@Nullable String> results) {
    return results.filter(Objects::nonNull).findFirst().orElse(null);
  }

  private static String formatTime(long nanos) {
    return String.format(Locale.ROOT, "%.3f s", nanos / 1e9);
  }
}
