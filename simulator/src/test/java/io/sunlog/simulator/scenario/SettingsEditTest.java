package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.CONFIGURED_SETTINGS_IGNORED;
import static io.sunlog.core.state.context.ProtocolEvent.HANDOFF_STARTED;
import static io.sunlog.core.state.context.ProtocolEvent.QUORUM_CHANGE_APPENDED;
import static io.sunlog.core.state.context.ProtocolEvent.SNAPSHOT_INSTALLED;
import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static io.sunlog.simulator.scenario.Messages.hasType;
import static io.sunlog.simulator.scenario.Messages.isTo;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.controller.AdaptiveController;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message.AppendAccepted;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Envelope;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The configuration files seed the cluster-wide settings, which then live only in the log. */
class SettingsEditTest extends Scenario {
  private static final Setting QUORUM = Setting.PINNED_REPLICATION_QUORUM;

  @Test
  void filesSeedTheLogOnce() {
    editFiles(QUORUM, 4);
    startCluster();
    assertThat(getEvents(CONFIGURED_SETTINGS_IGNORED)).isEmpty();

    editFiles(QUORUM, 5);
    restartReplicas(getAllReplicas());

    assertPinnedQuorumOfAll(4);
    assertThat(getReporters(CONFIGURED_SETTINGS_IGNORED)).hasSize(REPLICA_COUNT);
    assertThat(getEvents(CONFIGURED_SETTINGS_IGNORED))
        .allMatch(event -> event.detail().contains("for replication_quorum;"));
    assertThat(cluster.getAppliedEntries())
        .filteredOn(record -> record.entry().decodePayload() instanceof Payload.InitialSettings)
        .hasSize(1);
  }

  @Test
  void replicasWithDifferentFilesHaveTheFirstLeadersSettings() {
    startProcesses();
    for (int replica : getAllReplicas()) {
      editFile(replica, QUORUM, 3 + replica % 5);
    }
    restartReplicas(getAllReplicas());

    assertPinnedQuorumOfAll(3 + cluster.findLeader() % 5);
  }

