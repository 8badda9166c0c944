package io.sunlog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.awaitility.core.ThrowingRunnable;

/** A cluster in this process, with one event on sale, for the tests of monitoring. */
final class MonitoredCluster implements AutoCloseable {
  static final String EVENT_ID = "private-gala";

  final List<ServerConfiguration> configurations;

  private final List<SunlogServer> servers = new ArrayList<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private String clientId;
  private int sequence;

  MonitoredCluster(List<ServerConfiguration> configurations) {
    this.configurations = configurations;
  }

  /** Retries {@code assertions} until they hold. */
  static void waitUntil(ThrowingRunnable assertions) {
    Awaitility.await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(assertions);
  }

  void startReplica(int replica) throws IOException {
    while (servers.size() <= replica) {
      servers.add(null);
    }
    servers.set(replica, SunlogServer.start(configurations.get(replica)));
  }

  /** Starts the replicas that have never run, and creates the event. */
  void startCluster() throws Exception {
    for (int replica = servers.size(); replica < configurations.size(); replica++) {
      startReplica(replica);
    }
    for (int replica = 0; replica < configurations.size(); replica++) {
      int index = replica;
      waitUntil(() -> assertThat(sendGet(index, "/readyz").statusCode()).isEqualTo(200));
    }
    clientId = sendPost(0, "/v1/clients", "").get("client_id").asText();
    sendWrite(
        0, "/v1/events", "'event_id':'" + EVENT_ID + "','sections':[{'name':'floor','seats':10}]");
  }

  void stopReplica(int replica) {
    servers.get(replica).close();
  }

  String getUrl(int replica) {
    return "http://localhost:" + configurations.get(replica).httpAddress().getPort();
  }

  int findLeader() throws Exception {
    String id = getJson(0, "/v1/status").get("leader").asText();
    return configurations.getFirst().node().membership().findReplica(id);
  }

  /** Sends one write and one read through {@code replica}. */
  void sendTraffic(int replica) throws Exception {
    sendWrite(replica, "/v1/events/" + EVENT_ID + "/open", "'first_unanswered_sequence':0");
    assertThat(sendGet(replica, "/v1/events/" + EVENT_ID + "/seats/1").statusCode()).isEqualTo(200);
  }

  /** Retries while {@code replica} is not yet eligible. */
  void moveLeader(int replica) {
    String body = "{'replica_id':'" + configurations.get(replica).node().getReplicaId() + "'}";
    waitUntil(() -> sendPost(replica, "/v1/admin/leader", body));
  }

  HttpResponse<String> sendGet(int replica, String path) throws Exception {
    return http.send(createRequest(replica, path).build(), HttpResponse.BodyHandlers.ofString());
  }

  JsonNode getJson(int replica, String path) throws Exception {
    return new ObjectMapper().readTree(sendGet(replica, path).body());
  }

  /** Adds up the series of the metric {@code name} whose line contains {@code labelText}. */
  double sumSeries(int replica, String name, String labelText) throws Exception {
    List<String> lines =
        sendGet(replica, "/metrics")
            .body()
            .lines()
            .filter(line -> line.startsWith(name + "{") && line.contains(labelText))
            .toList();
    assertThat(lines).as(name).isNotEmpty();
    return lines.stream()
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  /** Sends a read through {@code replica}, and does not wait for its response. */
  void startRead(int replica) {
    var _ =
        http.sendAsync(
            createRequest(replica, "/v1/events").build(), HttpResponse.BodyHandlers.discarding());
  }

  @Override
  public void close() {
    http.shutdownNow();
    servers.forEach(SunlogServer::close);
  }

  void sendWrite(int replica, String path, String fields) throws Exception {
    sequence++;
    sendPost(
        replica,
        path,
        "{'client_id':'" + clientId + "','sequence':" + sequence + "," + fields + "}");
  }

  JsonNode sendPost(int replica, String path, String body) throws Exception {
    return sendPost(replica, path, body, 200);
  }

  JsonNode sendPost(int replica, String path, String body, int expectedStatus) throws Exception {
    HttpResponse<String> response =
        http.send(
            createRequest(replica, path)
                .POST(HttpRequest.BodyPublishers.ofString(body.replace('\'', '"')))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatus);
    return new ObjectMapper().readTree(response.body());
  }

  private HttpRequest.Builder createRequest(int replica, String path) {
    return HttpRequest.newBuilder(URI.create(getUrl(replica) + path));
  }
}
