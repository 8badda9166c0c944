package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.InventoryRelease.CURRENT;
import static io.sunlog.simulator.scenario.InventoryRelease.NEXT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.support.Versions;
import io.sunlog.core.state.context.ProtocolEvent;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest extends Scenario {
  private final InventoryRelease[] releases = new InventoryRelease[REPLICA_COUNT];

  RollingUpgradeTest() {
    Arrays.fill(releases, CURRENT);
    builder.setStateMachines(replica -> releases[replica]);
  }

  @Test
  void lastUpgradedReplicaEnablesTheNewCommand() {
    startCluster();
    startLoad(VIRGINIA_2);
    installRelease(NEXT, getReplicasExcept(VIRGINIA_2));
    assertNotEnabled("virginia-2 (not upgraded)");

    installRelease(CURRENT, SEOUL);
    moveLeader(SEOUL);
    assertNotEnabled("seoul-1 (not upgraded), virginia-2 (not upgraded)");
    installRelease(NEXT, SEOUL);
    assertLoadSucceeded(ofSeconds(2));
    assertThat(getEvents(ProtocolEvent.CLUSTER_VERSION_APPENDED)).isEmpty();

    installRelease(NEXT, VIRGINIA_2);

    awaitOk(submitNewCommand(VIRGINIA_2));
    assertThat(getEvents(ProtocolEvent.CLUSTER_VERSION_APPENDED)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void newClusterHasAllCommandsWhenAReplicaIsFirstReady() {
    Arrays.fill(releases, NEXT);
    startProcesses();

    cluster.awaitCondition("a ready follower", () -> cluster.getStatus(VIRGINIA_2).ready());

    assertThat(cluster.getStatus(VIRGINIA_2).versions().get(VIRGINIA_2).enabled())
        .isEqualTo(new Payload.ClusterVersion(Versions.PROTOCOL, NEXT.getVersion()));
    createEvent();
    awaitOk(submitNewCommand(VIRGINIA_2));
    healAndCheckHistory();
  }

  @Test
  void stoppedReplicaMayStillBeRolledBack() {
    startCluster();
    installRelease(NEXT, SEOUL);
    getReplica(SEOUL).killProcess();
    installRelease(NEXT, getReplicasExcept(SEOUL));

    assertNotEnabled("seoul-1 (not connected)");

    releases[SEOUL] = CURRENT;
    healAndCheckHistory();
    assertNotEnabled("seoul-1 (not upgraded)");
  }

  @Test
  void reportFromBeforeAStopEnablesNothing() {
    Arrays.fill(releases, NEXT);
    releases[VIRGINIA_2] = CURRENT;
    startCluster();
    getReplica(SEOUL).killProcess();
    releases[SEOUL] = CURRENT;

    installRelease(NEXT, VIRGINIA_2);

    assertNotEnabled("seoul-1 (not connected)");
    healAndCheckHistory();
  }

  @Test
  void olderReleaseNeitherStartsNorJoins() {
    Arrays.fill(releases, NEXT);
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    assertOlderReleaseStops("the log");

    startRecordLoad(TOKYO_1, ofMillis(20), 2000);
    awaitStatus("a snapshot", status -> status.snapshotIndex() > 0);
    stopLoad();
    assertOlderReleaseStops("the snapshot");

    getReplica(SEOUL).wipeDisk();
    assertOlderReleaseStops("replica tokyo-");

    cluster.awaitReady();
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    cluster.awaitReady();
    awaitOk(submitNewCommand(SEOUL));
    healAndCheckHistory();
  }

  @Test
  void replicaThatIsRolledBackTooLateStopsAtTheEntry() {
    Arrays.fill(releases, NEXT);
    releases[SEOUL] = CURRENT;
    startCluster();
    network.dropMessages(
        envelope ->
            envelope.message() instanceof Message.AppendAccepted && envelope.sender() != SEOUL);
    releases[SEOUL] = NEXT;
    getReplica(SEOUL).restartProcess();
    cluster.awaitEvent(ProtocolEvent.CLUSTER_VERSION_APPENDED);

    assertOlderReleaseStops("log entry");

    healAndCheckHistory();
  }

  @Test
  void gatewayThatMissedTheEntryDoesNotRefuseAResend() {
    Arrays.fill(releases, NEXT);
    releases[SEOUL] = CURRENT;
    startCluster();
    releases[SEOUL] = NEXT;
    getReplica(SEOUL).restartProcess();
    cluster.awaitEvent(ProtocolEvent.CLUSTER_VERSION_APPENDED);
    network.dropMessages(envelope -> envelope.recipient() == VIRGINIA_2);
    cluster.runFor(ofSeconds(1));
    Request write = session.assignSequence(InventoryRelease.createNewCommand());
    awaitOk(cluster.submitRequest(TOKYO_1, write));

    Call resend = cluster.awaitCall(cluster.submitRequest(VIRGINIA_2, write));

    assertThat(resend.getResponse().getOutcome()).isEqualTo(Outcome.OUTCOME_UNKNOWN);
    healAndCheckHistory();
  }

  private void installRelease(InventoryRelease release, int... replicas) {
    for (int replica : replicas) {
      releases[replica] = release;
      getReplica(replica).startDrain();
      cluster.runFor(ofMillis(1500));
      getReplica(replica).restartProcess();
      cluster.awaitReady();
    }
  }

  private Call submitNewCommand(int gateway) {
    return submitWrite(gateway, InventoryRelease.createNewCommand());
  }

  private void assertNotEnabled(String expectedReplicas) {
    cluster.runFor(ofSeconds(1));
    Response response = cluster.awaitCall(submitNewCommand(TOKYO_1)).getResponse();
    assertThat(response.getReason()).isEqualTo("not_enabled");
    assertThat(response.getMessage())
        .contains("version " + NEXT.getVersion())
        .endsWith("it waits for " + expectedReplicas);
  }

  /** Starts seoul-1 with the older release, and afterwards with the newer one again. */
  private void assertOlderReleaseStops(String expectedSource) {
    SimulatedReplica replica = getReplica(SEOUL);
    replica.killProcess();
    releases[SEOUL] = CURRENT;
    replica.expectFailure();
    replica.startProcess();
    pollUntil("the older release to stop", () -> !replica.isRunning());
    assertThat(replica.getStopReason()).contains("this release is too old: " + expectedSource);
    releases[SEOUL] = NEXT;
    replica.startProcess();
  }
}
