package io.sunlog.simulator.invariant;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.support.ReplicaSets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RollbackAuditTest {
  private static final int HOLDER = 1;
  private static final int VOTER = 2;
  private static final long VOTE_NANOS = 8_000_000_000L;

  @ParameterizedTest(name = "last reply {0} ms ago, entry in the first: {1}, committed: {2}")
  @CsvSource({
    "100, true, false, false",
    "100, false, false, false",
    "3000, true, false, true",
    "3000, true, true, false"
  })
  void excusesLostEntryOnlyIfItsHolderNoLongerReplies(
      int silenceMillis, boolean inFirstReply, boolean reportedAsCommitted, boolean excused) {
    String evidence = findEvidence(silenceMillis, inFirstReply, reportedAsCommitted, 0, 0);

    assertThat(evidence != null).as("evidence: %s", evidence).isEqualTo(excused);
  }

  @ParameterizedTest(name = "commits {0} ms apart, round trip {1} ms")
  @CsvSource({"1000, 250, true", "1200, 250, false", "1200, 450, true", "3000, 450, false"})
  void excusesOnlyTheLastSecondOfCommits(int spanMillis, int roundTripMillis, boolean excused) {
    String evidence = findEvidence(3000, true, false, spanMillis, roundTripMillis);

    assertThat(evidence != null).as("evidence: %s", evidence).isEqualTo(excused);
  }

  /** The voter has lost two entries, whose commits were {@code spanMillis} apart. */
  private static @Nullable String findEvidence(
      int silenceMillis,
      boolean inFirstReply,
      boolean reportedAsCommitted,
      int spanMillis,
      int roundTripMillis) {
    AtomicLong nowNanos = new AtomicLong();
    Membership membership =
        new Membership(
            IntStream.range(0, 9)
                .mapToObj(index -> new Membership.Member("replica-" + index, "tokyo"))
                .toList());
    LogMonitor logs = new LogMonitor(membership, new Coverage(), nowNanos::get, List.of());
    EntryNode origin = logs.getNode(LogPosition.ORIGIN);
    EntryNode first =
        logs.observeEntries(origin, List.of(LogEntry.create(1, 1, 0, new Payload.NoOp(0))));
    EntryNode lost =
        logs.observeEntries(first, List.of(LogEntry.create(2, 1, 0, new Payload.NoOp(0))));
    EntryNode later =
        logs.observeEntries(origin, List.of(LogEntry.create(1, 2, 0, new Payload.NoOp(3))));
    RollbackAudit audit = logs.getRollbacks();
    audit.recordRoundTrips(new int[] {1000 * roundTripMillis});
    for (EntryNode entry : List.of(first, lost)) {
      entry.durableReplicas = ReplicaSets.ofAll(3);
      logs.observeCommit(entry, entry.getIndex(), entry.quorums);
      nowNanos.addAndGet(ofMillis(spanMillis).toNanos());
    }
    audit.recordLoss(
        VOTER,
        new DiskLoss(DiskMonitor.Alteration.BLOCK_LEVEL_ROLLBACK, false, 0, lost, origin, 1, 1));
    Participation.Contact contact =
        new Participation.Contact(
            inFirstReply ? lost.position : origin.position,
            1,
            lost.position,
            reportedAsCommitted ? lost.position : origin.position,
            VOTE_NANOS - ofMillis(silenceMillis).toNanos());
    audit.recordParticipation(
        new Participation(
            VOTER, Participation.Kind.VOTE, 2, 0, VOTE_NANOS, origin, Map.of(HOLDER, contact)));

    return audit.findEvidence(
        InvariantViolation.createDivergence(
            InvariantViolation.Kind.LOST_COMMITTED_ENTRY,
            new Divergence.ForkedLog(lost, later),
            "index 1"));
  }
}
