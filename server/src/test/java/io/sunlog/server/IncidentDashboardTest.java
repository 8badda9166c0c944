package io.sunlog.server;

import static io.sunlog.server.MonitoredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Requires that the page, the status and the metrics describe an incident alike. */
@Timeout(180)
class IncidentDashboardTest extends BrowserFixture {
  private record Link(int sender, int recipient) {}

  private final Map<Link, TcpForwarder> forwarders = new HashMap<>();
  private boolean usesForwarders;

  private List<ServerConfiguration> templates;

  @AfterEach
  void resetFixture() throws IOException {
    browser.executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    for (TcpForwarder forwarder : forwarders.values()) {
      forwarder.close();
    }
  }

  @Test
  void isolatedReplicaGreysItsFiguresAndLinksToTheOthers() throws Exception {
    usesForwarders = true;
    startCluster(3);

    cutLinks(2, peer -> peer != 2);

    waitUntil(
        () -> {
          assertDiagnosis(2, "cut_off", "This replica is cut off");
          assertThat(readAttributes("#incident a", "href"))
              .containsExactly(getDashboardUrl(0), getDashboardUrl(1));
          assertThat(readAttributes("#charts .leadership.unknown", "class")).isNotEmpty();
        });
    assertThat(evaluateList("[getComputedStyle(document.querySelector('main')).filter]"))
        .containsExactly("grayscale(1)");
    assertThat(List.of(readTile("Leader"), readTile("Completed a second"))).containsOnly("unknown");
    assertThat(cluster.getJson(2, "/v1/status").fieldNames())
        .toIterable()
        .doesNotContain("lag", "request_rates");
    assertThat(cluster.sendGet(2, "/metrics").body()).doesNotContain("sunlog_lag_entries");

    cutLinks(2, _ -> false);
    waitUntil(() -> assertThat(readAttributes("main", "class")).containsExactly(""));
  }

  @Test
  void replicaCutFromTheLeaderShowsItsRealLag() throws Exception {
    usesForwarders = true;
    startCluster(3);
    cutLinks(2, peer -> peer == 0);
    waitUntil(() -> assertDiagnosis(2, "no_leader_link", "This replica is cut from the leader"));

    // Each entry has the event's id, and no heartbeat has.
    TcpForwarder followerLink = forwarders.get(new Link(1, 2));
    followerLink.setBlockedContent(text -> text.contains(MonitoredCluster.EVENT_ID));
    for (int count = 0; count < 20; count++) {
      cluster.sendTraffic(0);
    }
    waitUntil(() -> assertThat(readConsistentLag()).isGreaterThanOrEqualTo(20));
    followerLink.setBlockedContent(_ -> false);

    long commitIndex = cluster.getJson(0, "/v1/status").get("commit_index").asLong();

    // It fetches the entries from the other follower, so its lag ends.
    waitUntil(
        () -> {
          assertThat(cluster.getJson(2, "/v1/status").get("commit_index").asLong())
              .isGreaterThanOrEqualTo(Math.max(20, commitIndex));
          assertThat(readConsistentLag()).isZero();
          assertThat(readTile("Failures tolerated")).isEqualTo("unknown");
          assertThat(findTexts("#map .region > text", "true")).contains("region-0unknown");
        });
  }

