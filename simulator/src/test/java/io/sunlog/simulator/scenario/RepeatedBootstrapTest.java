package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.LEADER_STEPPED_DOWN;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.core.model.message.Message;
import org.junit.jupiter.api.Test;

/** The first leader reaches too few replicas, so all elect another in a new epoch. */
class RepeatedBootstrapTest extends Scenario {
  /** A voter of the first epoch follows the winner's append before its heartbeat arrives. */
  @Test
  void learnerIsNotFencedByAPeerThatHasYetToEnterItsEpoch() {
    startProcesses();
    network.dropMessages(hasType(Message.Append.class).and(isTo(SEOUL, VIRGINIA_1, VIRGINIA_2)));
    cluster.awaitEvent(LEADER_STEPPED_DOWN);
    long firstTerm = cluster.getStatus(TOKYO_1).term();
    int follower = awaitElection() == TOKYO_1 ? TOKYO_2 : TOKYO_1;

    network.dropMessages(
        isTo(follower)
            .and(hasType(Message.Heartbeat.class, beat -> beat.epoch().term() > firstTerm)));

    assertThatCode(() -> cluster.runFor(ofMillis(400))).doesNotThrowAnyException();
    network.releaseAllRules();
    cluster.awaitReady();
    createEvent();
    healAndCheckHistory();
  }
}