  /** Under dated files, the edit's order, the wall clock and the round trip decided this. */
  @ParameterizedTest
  @CsvSource({
    "true, false, 0, 0",
    "false, true, 0, 0",
    "true, true, 0, 0",
    "false, true, 60, 0",
    "true, false, -60, 0",
    "true, false, 0, 400",
    "false, true, 0, 700"
  })
  void pinHoldsOnAnyEditOfAStoppedReplicasFile(
      boolean editsBefore, boolean editsAfter, int clockStepMinutes, int delayMillis) {
    builder.synchronizeWallClocks();
    startCluster();
    getReplica(LONDON_1).killProcess();
    if (editsBefore) {
      editFile(LONDON_1, QUORUM, 4);
    }
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 5)));
    if (editsAfter) {
      editFile(LONDON_1, QUORUM, 6);
    }
    getReplica(LONDON_1).stepClocks(ofMinutes(clockStepMinutes), Duration.ZERO);
    for (int peer : getReplicasExcept(LONDON_1)) {
      network.delayOneWay(LONDON_1, peer, ofMillis(delayMillis));
      network.delayOneWay(peer, LONDON_1, ofMillis(delayMillis));
    }

    getReplica(LONDON_1).startProcess();
    cluster.runFor(ofSeconds(15));

    assertPinnedQuorumOfAll(5);
    healAndCheckHistory();
  }

  @Test
  void pinHoldsOnEditedFilesAfterSnapshotsAndRestartOfAll() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 5)));
    editFiles(QUORUM, 4);
    getReplica(LONDON_1).wipeDisk();
    startRecordLoad(TOKYO_1, ofMillis(20), 4096);
    cluster.runFor(ofSeconds(3));
    stopLoad();
    healCluster();
    restartReplicas(getAllReplicas());

    assertThat(getReporters(SNAPSHOT_INSTALLED)).contains(LONDON_1);
    assertPinnedQuorumOfAll(5);
  }

  @Test
  void restartedLeaderDoesNotActOnItsFileWhileItReplaysTheLog() {
    startCluster();
    editFiles(Setting.MIN_REPLICATION_QUORUM, 6);

    restartReplicas(getAllReplicas());

    assertThat(getEvents(QUORUM_CHANGE_APPENDED)).isEmpty();
    assertWritesResume(SEOUL);
  }

  /** The second leader has the initial settings in its log, and applies them after its election. */
  @Test
  void newLeaderDoesNotActOnItsFileBeforeItHasAppliedTheInitialSettings() {
    startProcesses();
    int firstLeader = awaitElection();
    List<Envelope> appends =
        recordMessages(
            carriesEntry(entry -> entry.decodePayload() instanceof Payload.InitialSettings));
    long versionIndex = cluster.getStatus(firstLeader).lastIndex();
    network.dropMessages(
        isTo(firstLeader)
            .and(hasType(AppendAccepted.class, reply -> reply.matchedIndex() > versionIndex)));
    cluster.runFor(ofSeconds(1));
    assertThat(appends).isNotEmpty();
    assertThat(cluster.getStatus(firstLeader).commitIndex()).isEqualTo(versionIndex);
    getReplica(firstLeader).killProcess();

    editFiles(Setting.MIN_REPLICATION_QUORUM, 6);
    restartReplicas(getReplicasExcept(firstLeader));

    TuningPolicy policy = cluster.getStatus(cluster.findLeader()).policy();
    assertThat(policy.getValue(Setting.MIN_REPLICATION_QUORUM)).isLessThan(6);
    assertThat(getEvents(QUORUM_CHANGE_APPENDED)).isEmpty();
  }

  @Test
  void rollingEditOfLeaderMovesNoLeader() {
    builder.setControllerFactory(AdaptiveController::new);
    editFiles(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));
    startCluster();
    editFiles(Setting.PINNED_LEADERS, ReplicaSets.of(FRANKFURT_1));

    restartReplicas(FRANKFURT_1, LONDON_1);
    cluster.runFor(ofSeconds(20));

    assertThat(getEvents(HANDOFF_STARTED)).isEmpty();
  }

  @Test
  void minimumQuorumChangesWithoutRestart() {
    startCluster();
    startLoad(SEOUL);

    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(Setting.MIN_REPLICATION_QUORUM, 4)));
    awaitQuorums(4, 6);
    assertRefused(
        cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 3)),
        "replication_quorum cannot be 3 while min_replication_quorum is 4");
    awaitOk(cluster.submitRequest(SEOUL, new ChangePolicy(QUORUM, 5)));
    assertRefused(
        cluster.submitRequest(SEOUL, new ChangePolicy(Setting.MIN_REPLICATION_QUORUM, 6)),
        "min_replication_quorum cannot be 6 while replication_quorum is pinned to 5");

    assertLoadSucceeded(ofSeconds(1));
    healAndCheckHistory();
  }

  @Test
  void leaseSettingsStayInEachFile() {
    startCluster();
    assertRefused(
        cluster.submitRequest(SEOUL, new ChangePolicy(Setting.LEASES_ENABLED, 0)),
        "leases is set in each replica's configuration");

    getReplica(LONDON_1).setConfiguredPolicy(TuningPolicy.AUTOMATIC);
    restartReplicas(LONDON_1);

    assertThat(cluster.getStatus(LONDON_1).policy().leasesEnabled()).isFalse();
    assertThat(cluster.getStatus(LONDON_2).policy().leasesEnabled()).isTrue();
    assertThat(getEvents(CONFIGURED_SETTINGS_IGNORED)).isEmpty();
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

  private void assertPinnedQuorumOfAll(int expectedQuorum) {
    for (int replica : getAllReplicas()) {
      assertThat(cluster.getStatus(replica).policy().pinnedReplicationQuorum())
          .as("replica %d", replica)
          .isEqualTo(expectedQuorum);
    }
  }

  /** Each replica reads its file at its next start. */
  private void editFiles(Setting setting, int value) {
    builder.setPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value));
  }

  private void editFile(int replica, Setting setting, int value) {
    getReplica(replica)
        .setConfiguredPolicy(TuningPolicy.AUTOMATIC_WITH_LEASES.withValue(setting, value));
  }

  private void restartReplicas(int... replicas) {
    applyToReplicas(SimulatedReplica::restartProcess, replicas);
    cluster.awaitReady();
    cluster.runFor(ofSeconds(2));
  }
}