  @Test
  void electionIsListedWithItsCauseAndReadableOnAPhone() throws Exception {
    startCluster(5);
    browser.executeCdpCommand(
        "Emulation.setDeviceMetricsOverride",
        Map.of("width", 390, "height", 844, "deviceScaleFactor", 1, "mobile", true));

    cluster.stopReplica(0);

    waitUntil(
        () -> {
          JsonNode election = cluster.getJson(4, "/v1/status").at("/elections/0");
          assertThat(election.path("cause").asText()).isEqualTo("leader_stopped");
          assertThat(readText("#changes .election"))
              .contains(election.get("leader").asText() + " won term", "replica-0 stopped");
          assertThat(readText("#election-marks")).contains("replica-0 stopped");
          assertDiagnosis(4, "degraded", "Bring back replica-0.");
        });
    assertThat(cluster.sumSeries(4, "sunlog_last_election_age_seconds", "leader_stopped"))
        .isPositive();
    assertThat(evaluateList("[document.documentElement.scrollWidth]")).containsExactly("390");
    assertThat(findTexts("td", "element.offsetHeight > 30")).as("wrapped cells").isEmpty();
    assertThat(findTexts("svg text", "element.getBoundingClientRect().right > 390")).isEmpty();
    assertThat(
            findTexts(
                "svg text",
                "parseFloat(getComputedStyle(element).fontSize) * element.getScreenCTM().a < 10.5"))
        .as("small labels")
        .isEmpty();
  }

  @Test
  void replicaTableFitsItsCardOnALaptop() throws Exception {
    startCluster(3);
    waitUntil(() -> assertThat(readText("#replicas")).contains("leader"));
    // A busy cluster's row is measured in one script, before the next poll replaces it.
    String hiddenPixels =
        """
        [document.querySelector('#replicas table')].map((table) => {
          const cells = table.rows[1].cells;
          ['frankfurt-1', 'in quorum', '15 events, term', '150', '0.9 ms', 'unsafe']
              .forEach((text, index) => { cells[index].textContent = text; });
          return table.parentElement.scrollWidth - table.parentElement.clientWidth;
        })\
        """;

    for (int width : new int[] {1100, 1280, 1440, 1500}) {
      browser.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", width, "height", 800, "deviceScaleFactor", 1, "mobile", false));
      assertThat(evaluateList(hiddenPixels)).as("at %d px", width).containsExactly("0");
    }
  }

  @Test
  void lostQuorumShowsFailedRequestsAndMarksOnlyTheStoppedReplicas() throws Exception {
    startCluster(7);
    waitUntil(
        () -> {
          cluster.sendTraffic(6);
          assertThat(readTile("Completed a second")).isNotEqualTo("0");
        });

    IntStream.of(2, 1, 0).forEach(cluster::stopReplica);

    waitUntil(
        () ->
            assertDiagnosis(
                6, "no_quorum", "Bring back at least 1 of replica-0, replica-1 and replica-2"));
    assertThat(readText("#incident code")).isEqualTo("sunlog recover");
    waitUntil(
        () -> {
          cluster.startRead(5);
          JsonNode rates = cluster.getJson(6, "/v1/status").get("request_rates");
          assertThat(rates.get("failed_per_second").asDouble()).isPositive();
          assertThat(rates.get("completed_per_second").asDouble()).isZero();
          assertThat(readTile("Failed a second")).isNotEqualTo("0");
          assertThat(readTile("Completed a second")).isEqualTo("0");
        });
    assertThat(cluster.sumSeries(5, "sunlog_failed_requests_total", "")).isPositive();
    assertThat(cluster.sumSeries(6, "sunlog_completed_requests_total", "write")).isPositive();
    assertThat(
            findTexts(
                "#replicas td *",
                "getComputedStyle(element).color ==="
                    + " getComputedStyle(document.querySelector('#incident h2')).color"))
        .containsExactly("unreachable", "unreachable", "unreachable");
  }

  /** Returns the lag of replica-2, on which a peer, its status, metric and page must agree. */
  private long readConsistentLag() throws Exception {
    long lag = cluster.getJson(1, "/v1/status").at("/peers/1/lag").asLong();
    assertThat(cluster.getJson(2, "/v1/status").path("lag").asLong(-1)).isEqualTo(lag);
    assertThat(cluster.sumSeries(2, "sunlog_lag_entries", "")).isEqualTo((double) lag);
    assertThat(readText("#replicas tr:last-child td:nth-child(4)")).isEqualTo("" + lag);
    assertThat(readTile("Leader")).isEqualTo("replica-0");
    return lag;
  }

