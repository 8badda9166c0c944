package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;

/** Starts fake replicas and clients, and closes them after each test. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ClientFixture {
  /** The status delay of a replica in another region. */
  static final long FAR_MILLIS = 120;

  private final List<FakeReplica> replicas = new ArrayList<>();
  private final List<SunlogClient> clients = new ArrayList<>();

  FakeReplica startReplica(String id, long statusDelayMillis) throws IOException {
    FakeReplica replica = new FakeReplica(id, statusDelayMillis);
    replicas.add(replica);
    return replica;
  }

  ClientOptions createOptions() {
    return new ClientOptions(replicas.stream().map(FakeReplica::getAddress).toList())
        .setTimeout(Duration.ofSeconds(50));
  }

  SunlogClient connectClient() throws InterruptedException {
    return connectClient(createOptions());
  }

  SunlogClient connectClient(ClientOptions options) throws InterruptedException {
    SunlogClient client = SunlogClient.connect(options);
    clients.add(client);
    assertThat(client.waitUntilReady(Duration.ofSeconds(30))).isTrue();
    return client;
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(5);
    }
  }

  static void waitUntilNearest(SunlogClient client, String id) throws InterruptedException {
    waitUntil(
        () ->
            client.getReachableReplicas().stream()
                .limit(1)
                .anyMatch(view -> view.status().getId().equals(id)));
  }

  @AfterEach
  void closeAll() {
    clients.forEach(SunlogClient::close);
    replicas.forEach(FakeReplica::close);
  }
}
