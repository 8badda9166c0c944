package io.sunlog.core.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.message.Message;
import org.junit.jupiter.api.Test;

class ReadRoundTest {
  private static final long NOT_LEADER = Message.ProbeReply.NOT_LEADER;

  private final ReadRound round = new ReadRound(new RoundReads(), false, 9, 0, 0);

  private void addReply(
      int sender, long term, long leaderReadIndex, long lastIndex, int readQuorum) {
    round.addReply(
        sender,
        new Message.ProbeReply(
            1, 1, term, leaderReadIndex, new LogPosition(1, lastIndex), readQuorum, false));
  }

  @Test
  void theLeaderRuleCountsEachReplicaOnceAndOnlyInTheLeadersTerm() {
    addReply(0, 1, 10, 10, 7);
    addReply(1, 1, NOT_LEADER, 10, 7);
    addReply(1, 1, NOT_LEADER, 10, 7);
    addReply(2, 2, NOT_LEADER, 10, 7);
    assertThat(round.getConfirmedLeaderReply(3)).isNull();

    addReply(3, 1, NOT_LEADER, 10, 7);
    assertThat(round.getConfirmedLeaderReply(3).leaderReadIndex()).isEqualTo(10);
  }

  @Test
  void theQuorumRuleTakesItsSizeFromTheMostUpToDateReply() {
    addReply(0, 1, NOT_LEADER, 10, 3);
    addReply(1, 1, NOT_LEADER, 11, 7);
    for (int sender = 2; sender < 6; sender++) {
      addReply(sender, 1, NOT_LEADER, 10, 3);
      assertThat(round.getQuorumPosition()).isNull();
    }

    addReply(6, 1, NOT_LEADER, 10, 3);
    assertThat(round.getQuorumPosition()).isEqualTo(new LogPosition(1, 11));
  }
}