  /** Starts replicas from files, pins the leader to the first, and opens the last one's page. */
  private void startCluster(int replicaCount) throws Exception {
    templates = TestConfigurations.createCluster(directory, replicaCount);
    List<ServerConfiguration> configurations = new ArrayList<>();
    for (int replica = 0; replica < replicaCount; replica++) {
      configurations.add(ServerConfiguration.load(writeConfiguration(replica)));
    }
    cluster = new MonitoredCluster(configurations);
    cluster.startCluster();
    browser.get(cluster.getUrl(replicaCount - 1));
    waitUntil(
        () -> {
          assertThat(cluster.getJson(0, "/v1/status").get("role").asText()).isEqualTo("leader");
          assertThat(readText("#headline")).contains("replica-0 leads");
        });
    cluster.sendTraffic(0);
  }

  /** Cuts the links between {@code replica} and the peers that meet {@code isCut}, and no other. */
  private void cutLinks(int replica, IntPredicate isCut) {
    forwarders.forEach(
        (link, forwarder) ->
            forwarder.setCut(
                (link.sender() == replica && isCut.test(link.recipient()))
                    || (link.recipient() == replica && isCut.test(link.sender()))));
  }

  private Path writeConfiguration(int replica) throws IOException {
    ServerConfiguration own = templates.get(replica);
    List<Map<String, String>> replicas = new ArrayList<>();
    for (int peer = 0; peer < templates.size(); peer++) {
      InetSocketAddress address = templates.get(peer).node().listenAddress();
      if (usesForwarders && peer != replica) {
        TcpForwarder forwarder = new TcpForwarder(address);
        forwarders.put(new Link(replica, peer), forwarder);
        address = forwarder.getAddress();
      }
      replicas.add(
          Map.of(
              "id",
              "replica-" + peer,
              "region",
              "region-" + peer,
              "peer",
              Addresses.formatAddress(address),
              "http",
              Addresses.formatAddress(templates.get(peer).httpAddress())));
    }
    Map<String, String> listen =
        Map.of(
            "peer", Addresses.formatAddress(own.node().listenAddress()),
            "grpc", Addresses.formatAddress(own.grpcAddress()),
            "http", Addresses.formatAddress(own.httpAddress()));
    Map<String, Object> document =
        Map.ofEntries(
            Map.entry("cluster_id", "test"),
            Map.entry("replica_id", own.node().getReplicaId()),
            Map.entry("data_directory", own.node().getReplicaId()),
            Map.entry("listen", listen),
            Map.entry("replicas", replicas),
            Map.entry("settings", Map.of("leader", "replica-0")));
    Path file = directory.resolve(replica + ".json");
    new ObjectMapper().writeValue(file.toFile(), document);
    return file;
  }

  private void assertDiagnosis(int replica, String state, String bannerText) throws Exception {
    JsonNode diagnosis = cluster.getJson(replica, "/v1/status").get("diagnosis");
    assertThat(diagnosis.get("state").asText()).isEqualTo(state);
    assertThat(cluster.sumSeries(replica, "sunlog_diagnosis", '"' + state + '"')).isEqualTo(1);
    assertThat(readText("#incident")).contains(bannerText, diagnosis.get("summary").asText());
  }

  private String getDashboardUrl(int replica) {
    return "http://" + Addresses.formatAddress(templates.get(replica).httpAddress()) + "/";
  }

  private static String readTile(String label) {
    return findTexts(
            "#tiles b", "element.closest('.card').firstChild.textContent === '" + label + "'")
        .getFirst();
  }

  /** Returns the text of each {@code element} of {@code selector} that meets {@code condition}. */
  private static List<String> findTexts(String selector, String condition) {
    return evaluateList(
        "[...document.querySelectorAll('%s')].filter((element) => %s).map((element) => element.textContent)"
            .formatted(selector, condition));
  }
}
