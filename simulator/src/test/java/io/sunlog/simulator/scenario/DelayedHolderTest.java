package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isFrom;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;

import io.sunlog.core.model.message.Message;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The leader has an uncommitted entry, and the delay of all links to Tokyo grows to 6 s. */
class DelayedHolderTest extends Scenario {
  @Test
  @ExpectedToFail(value = "HANG-87", withExceptions = AssertionError.class)
  void restartedVoterDoesNotWaitForAnUncommittedEntryOfADelayedFollower() {
    appendUncommittedEntry(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).restartProcess();

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void writesResumeWithoutARestart() {
    appendUncommittedEntry(TOKYO_1, TOKYO_2);

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  @Test
  void writesResumeIfOnlyTheLeaderHasTheEntry() {
    appendUncommittedEntry(TOKYO_1);
    getReplica(SEOUL).restartProcess();

    increaseDelays();

    assertWritesResume(getReplicasExcept(TOKYO_1, TOKYO_2));
  }

  private void appendUncommittedEntry(int... holders) {
    startCluster();
    network.dropMessages(
        isFrom(TOKYO_1)
            .or(isFrom(TOKYO_2))
            .and(hasType(Message.Append.class))
            .and(carriesEntry(_ -> true))
            .and(isTo(holders).negate()));
    submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(50));
  }

  private void increaseDelays() {
    for (int delayMillis = 100; delayMillis <= 6000; delayMillis += 100) {
      for (int delayed : new int[] {TOKYO_1, TOKYO_2}) {
        for (int peer : getReplicasExcept(delayed)) {
          network.delayOneWay(delayed, peer, ofMillis(delayMillis));
          network.delayOneWay(peer, delayed, ofMillis(delayMillis));
        }
      }
      cluster.runFor(ofMillis(100));
    }
  }
}
