package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Request.ChangePolicy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Pins whose settings round london-1 misses. */
class UnreadSettingsTest extends Scenario {
  private static final Setting QUORUM = Setting.PINNED_REPLICATION_QUORUM;

  @Test
  void pinHoldsOnRunningValueAlthoughTheFileWasReverted() {
    startCluster();
    network.isolateReplicas(LONDON_1);
    restartWithTemporaryEdit();

    pinQuorum();
    healLinks();

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  void laterRunningValueReplacesPinAlthoughTheFileWasReverted() {
    startCluster();
    network.isolateReplicas(LONDON_1);
    pinQuorum();

    restartWithTemporaryEdit();
    healLinks();

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(4);
  }

  @Test
  void editThatRunningReplicasReadAfterPinWinsAlthoughAStoppedReplicasFileIsOlder() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, 4);
    cluster.runFor(ofSeconds(1));
    pinQuorum();

    for (int replica : getReplicasExcept(LONDON_1)) {
      editFile(replica, 4);
      getReplica(replica).reloadSettings();
    }
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(4));
    getReplica(SEOUL).restartProcess();
    cluster.runFor(ofSeconds(4));

    assertThat(getPinnedQuorum(SEOUL)).isEqualTo(4);
    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"true, 7", "false, 4"})
  void stoppedReplicasEditIsDatedOverALongRoundTrip(boolean editsFirst, int expectedQuorum) {
    startCluster();
    getReplica(LONDON_1).killProcess();
    if (!editsFirst) {
      pinQuorum();
    }
    editFile(LONDON_1, 4);
    cluster.runFor(ofSeconds(1));
    if (editsFirst) {
      pinQuorum();
    }

    startWithDelays(800, 800);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(expectedQuorum);
  }

  @ParameterizedTest
  @CsvSource({"760, 760", "800, 800", "900, 900", "1400, 200"})
  void pinHoldsOnSlightlyEarlierEditAfterALongRoundTrip(int outboundMillis, int inboundMillis) {
    pinShortlyAfterEditOfStoppedReplica();

    startWithDelays(outboundMillis, inboundMillis);
    healLinks();

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  @ExpectedToFail(value = "WRONG-72", withExceptions = AssertionError.class)
  void pinHoldsOnSlightlyEarlierEditDuringALongRoundTrip() {
    pinShortlyAfterEditOfStoppedReplica();

    startWithDelays(800, 800);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @ParameterizedTest
  @CsvSource({"800, 800", "0, 1600"})
  void slightlyLaterEditReplacesPinAfterALongRoundTrip(int outboundMillis, int inboundMillis) {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(4));
    pinQuorum();
    cluster.runFor(ofMillis(100));
    editFile(LONDON_1, 4);

    startWithDelays(outboundMillis, inboundMillis);
    healLinks();

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(4);
  }

  @Test
  @ExpectedToFail(value = "WRONG-73", withExceptions = AssertionError.class)
  void pinHoldsOnTheRunningValueAlthoughTheFilesDateIsAmbiguous() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, 4);
    for (int peer : getReplicasExcept(LONDON_1)) {
      network.cutLink(LONDON_1, peer);
    }
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(8));
    pinQuorum();
    editFile(LONDON_1, 7);

    network.healAllLinks();
    for (int peer : getReplicasExcept(LONDON_1)) {
      network.delayOneWay(LONDON_1, peer, ofMillis(800));
      network.delayOneWay(peer, LONDON_1, ofMillis(800));
    }
    cluster.runFor(ofSeconds(20));

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  private void pinShortlyAfterEditOfStoppedReplica() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    cluster.runFor(ofSeconds(4));
    editFile(LONDON_1, 4);
    cluster.runFor(ofMillis(200));
    pinQuorum();
  }

  private void startWithDelays(int outboundMillis, int inboundMillis) {
    for (int peer : getReplicasExcept(LONDON_1)) {
      network.delayOneWay(LONDON_1, peer, ofMillis(outboundMillis));
      network.delayOneWay(peer, LONDON_1, ofMillis(inboundMillis));
    }
    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(20));
  }

  private void restartWithTemporaryEdit() {
    editFile(LONDON_1, 4);
    getReplica(LONDON_1).restartProcess();
    cluster.runFor(ofSeconds(1));
    editFile(LONDON_1, TuningPolicy.UNPINNED);
    cluster.runFor(ofSeconds(1));
  }

  private void pinQuorum() {
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
  }

  private void healLinks() {
    network.healAllLinks();
    cluster.awaitReady();
    cluster.runFor(ofSeconds(4));
  }

  private void editFile(int replica, int quorum) {
    getReplica(replica)
        .setConfiguredPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(QUORUM, quorum));
  }

  private int getPinnedQuorum(int replica) {
    return cluster.getStatus(replica).policy().pinnedReplicationQuorum();
  }
}
