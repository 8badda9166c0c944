package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.disk.MemoryFileSystem;
import org.junit.jupiter.api.Test;

/** A leader in a minority stalls for longer than a rolled-back follower waits for it. */
class StalledLeaderRollbackTest extends Scenario {
  private static final int OTHER_SEAT = 1;

  @Test
  void leaderDoesNotCommitWithAnAcknowledgementThatWasLostDuringItsStall() {
    useShortLinks();
    startCluster();
    MemoryFileSystem backup = getReplica(SEOUL).copyDisk();
    network.isolateReplicas(TOKYO_1, TOKYO_2, SEOUL);
    // The acknowledgement of seoul-1 arrives during the stall.
    network.delayOneWay(SEOUL, TOKYO_1, ofMillis(40));
    Call sale = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofMillis(30));
    getReplica(TOKYO_1).pauseProcess();
    cluster.runFor(ofMillis(50));
    getReplica(SEOUL).rollBackDisk(backup);
    network.healAllLinks();
    network.isolateReplicas(TOKYO_1, TOKYO_2);
    getReplica(SEOUL).startProcess();
    cluster.runFor(ofSeconds(4));
    Call successorSale = submitOrder(LONDON_1, OTHER_SEAT);
    cluster.runFor(ofMillis(800));
    assertThat(successorSale.isOk()).isTrue();

    getReplica(TOKYO_1).resumeProcess();
    Call read = submitReadWithoutToken(TOKYO_1);

    assertThatCode(() -> cluster.runFor(ofSeconds(6))).doesNotThrowAnyException();
    assertThat(sale.isOk()).isFalse();
    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }
}
