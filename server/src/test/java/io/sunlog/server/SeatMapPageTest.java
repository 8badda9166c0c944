package io.sunlog.server;

import static io.sunlog.server.MonitoredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.SimpleFileServer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Opens {@code examples/seat-map} in Chromium, from another origin than the replicas'. */
@Timeout(180)
class SeatMapPageTest extends BrowserFixture {
  private static final String EVENT_PATH = "/v1/events/" + MonitoredCluster.EVENT_ID;
  private static final String AGE_STATUS = "Reconnecting. The map is up to \\d+ s old";
  private static final String HELD_COLOR = "249,168,37";
  private static final String SOLD_COLOR = "21,101,192";

  private HttpServer site;
  private String pageUrl;

  @BeforeEach
  void startSiteAndCluster() throws Exception {
    site =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Path.of("../examples/seat-map").toRealPath(),
            SimpleFileServer.OutputLevel.NONE);
    site.start();
    String origin = "http://localhost:" + site.getAddress().getPort();
    cluster =
        new MonitoredCluster(
            TestConfigurations.createCluster(directory, 3).stream()
                .map(each -> TestConfigurations.allowOrigin(each, origin))
                .toList());
    cluster.startCluster();
    pageUrl =
        "%s/index.html?event=%s&replicas=%s,%s"
            .formatted(origin, MonitoredCluster.EVENT_ID, cluster.getUrl(2), cluster.getUrl(0));
    browser.get(pageUrl);
    waitUntil(() -> assertThat(readText("#status")).isEqualTo("Live, from " + cluster.getUrl(2)));
  }

  @AfterEach
  void stopSite() {
    site.stop(0);
  }

  @Test
  void followsASaleThroughAFailoverAndShowsTheMapInAnOutage() throws Exception {
    cluster.sendWrite(0, EVENT_PATH + "/holds", "'buyer':'ana','seats':[1,2]");
    waitUntil(() -> assertThat(readCounts()).containsExactly("8", "2", "0", "0"));
    assertThat(readSeatColor(1)).isEqualTo(HELD_COLOR);

    cluster.stopReplica(2);
    cluster.sendWrite(0, EVENT_PATH + "/orders", "'buyer':'ben','seats':[3]");
    waitUntil(() -> assertThat(readCounts()).containsExactly("7", "2", "1", "0"));
    assertThat(readSeatColor(3)).isEqualTo(SOLD_COLOR);
    assertThat(readText("#status")).isEqualTo("Live, from " + cluster.getUrl(0));

    cluster.sendWrite(0, EVENT_PATH + "/sections", "'sections':[{'name':'<b>box</b>','seats':2}]");
    waitUntil(() -> assertThat(readCounts()).containsExactly("9", "2", "1", "0"));
    assertThat(readText("figure:last-child figcaption")).isEqualTo("<b>box</b>");

    cluster.stopReplica(1);
    browser.get(pageUrl);
    waitUntil(() -> assertThat(readText("#status")).matches(AGE_STATUS));
    assertThat(readCounts()).containsExactly("9", "2", "1", "0");
  }

  /** WRONG-330. */
  @Test
  void showsAGrowingAgeAfterItHasBeenLive() {
    for (int replica = 0; replica < 3; replica++) {
      cluster.stopReplica(replica);
    }

    waitUntil(() -> assertThat(readText("#status")).matches(AGE_STATUS));
    String status = readText("#status");
    waitUntil(() -> assertThat(readText("#status")).matches(AGE_STATUS).isNotEqualTo(status));
    assertThat(readCounts()).containsExactly("10", "0", "0", "0");
  }

  /** WRONG-330. The page is disconnected, so it gets only a snapshot of the new event. */
  @Test
  void showsTheSectionsOfAnEventThatWasCreatedAgain() throws Exception {
    browser.get(pageUrl.replace("," + cluster.getUrl(0), ""));
    waitUntil(() -> assertThat(readText("#status")).startsWith("Live"));
    cluster.stopReplica(2);
    cluster.sendWrite(0, EVENT_PATH + "/delete", "'force':true");
    cluster.sendWrite(
        0,
        "/v1/events",
        "'event_id':'%s','sections':[{'name':'box','seats':4},{'name':'floor','seats':6}]"
            .formatted(MonitoredCluster.EVENT_ID));
    cluster.sendWrite(0, EVENT_PATH + "/orders", "'buyer':'ben','seats':[3]");
    cluster.startReplica(2);

    waitUntil(() -> assertThat(readText("#status")).startsWith("Live"));
    waitUntil(() -> assertThat(readCounts()).containsExactly("9", "0", "1", "0"));
    assertThat(readText("figure:first-child figcaption")).isEqualTo("box");
  }

  /** OTHER-390. */
  @Test
  void skipsAWrongPathAndAcceptsAnAddressAsAnAddressBarShowsIt() {
    String addresses =
        cluster.getUrl(0) + "/typo," + cluster.getUrl(1).replace("http://", "") + "/";
    browser.get(pageUrl.replaceFirst("replicas=.*", "replicas=" + addresses));

    waitUntil(() -> assertThat(readText("#status")).isEqualTo("Live, from " + cluster.getUrl(1)));
  }

  @Test
  void showsThatTheEventIsCancelled() throws Exception {
    cluster.sendWrite(0, EVENT_PATH + "/cancel", "'first_unanswered_sequence':0");
    browser.navigate().refresh();
    waitUntil(() -> assertThat(readText("#status")).doesNotStartWith("Connecting"));

    assertThat(readText("body")).containsIgnoringCase("cancelled");
  }

  @Test
  void openPageShowsALaterCancellation() throws Exception {
    waitUntil(() -> assertThat(readText("#status")).startsWith("Live"));
    cluster.sendWrite(0, EVENT_PATH + "/cancel", "'first_unanswered_sequence':0");
    browser.executeScript("const getTime = Date.now; Date.now = () => getTime() + 60_000;");

    waitUntil(() -> assertThat(readText("#title")).contains("cancelled"));
  }

  /** WRONG-332. The index stands for the whole body, with its staleness and clock token. */
  @Test
  void browserDoesNotReuseTheBodyOfAnUnchangedRange() throws Exception {
    String script =
        "fetch(arguments[0]).then((answer) => answer.json()).then((body) =>"
            + " arguments[1](body.index))";
    String url = cluster.getUrl(0) + EVENT_PATH + "/seats";
    long firstIndex = (Long) browser.executeAsyncScript(script, url);
    cluster.sendTraffic(0);

    assertThat((Long) browser.executeAsyncScript(script, url)).isGreaterThan(firstIndex);
  }

  @Test
  void eventSourceResumesAfterARestart() throws Exception {
    browser.executeScript(
        """
        window.received = [];
        const source = new EventSource(arguments[0]);
        source.addEventListener("snapshot", (event) => received.push(JSON.parse(event.data).states));
        source.addEventListener("change", (event) => received.push(JSON.parse(event.data).state));
        """,
        cluster.getUrl(1) + EVENT_PATH + "/seats/stream");
    waitUntil(() -> assertThat(evaluateList("received")).containsExactly("ffffffffff"));

    cluster.stopReplica(1);
    cluster.sendWrite(0, EVENT_PATH + "/orders", "'buyer':'ben','seats':[3]");
    cluster.startReplica(1);

    waitUntil(() -> assertThat(evaluateList("received")).containsExactly("ffffffffff", "sold"));
  }

  private static List<String> readCounts() {
    return evaluateList(
        "[...document.querySelectorAll('#legend b')].map((each) => each.textContent)");
  }

  /** The first seats of the event are in its first row, 18 pixels apart. */
  private static String readSeatColor(int seat) {
    return String.join(
        ",",
        evaluateList(
            "[...document.querySelector('canvas').getContext('2d').getImageData(%d, 8, 1, 1).data].slice(0, 3)"
                .formatted(18 * seat + 8)));
  }
}
