package io.sunlog.client;

import static io.sunlog.client.FakeReplica.OK;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Request;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FailoverTest extends ClientFixture {
  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void resendsTheSameWriteToAnotherReplicaWhenTheNearestDies(Transport transport) throws Exception {
    FakeReplica far = startReplica("far", FAR_MILLIS);
    FakeReplica near = startReplica("near", 0);
    SunlogClient client = connectClient(createOptions().setTransport(transport));

    var result = client.getAsyncInventory().openEvent("e");
    Request firstAttempt = near.takeExchange().request();
    near.close();
    var retry = far.takeExchange();
    retry.respondWith(OK);

    assertThat(retry.request()).isEqualTo(firstAttempt);
    assertThat(firstAttempt.getOpenEvent().getClientId()).isEqualTo("near-1");
    assertThat(result.get()).isInstanceOf(Result.Ok.class);
    assertThat(far.issuedClientIdCount).hasValue(0);
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void leavesAPausedReplicaAndReturnsWhenItResumes(Transport transport) throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    near.handler = request -> OK.toBuilder().setIndex(1).build();
    far.handler = request -> OK.toBuilder().setIndex(2).build();
    SunlogClient client = connectClient(createOptions().setTransport(transport));

    near.pauseRequests();
    assertThat(client.getInventory().getSeat("e", 0).getIndex()).isEqualTo(2);
    near.resumeRequests();
    waitUntilNearest(client, "near");
    assertThat(client.getInventory().getSeat("e", 0).getIndex()).isEqualTo(1);
  }

  @ParameterizedTest
  @EnumSource(names = {"STREAM", "GRPC"})
  void leavesASilentRegionWithinTheDefaultTimeout(Transport transport) throws Exception {
    FakeReplica first = startReplica("first", 0);
    FakeReplica second = startReplica("second", 0);
    startReplica("far", FAR_MILLIS).handler = request -> OK;
    SunlogClient client =
        connectClient(createOptions().setTransport(transport).setTimeout(Duration.ofSeconds(15)));
    first.pauseRequests();
    second.pauseRequests();

    assertThat(client.getInventory().openEvent("e")).isInstanceOf(Result.Ok.class);
  }

  @Test
  void sendsNoRetryWhileLiveReplicasHoldRequestsDuringAnElection() throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    SunlogClient client = connectClient();
    var result = client.getAsyncInventory().openEvent("e");
    var held = near.takeExchange();

    far.ready = false;
    waitUntil(() -> client.getReachableReplicas().stream().anyMatch(v -> !v.status().getReady()));
    near.ready = false;
    int probeCount = near.probeCount.get();
    waitUntil(() -> near.probeCount.get() >= probeCount + 15);
    held.respondWith(OK);

    assertThat(near.exchanges).isEmpty();
    assertThat(far.exchanges).isEmpty();
    assertThat(result.get()).isInstanceOf(Result.Ok.class);
  }

  @Test
  void leavesAnIsolatedReplicaThatStillAnswersProbes() throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    far.handler = request -> OK;
    SunlogClient client = connectClient();

    var result = client.getAsyncInventory().openEvent("e");
    near.takeExchange();
    near.ready = false;

    assertThat(result.get()).isInstanceOf(Result.Ok.class);
  }

  @Test
  void spreadsOverNearTiesOnly() throws Exception {
    FakeReplica first = startReplica("first", 0);
    FakeReplica second = startReplica("second", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    first.handler = request -> OK.toBuilder().setIndex(1).build();
    second.handler = request -> OK.toBuilder().setIndex(2).build();
    far.handler = request -> OK.toBuilder().setIndex(3).build();
    Inventory inventory = connectClient(createOptions().setConnectionsPerReplica(3)).getInventory();

    for (long expectedIndex = 1; expectedIndex <= 2; expectedIndex++) {
      long index;
      do {
        index = inventory.getSeat("e", 0).getIndex();
        assertThat(index).isIn(1L, 2L);
      } while (index != expectedIndex);
    }
  }

  @Test
  void keepsTheConnectionLimitOfEachReplica() throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    near.handler = request -> OK;
    far.handler = request -> OK;
    var options = createOptions().setConnectionsPerReplica(4);
    Inventory inventory =
        connectClient(options.setConnectionsPerReplica(far.getAddress(), 1)).getInventory();

    while (near.streamCount.get() < 4) {
      inventory.getSeat("e", 0).getValueOrThrow();
    }
    near.close();
    for (int seat = 0; seat < 8; seat++) {
      inventory.getSeat("e", seat).getValueOrThrow();
    }

    assertThat(far.streamCount).hasValue(1);
  }

  @Test
  void retriesOverloadInTheSameRegion() throws Exception {
    FakeReplica near = startReplica("near", 0);
    FakeReplica far = startReplica("far", FAR_MILLIS);
    var result = connectClient().getAsyncInventory().openEvent("e");

    near.takeExchange().respondWith(Responses.createUnknown("overloaded", ""));
    near.takeExchange().respondWith(OK);

    assertThat(result.get()).isInstanceOf(Result.Ok.class);
    assertThat(far.exchanges).isEmpty();
  }

  @Test
  void reportsTheStatusOfADeadEndpointAsUnknown() throws Exception {
    FakeReplica live = startReplica("live", 0);
    FakeReplica dead = startReplica("dead", 0);
    Admin admin = connectClient().getAdmin();
    Endpoint deadEndpoint = Endpoint.parseAddress(dead.getAddress());
    dead.pauseRequests();
    dead.close();

    var liveStatus = admin.getStatus(Endpoint.parseAddress(live.getAddress())).get();
    assertThat(liveStatus.getValueOrThrow().getId()).isEqualTo("live");
    assertThat(admin.getStatus(deadEndpoint).get().getReason()).isEqualTo("unreachable");
  }
}
