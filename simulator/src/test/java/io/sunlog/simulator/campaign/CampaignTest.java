package io.sunlog.simulator.campaign;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.simulator.invariant.RareState;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CampaignTest {
  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());
  private static final int DEFAULT_SEED_COUNT = 2000;

  @Test
  void findsNoViolationAndReachesEveryRareState() throws Exception {
    int seedCount = Integer.getInteger("simulator.seedCount", DEFAULT_SEED_COUNT);

    Campaign.Summary summary =
        Campaign.runSeeds(
            Long.getLong("simulator.firstSeed", 1), seedCount, THREAD_COUNT, Simulation::runSeed);

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.seedCount()).isEqualTo(seedCount);
    assertThat(summary.excludedCount()).as("runs outside the fault model").isZero();
    if (seedCount >= DEFAULT_SEED_COUNT) {
      assertThat(summary.seedCounts())
          .allSatisfy((state, count) -> assertThat(count).as(state.name()).isPositive());
    }
  }

  @Test
  void findsNoViolationWithStaleReads() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            40,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(
                    seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.STALE_READS, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithOutages() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            4,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.OUTAGES, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithPresales() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            20,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(
                    seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.PRESALES, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithScheduledSales() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            20,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(
                    seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.SCHEDULED_SALES, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithStreams() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            8,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.STREAMS, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithTransactions() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            20,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(
                    seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.TRANSACTIONS, null));

    assertThat(summary.failures()).isEmpty();
  }

  @Test
  void findsNoViolationWithFrequentRollbacks() throws Exception {
    Campaign.Summary summary =
        Campaign.runSeeds(
            1,
            200,
            THREAD_COUNT,
            seed ->
                Simulation.runSeed(
                    seed, Simulation.ANY_REPLICA_COUNT, FaultProfile.ROLLBACKS, null));

    assertThat(summary.failures()).isEmpty();
    assertThat(summary.excludedCount()).isZero();
    assertThat(summary.seedCounts().get(RareState.OLD_DISK_REFUSED)).isGreaterThan(80);
  }

  @Test
  void feedKeepsWhatTheLargerRetentionsCover() {
    assertThat(LongStream.of(91_000_253, 91_000_814, 91_001_153))
        .allSatisfy(seed -> assertThat(Simulation.runSeed(seed).violation()).isNull());
  }

  @Test
  void intactReplicaDoesNotStopAsReverted() {
    assertThat(Simulation.runSeed(91_003_804).violation()).isNull();
  }

  @Test
  void writesResumeAtEveryGatewayAfterALateElection() {
    assertThat(Simulation.runSeed(40_004_988).violation()).isNull();
    assertThat(Simulation.runSeed(40_014_366).violation()).isNull();
  }

  @Test
  void writesResumeAlthoughOtherClientsOverflowTheProposalQueues() {
    assertThat(Simulation.runSeed(52_003_046).violation()).isNull();
    assertThat(Simulation.runSeed(52_015_807).violation()).isNull();
    SimulationResult rollbackResult =
        Simulation.runSeed(53_002_050, Simulation.ANY_REPLICA_COUNT, FaultProfile.ROLLBACKS, null);
    assertThat(rollbackResult.violation()).isNull();
  }

  @Test
  void rolledBackReplicaVotesOnlyAfterItsRepair() {
    assertThat(List.of(64_011_472L, 64_051_712L, 64_053_911L, 64_071_931L, 64_082_186L))
        .allSatisfy(seed -> assertThat(Simulation.runSeed(seed).violation()).isNull());
  }

  @Test
  void replaysSeedExactly() {
    for (long seed = 1; seed <= 8; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();
      SimulationResult untraced = Simulation.runSeed(seed);

      assertThat(Simulation.runSeed(seed, Simulation.ANY_REPLICA_COUNT, firstTrace::add))
          .isEqualTo(untraced);
      assertThat(Simulation.runSeed(seed, Simulation.ANY_REPLICA_COUNT, secondTrace::add))
          .isEqualTo(untraced);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
      assertThat(Simulation.runSeed(seed + 1).traceDigest()).isNotEqualTo(untraced.traceDigest());
    }
  }

  @Test
  void givesSameSummaryOnAnyThreadCount() throws Exception {
    assertThat(Campaign.runSeeds(1, 12, 4, Simulation::runSeed))
        .isEqualTo(Campaign.runSeeds(1, 12, 1, Simulation::runSeed));
  }
}
