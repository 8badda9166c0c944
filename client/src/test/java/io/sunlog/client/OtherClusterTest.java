package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Another cluster takes over the addresses of a client's endpoints. */
class OtherClusterTest {
  private static final List<Endpoint> ENDPOINTS =
      List.of(new Endpoint("a", 1), new Endpoint("b", 1), new Endpoint("c", 1));

  private SimulatedClient client = new SimulatedClient();

  @Test
  void endpointOfAnotherClusterGetsNoRequest() {
    replaceCluster(/* restored= */ true, client.leader);

    assertThat(countAnswers()).isEqualTo(100);
    assertThat(client.leader.attemptCount).isZero();
  }

  @Test
  void clientDoesNotFollowAllEndpointsToAnUnrelatedCluster() {
    replaceCluster(/* restored= */ false, client.leader, client.neighbor, client.far);

    assertThat(countAnswers()).isZero();
    assertThat(client.countAttempts()).isZero();
  }

  @Test
  void clientFollowsARestoreOfMostEndpoints() {
    replaceCluster(/* restored= */ true, client.neighbor, client.far);

    assertThat(countAnswers()).isEqualTo(100);
    assertThat(client.leader.attemptCount).isZero();
  }

  /** HANG-478. */
  @Test
  void clientReturnsToItsOriginalClusterAfterARestore() {
    replaceCluster(/* restored= */ true, client.leader, client.neighbor, client.far);
    for (SimulatedReplica replica : List.of(client.leader, client.neighbor, client.far)) {
      replica.clusterId = "sales";
      replica.restored = false;
    }
    client.runLoad(3000, 0);

    assertThat(countAnswers()).isEqualTo(100);
  }

  /** HANG-478: a server of 0.1.0 has no field {@code restored}. */
  @Test
  void indexOfARestoreShowsIt() {
    ClusterTracker tracker = new ClusterTracker(1, null);
    var unused = tracker.recordStatus(ENDPOINTS.get(0), createStatus("sales"));
    ReplicaStatus restored = createStatus("other").toBuilder().setLastIndex(1L << 51).build();

    assertThat(tracker.recordStatus(ENDPOINTS.get(0), restored)).isTrue();
    assertThat(tracker.getHeaderValue()).isEqualTo("other");
  }

  @Test
  void replacingClusterIsReportedOnlyWhileItHasMostEndpoints() {
    ClusterTracker tracker = new ClusterTracker(ENDPOINTS.size(), "sales");
    var unused = tracker.recordStatus(ENDPOINTS.get(0), createStatus("trial"));
    assertThat(tracker.findReplacingId()).isNull();

    unused = tracker.recordStatus(ENDPOINTS.get(1), createStatus("trial"));
    assertThat(tracker.findReplacingId()).isEqualTo("trial");

    unused = tracker.recordStatus(ENDPOINTS.get(1), createStatus("sales"));
    assertThat(tracker.findReplacingId()).isNull();
  }

  @Test
  void configuredIdNeverChanges() {
    client = new SimulatedClient(options -> options.setClusterId("sales"));
    replaceCluster(/* restored= */ true, client.leader, client.neighbor);

    assertThat(countAnswers()).isEqualTo(100);
    assertThat(client.far.attemptCount).isEqualTo(100);
  }

  @Test
  void firstStatusOfAnotherClusterStopsTheClientUntilAMajorityDecides() {
    ClusterTracker tracker = new ClusterTracker(ENDPOINTS.size(), null);
    assertThat(tracker.recordStatus(ENDPOINTS.get(0), createStatus("trial"))).isFalse();

    assertThat(tracker.recordStatus(ENDPOINTS.get(1), createStatus("sales"))).isTrue();
    assertThat(ENDPOINTS).allMatch(endpoint -> tracker.findMismatch(endpoint) != null);

    assertThat(tracker.recordStatus(ENDPOINTS.get(2), createStatus("sales"))).isTrue();
    assertThat(tracker.getHeaderValue()).isEqualTo("sales");
    assertThat(ENDPOINTS)
        .filteredOn(endpoint -> tracker.findMismatch(endpoint) != null)
        .containsExactly(ENDPOINTS.get(0));
  }

  /** WRONG-450. */
  @Test
  void newClientDoesNotUseAnotherClusterThatAnswersFirst() {
    client = new SimulatedClient(options -> options, /* ageMillis= */ 0);
    client.leader.clusterId = "trial";
    client.neighbor.extraDelayMillis = () -> 20;

    client.runLoad(100, 1);
    client.runLoad(3000, 0);

    assertThat(client.completions).hasSize(100);
    assertThat(client.leader.attemptCount).isZero();
  }

  @Test
  void newClientDoesNotWaitForASilentMinority() {
    client = new SimulatedClient(options -> options, /* ageMillis= */ 0);
    client.far.pauseProcess();

    assertThat(countAnswers()).isEqualTo(100);
    assertThat(client.getMaxLatencyMillis()).isLessThan(20);
  }

  @Test
  void newClientDoesNotWaitForEndpointsThatRefuseIt() {
    client = new SimulatedClient(options -> options, /* ageMillis= */ 0);
    client.neighbor.killProcess();
    client.far.killProcess();

    assertThat(countAnswers()).isEqualTo(100);
    assertThat(client.getMaxLatencyMillis()).isLessThan(100);
  }

  @Test
  void newClientUsesItsOnlyAnsweringEndpointAfterASecond() {
    startClientThatReachesOnlyTheLeader("sales");

    assertThat(client.completions).hasSize(1);
    assertThat(client.getMaxLatencyMillis()).isLessThan(1100);
  }

  /** The client's input is that of the test above, apart from a name that it does not know. */
  @Test
  @ExpectedToFail(value = "WRONG-450", withExceptions = AssertionError.class)
  void newClientDoesNotUseAnotherClusterThatAloneAnswers() {
    startClientThatReachesOnlyTheLeader("trial");

    assertThat(client.leader.attemptCount).isZero();
  }

  private void startClientThatReachesOnlyTheLeader(String clusterId) {
    client = new SimulatedClient(options -> options, /* ageMillis= */ 0);
    client.leader.clusterId = clusterId;
    client.neighbor.pauseProcess();
    client.far.pauseProcess();
    client.runLoad(1, 1);
    client.runLoad(2000, 0);
  }

  private static ReplicaStatus createStatus(String clusterId) {
    return ReplicaStatus.newBuilder().setClusterId(clusterId).build();
  }

  private void replaceCluster(boolean restored, SimulatedReplica... replicas) {
    for (SimulatedReplica replica : replicas) {
      replica.clusterId = "other";
      replica.restored = restored;
    }
    client.runLoad(3000, 0);
    client.resetCounts();
  }

  private int countAnswers() {
    client.runLoad(100, 1);
    client.runLoad(200, 0);
    return client.completions.size();
  }
}
