package io.sunlog.core.model.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class QuorumArithmeticTest {
  private static Membership createMembership(int replicaCount) {
    return new Membership(
        IntStream.range(0, replicaCount)
            .mapToObj(index -> new Membership.Member("r-" + index, "r"))
            .toList());
  }

  @Test
  void nineReplicasCommitOnThreeToSevenAndElectWithSeven() {
    Membership membership = createMembership(9);

    assertThat(membership.getInitialConfiguration()).isEqualTo(new QuorumConfiguration(3, 7));
    assertThat(membership.getMaxReplicationQuorum()).isEqualTo(7);
    assertThat(membership.getElectionQuorum()).isEqualTo(7);
    assertThat(membership.getTermConfirmationQuorum()).isEqualTo(3);
  }

  @Test
  void electionQuorumsIntersectEveryOtherQuorumAtEverySize() {
    for (int count = 1; count <= Membership.MAX_REPLICA_COUNT; count++) {
      Membership membership = createMembership(count);
      int electionQuorum = membership.getElectionQuorum();

      assertThat(2 * electionQuorum).isGreaterThan(count);
      assertThat(electionQuorum + membership.getMinReplicationQuorum()).isGreaterThan(count);
      assertThat(electionQuorum + membership.getTermConfirmationQuorum()).isGreaterThan(count);
    }
  }

  @Test
  void everyChangeTakesTwoIntersectingStepsAndCanBeRedirectedHalfway() {
    Membership membership = createMembership(9);
    List<QuorumConfiguration> stable =
        IntStream.rangeClosed(3, 7).mapToObj(membership::getStableConfiguration).toList();
    for (QuorumConfiguration start : stable) {
      for (QuorumConfiguration abandoned : stable) {
        QuorumConfiguration halfway = start.getNextStep(abandoned, 9);
        assertThat(start.crossIntersects(halfway, 9)).isTrue();
        assertThat(halfway.getNextStep(abandoned, 9)).isEqualTo(abandoned);
        for (QuorumConfiguration target : stable) {
          QuorumConfiguration next = halfway.getNextStep(target, 9);
          assertThat(halfway.crossIntersects(next, 9)).isTrue();
          assertThat(next.getNextStep(target, 9)).isEqualTo(target);
        }
      }
    }
  }

  @Test
  void aOneStepChangeDoesNotIntersect() {
    assertThat(new QuorumConfiguration(3, 7).crossIntersects(new QuorumConfiguration(4, 6), 9))
        .isFalse();
  }
}
