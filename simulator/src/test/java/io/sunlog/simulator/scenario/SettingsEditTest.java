package io.sunlog.simulator.scenario;

import static io.sunlog.core.context.ProtocolEvent.HANDOFF_COMPLETED;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.message.Message;
import io.sunlog.core.request.Request.AnnounceSale;
import io.sunlog.core.request.Request.ChangePolicy;
import io.sunlog.core.request.Request.MoveLeader;
import io.sunlog.core.request.Request.ReportSettings;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedNetwork.Rule;
import io.sunlog.simulator.cluster.SimulatedReplica;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Edits of the configuration files, pins and manual moves. */
class SettingsEditTest extends Scenario {
  private static final Setting QUORUM = Setting.PINNED_REPLICATION_QUORUM;

  @Test
  void rollingEditOfLeaderDoesNotMakeLeadershipAlternate() {
    builder.setControllerFactory(AdaptiveController::new);
    editFiles(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    startCluster();

    editFiles(Setting.PINNED_LEADERS, ReplicaSets.of(FRANKFURT_1));
    restartReplicas(TOKYO_1);
    cluster.runFor(ofSeconds(20));
    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeLessThanOrEqualTo(1);

    restartReplicas(getReplicasExcept(TOKYO_1));
    pollUntil("frankfurt-1 to lead", () -> cluster.findLeader() == FRANKFURT_1);
  }

  @Test
  void pinThatAnEditReplacedDoesNotReturn() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    editFiles(QUORUM, 4);
    restartReplicas(getAllReplicas());
    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(4);

    editFiles(QUORUM, TuningPolicy.UNPINNED);
    restartReplicas(getAllReplicas());

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum())
        .isEqualTo(TuningPolicy.UNPINNED);
    healAndCheckHistory();
  }

  @Test
  void pinDuringRollingEditHoldsUntilALaterEdit() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    editFiles(QUORUM, 4);
    restartReplicas(SEOUL, LONDON_1);

    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
    restartReplicas(getAllReplicas());
    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(7);
    editFiles(QUORUM, TuningPolicy.UNPINNED);
    restartReplicas(getAllReplicas());
    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum())
        .isEqualTo(TuningPolicy.UNPINNED);
  }

  @Test
  void pinBeforeFirstRestartOfRolloutHolds() {
    startCluster();
    editAndReloadFiles(QUORUM, 4);

    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    cluster.runFor(ofSeconds(2));
    restartReplicas(SEOUL, TOKYO_1);
    restartReplicas(getAllReplicas());

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditThatOnlyItsGatewayHasJustRead() {
    startCluster();
    editFiles(QUORUM, 4);

    cluster.submitRequest(
        LONDON_1, ReportSettings.create(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(QUORUM, 4)));
    awaitOk(cluster.submitRequest(LONDON_1, new ChangePolicy(QUORUM, 7)));
    restartReplicas(getAllReplicas());

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditOfItsGatewaysFileAlthoughItsOtherReportsAreLost() {
    startCluster();
    network.dropMessages(Messages.hasType(Message.HostReport.class).and(Messages.isFrom(LONDON_1)));
    editFile(LONDON_1, QUORUM, 4);
    network.dropMessages(Messages.hasType(Message.SettingsReply.class));

    cluster.submitRequest(
        LONDON_1, ReportSettings.create(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(QUORUM, 4)));
    awaitOk(cluster.submitRequest(LONDON_1, new ChangePolicy(QUORUM, 7)));
    editFiles(QUORUM, 4);
    restartReplicas(getAllReplicas());

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void pinBetweenEditAndReloadHolds() {
    startCluster();
    editFiles(QUORUM, 4);

    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    editAndReloadFiles(QUORUM, 4);
    restartReplicas(getAllReplicas());

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditOfOneDistantFile() {
    startCluster();
    editFile(LONDON_1, QUORUM, 4);

    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    restartReplicas(LONDON_1);

    assertThat(cluster.getStatus(LONDON_1).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditOfSlowReplicaThatStopsAtTheAcknowledgement() {
    startCluster();
    network.delayOneWay(LONDON_1, TOKYO_1, ofMillis(400));
    cluster.runFor(ofSeconds(2));
    editFile(LONDON_1, QUORUM, 4);

    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, QUORUM, 4);
    network.healAllLinks();
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditedReplicaThatStartsLastInRestartOfAll() {
    startCluster();
    editFile(LONDON_1, QUORUM, 4);
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));

    applyToReplicas(SimulatedReplica::killProcess, getAllReplicas());
    restartReplicas(getReplicasExcept(LONDON_1));
    restartReplicas(LONDON_1);

    assertThat(cluster.getStatus(LONDON_1).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void replacedPinDoesNotReturnWhileOneReplicaIsStopped() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    getReplica(LONDON_1).killProcess();
    editFiles(QUORUM, 4);
    restartReplicas(getReplicasExcept(LONDON_1));

    editFiles(QUORUM, TuningPolicy.UNPINNED);
    restartReplicas(getReplicasExcept(LONDON_1));

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum())
        .isEqualTo(TuningPolicy.UNPINNED);
  }

  @Test
  void pinHoldsOnEditOfStoppedReplicasFile() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, QUORUM, 4);

    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    restartReplicas(LONDON_1);

    assertThat(cluster.getStatus(LONDON_1).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void editOfStoppedReplicasFileRightAfterPinReplacesIt() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));

    editFile(LONDON_1, QUORUM, 4);
    cluster.runFor(ofSeconds(30));
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(4);
  }

  @Test
  @ExpectedToFail(value = "WRONG-29", withExceptions = AssertionError.class)
  void editOfStoppedReplicasFileAfterPinReplacesItAlthoughItsWallClockIsSetForward() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    cluster.runFor(ofSeconds(5));

    editFile(LONDON_1, QUORUM, 4);
    getReplica(LONDON_1).stepConfigurationClock(ofSeconds(10));
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(4);
  }

  @Test
  void pinHoldsOnEditOfStoppedReplicasFileAfterSnapshotsAndRestartOfAll() {
    builder.setLimits(SmallLimits.LIMITS).synchronizeWallClocks();
    startCluster();
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, QUORUM, 4);
    cluster.runFor(ofSeconds(1));
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();

    restartReplicas(getAllReplicas());

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  void pinHoldsOnEditOfIsolatedReplicasFileThatIsWrittenAgain() {
    startCluster();
    network.isolateReplicas(LONDON_1);
    editFile(LONDON_1, QUORUM, 4);
    getReplica(LONDON_1).reloadSettings();
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    editFile(LONDON_1, QUORUM, 4);

    network.healAllLinks();
    cluster.runFor(ofSeconds(4));
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  /**
   * The replicas' inputs equal those of {@link #editOfStoppedReplicasFileRightAfterPinReplacesIt}.
   */
  @Test
  @ExpectedToFail(value = "WRONG-29", withExceptions = AssertionError.class)
  void pinHoldsOnEditOfStoppedReplicasFileThatIsWrittenAgain() {
    startCluster();
    getReplica(LONDON_1).killProcess();
    editFile(LONDON_1, QUORUM, 4);
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));

    editFile(LONDON_1, QUORUM, 4);
    cluster.runFor(ofSeconds(30));
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  void restartedLeaderKeepsPinOnEditWhoseProxiedReportIsDelayed() {
    startCluster();
    editFile(LONDON_1, QUORUM, 4);
    awaitOk(cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 7)));
    Rule reports =
        network.holdMessages(
            Messages.hasType(Message.ProxyRequest.class).and(Messages.isFrom(LONDON_1)));

    restartReplicas(TOKYO_2);
    moveLeader(TOKYO_2);
    cluster.runFor(ofSeconds(1));
    reports.releaseMessages();
    restartReplicas(LONDON_1);

    assertThat(getPinnedQuorum(LONDON_1)).isEqualTo(7);
  }

  @Test
  void settingsRoundDoesNotDelayUnrelatedChange() {
    startCluster();
    network.dropMessages(Messages.hasType(Message.SettingsReply.class));
    Call pin = cluster.submitRequest(TOKYO_1, new ChangePolicy(QUORUM, 4));
    cluster.runFor(ofMillis(100));

    Call announcement = cluster.submitRequest(TOKYO_1, new AnnounceSale(SEOUL, 600_000));
    cluster.runFor(ofMillis(500));

    assertThat(announcement.isDone()).isTrue();
    awaitOk(announcement);
    awaitOk(pin);
  }

  @Test
  void moveDoesNotOvertakeUnpinThatWaitsForSettingsRound() {
    startCluster();
    awaitOk(
        cluster.submitRequest(
            TOKYO_1, new ChangePolicy(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1))));
    network.dropMessages(Messages.hasType(Message.SettingsReply.class));
    Call unpin =
        cluster.submitRequest(
            TOKYO_1, new ChangePolicy(Setting.PINNED_LEADERS, TuningPolicy.UNPINNED));
    cluster.runFor(ofMillis(300));

    awaitOk(cluster.submitRequest(TOKYO_1, new MoveLeader(TOKYO_2)));
    awaitOk(unpin);
  }

  @Test
  void reloadedEditReplacesEarlierPinOnlyAtRestart() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));

    editAndReloadFiles(QUORUM, 4);

    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(7);
    restartReplicas(getAllReplicas());
    assertThat(cluster.getStatus(SEOUL).policy().pinnedReplicationQuorum()).isEqualTo(4);
  }

  @Test
  void editThatExcludesPinnedLeaderDoesNotMakeLeadershipAlternate() {
    builder.setControllerFactory(AdaptiveController::new);
    startCluster();
    awaitOk(
        cluster.submitRequest(
            SEOUL, new ChangePolicy(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1))));

    editFiles(Setting.EXCLUDED_LEADERS, ReplicaSets.of(TOKYO_1));
    restartReplicas(TOKYO_1);
    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(HANDOFF_COMPLETED)).hasSizeLessThanOrEqualTo(1);
    assertThat(cluster.findLeader()).isNotEqualTo(TOKYO_1);
  }

  @Test
  void oneLeaderWithAnotherFileDoesNotEndPin() {
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 7)));
    editFiles(QUORUM, 4);
    restartReplicas(TOKYO_2);

    moveLeader(TOKYO_2);
    moveLeader(TOKYO_1);

    assertThat(cluster.getStatus(TOKYO_1).policy().pinnedReplicationQuorum()).isEqualTo(7);
  }

  @Test
  void moveToPresentLeaderKeepsItThere() {
    builder.setControllerFactory(AdaptiveController::new);
    startProcesses();
    int leader = cluster.awaitReady();
    createEvent();

    moveLeader(leader);
    startLoad(leader <= SEOUL ? FRANKFURT_1 : TOKYO_1);
    cluster.runFor(ofSeconds(55));

    assertThat(cluster.findLeader()).isEqualTo(leader);
    pollUntil("the leader to follow the demand", () -> cluster.findLeader() != leader);
  }

  private int getPinnedQuorum(int replica) {
    return cluster.getStatus(replica).policy().pinnedReplicationQuorum();
  }

  /** Takes effect on each replica at its next start. */
  private void editFiles(Setting setting, int value) {
    builder.setPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value));
  }

  private void editFile(int replica, Setting setting, int value) {
    getReplica(replica)
        .setConfiguredPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value));
  }

  private void editAndReloadFiles(Setting setting, int value) {
    editFiles(setting, value);
    TuningPolicy policy = TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value);
    for (int replica : getAllReplicas()) {
      awaitOk(cluster.submitRequest(replica, ReportSettings.create(policy)));
    }
    cluster.runFor(ofSeconds(1));
  }

  private void restartReplicas(int... replicas) {
    applyToReplicas(SimulatedReplica::restartProcess, replicas);
    cluster.awaitReady();
    cluster.runFor(ofSeconds(2));
  }
}
