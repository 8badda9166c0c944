package io.sunlog.server;

import static io.sunlog.server.MonitoredCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;

/** Opens the dashboard of real replicas in headless Chromium. */
@Timeout(180)
class DashboardTest extends BrowserFixture {
  private static final String MARKUP = "<b id=x>";

  @Test
  void pageFollowsTheClusterFromItsStartToItsEnd() throws Exception {
    cluster =
        new MonitoredCluster(
            TestConfigurations.createCluster(directory, List.of("north", MARKUP, "south")));
    cluster.startReplica(0);
    browser.get(cluster.getUrl(0));
    waitUntil(
        () ->
            assertThat(readText("#incident"))
                .contains("Start or reconnect replica-1 and replica-2"));
    assertThat(readText("#source")).contains("replica-0 (not ready: learner)");

    cluster.startCluster();
    waitUntil(
        () -> {
          cluster.sendTraffic(1);
          assertThat(readText("#headline"))
              .startsWith(MARKUP + " has 100% of the demand.")
              .contains("commits on 2 replicas", "A write in");
          assertThat(readAttributes("#write-chart .dominant", "d").get(1)).contains("L");
          assertThat(readText("#reads")).contains("Term lease held by 3 of 3");
          assertThat(readText("#reads .shares")).containsPattern("(lease|leader|quorum|regional)");
        });
    assertThat(readAttributes("#x", "id")).isEmpty();

    int leader = cluster.findLeader() == 1 ? 2 : 1;
    cluster.moveLeader(leader);
    waitUntil(
        () -> {
          assertThat(readAttributes("#map .leader", "data-id"))
              .containsExactly("replica-" + leader);
          assertThat(readAttributes("#map .replica.quorum", "data-id")).hasSize(2);
          assertThat(readText("#changes")).contains("→ replica-" + leader, "Reason: manual move");
          assertThat(readText("#replicas")).contains("safe").doesNotContain("unsafe");
        });

    cluster.stopReplica(1);
    cluster.stopReplica(2);
    waitUntil(
        () -> {
          assertThat(readText("#incident")).contains("cut off from 2 of the 3", "needs 2 voters");
          assertThat(readAttributes("#map .replica.unreachable", "data-id"))
              .containsExactly("replica-1", "replica-2");
          assertThat(readAttributes("#map .replica.quorum", "data-id")).isEmpty();
        });
    assertThat(browser.manage().logs().get(LogType.BROWSER))
        .extracting(LogEntry::getMessage)
        .isEmpty();
    assertThat(
            evaluateList(
                "performance.getEntriesByType('resource').map(entry => new"
                    + " URL(entry.name).origin)"))
        .containsOnly(cluster.getUrl(0));

    cluster.stopReplica(0);
    waitUntil(() -> assertThat(readText("#incident")).contains("does not answer"));
    assertThat(readText("#incident p")).startsWith("The last request to it failed (");
    assertThat(browser.getTitle()).startsWith("no answer");
    cluster.startReplica(0);
    waitUntil(() -> assertThat(readText("#incident")).startsWith("This replica is cut off"));
  }

  @Test
  void pageShowsVersionsExclusionsAndAnnouncements() throws Exception {
    cluster = new MonitoredCluster(TestConfigurations.createCluster(directory, 3));
    cluster.startCluster();
    browser.get(cluster.getUrl(0));

    cluster.sendPost(0, "/v1/admin/policy", "{'excluded_leaders':'region-2','objective':'mean'}");
    cluster.sendPost(0, "/v1/admin/announce", "{'region':'region-2','delay_ms':600000}");

    waitUntil(
        () -> {
          assertThat(readText("#changes"))
              .contains("Objective: the mean latency")
              .containsPattern("Excluded from leading: \\w+-2")
              .containsPattern("sale in region-2 opens in \\d+ min. .* no effect .*exclu");
          assertThat(readText("#versions")).contains("(protocol ").doesNotContain("replica-");
        });
    assertThat(
            browser.executeAsyncScript(
                """
                const [earlier, later] = [1, 2].map((number) => ({software: `v${number}`, protocol: 2, inventory: number}));
                const peers = [{id: 'b', versions: earlier}, {id: 'c', versions: later}, {id: 'd'}];
                const status = {id: 'a', versions: later, cluster_version: earlier, peers};
                import('/assets/panels.js').then((panels) =>
                  arguments[0](panels.renderVersions({status}).children.flat().join('')));
                """))
        .isEqualTo(
            "Version v2 (protocol 2, inventory 2) on a and c. Version v1 (protocol 2, inventory 1)"
                + " on b. The log has enabled protocol 2, inventory 1.");
    assertThat(
            browser.executeAsyncScript(
                """
                const explanation = {open_sales: [{region: 'east', write_ms: 149}], decisions: []};
                const model = {
                  status: {policy: {}, elections: [], announcements: []},
                  controller: {explanation, age_seconds: 0},
                  getRegionColor: () => 'red',
                };
                Promise.all([import('/assets/changes.js'), import('/assets/dom.js')]).then(([changes, dom]) => {
                  const panel = document.createElement('div');
                  dom.updateChildren(panel, changes.renderChanges(model));
                  arguments[0](panel.textContent);
                });
                """))
        .asString()
        .containsPattern("A sale is open in east. Its writes are predicted to take 149.ms");
  }

  /** OTHER-390. */
  @Test
  void reasonOfAMoveNamesTheDemandAtTheNewLeader() throws Exception {
    cluster = new MonitoredCluster(TestConfigurations.createCluster(directory, 1));
    cluster.startCluster();
    browser.get(cluster.getUrl(0));

    assertThat(
            browser.executeAsyncScript(
                """
                const move = {
                  previous_leader: 'a', leader: 'b', age_seconds: 1, predicted_gain_ms: 50,
                  demand: [
                    {region: 'east', reads_per_second: 70, writes_per_second: 0},
                    {region: 'west', reads_per_second: 0, writes_per_second: 30},
                  ],
                };
                const decisions = ['large gain', 'manual move'].map((reason) => ({...move, reason}));
                const model = {
                  status: {policy: {}, elections: [], announcements: []},
                  replicas: [{id: 'a', region: 'east'}, {id: 'b', region: 'west'}],
                  controller: {explanation: {decisions}, age_seconds: 0},
                  getReplicaColor: () => 'red',
                };
                Promise.all([import('/assets/changes.js'), import('/assets/dom.js')]).then(([changes, dom]) => {
                  const panel = document.createElement('div');
                  dom.updateChildren(panel, changes.renderChanges(model));
                  arguments[0](panel.textContent);
                });
                """))
        .asString()
        .containsPattern("large gain, with 100.?% of the writes and 0.?% of the reads in west")
        .contains("Reason: manual move.");
  }

  @Test
  void securedReplicaAsksForAToken() throws Exception {
    Instant expiry = Instant.now().plus(Duration.ofHours(5)).truncatedTo(ChronoUnit.SECONDS);
    ServerConfiguration plain = TestConfigurations.createCluster(directory, 1).getFirst();
    cluster =
        new MonitoredCluster(
            List.of(TestConfigurations.addSecurity(plain, directory, expiry, "secret")));
    cluster.startReplica(0);
    browser.get(cluster.getUrl(0).replace("http:", "https:"));

    enterToken("wrong");
    waitUntil(() -> assertThat(readText("#token-error")).contains("refused"));
    assertThat(readText("#dashboard")).isEmpty();
    for (String token : List.of("x".repeat(9000), "€")) {
      browser.executeScript("sessionStorage.setItem('sunlog-token', arguments[0])", token);
      browser.navigate().refresh();
      waitUntil(() -> assertThat(readText("#token-error")).contains("refused"));
    }
    enterToken(" secret ");
    waitUntil(() -> assertThat(readText("#headline")).contains("replica-0 leads"));
    browser.navigate().refresh();
    waitUntil(() -> assertThat(readText("#changes")).contains("The controller waits for"));
    assertThat(readText("#token-form")).isEmpty();
    assertThat(browser.getCurrentUrl()).doesNotContain("secret");

    assertThat(fetchText("/livez", "")).contains("\"ok\"");
    assertThat(fetchText("/metrics", "")).contains("unauthenticated");
    assertThat(fetchText("/metrics", "secret").lines())
        .filteredOn(line -> line.startsWith("sunlog_certificate_expiry_timestamp_seconds{"))
        .extracting(line -> Double.valueOf(line.substring(line.lastIndexOf(' '))))
        .containsExactly((double) expiry.getEpochSecond());

    browser.findElement(By.id("change-token")).click();
    waitUntil(() -> assertThat(readText("#token-form")).isNotEmpty());
    assertThat(evaluateList("Object.values(sessionStorage)")).isEmpty();
    enterToken("secret");
    waitUntil(() -> assertThat(readText("#headline")).contains("replica-0 leads"));
  }

  @Test
  void policyBlocksMarkupAndOtherOrigins() throws Exception {
    openSingleReplica();
    assertThat(
            browser.executeScript(
                "try { document.body.innerHTML = '<p>'; } catch (error) { return error.name; }"))
        .isEqualTo("TypeError");
    // The same server under another name is another origin.
    assertThat(
            browser.executeAsyncScript(
                """
                addEventListener('securitypolicyviolation', (event) => arguments[1](event.violatedDirective));
                fetch(arguments[0], {mode: 'no-cors'}).then(() => arguments[1]('allowed'), () => {});
                """,
                cluster.getUrl(0).replace("localhost", "127.0.0.1") + "/livez"))
        .isEqualTo("connect-src");
  }

  @Test
  void commitIndexOfARestoredClusterFitsOneLineOfTheNarrowestTile() throws Exception {
    openSingleReplica();

    assertThat(
            browser.executeAsyncScript(
                """
                Promise.all([import('/assets/dom.js'), import('/assets/panels.js')]).then(([dom, panels]) => {
                  const tiles = document.getElementById('tiles');
                  tiles.style.width = '165px';
                  const status = {commit_index: 8888888888888888, diagnosis: {}};
                  dom.updateChildren(tiles, panels.renderTiles({status, replicas: [], traffic: []}));
                  const text = new Range();
                  text.selectNodeContents(tiles.querySelector('.card:last-child b'));
                  arguments[0](`${text}: ${text.getClientRects().length} line`);
                }).catch((error) => arguments[0](error.message));
                """))
        .isEqualTo("8,888,888,888,888,888: 1 line");
  }

  @Test
  void layoutKeepsNeighborsTogetherAndRegionsApart() throws Exception {
    openSingleReplica();
    List<Point> pairs =
        computeLayout(
            List.of(
                List.of(1, 200, 30, 210),
                List.of(200, 1, 220, 20),
                List.of(30, 220, 1, 230),
                List.of(210, 20, 230, 1)));
    assertThat(pairs.get(0).measureDistance(pairs.get(2)))
        .isLessThan(pairs.get(0).measureDistance(pairs.get(1)));
    assertThat(pairs.get(1).measureDistance(pairs.get(3)))
        .isLessThan(pairs.get(1).measureDistance(pairs.get(2)));

    for (int regionCount : new int[] {1, 2, 3, 9, 31}) {
      // Two groups of regions, with no distance inside a group.
      List<Point> points =
          computeLayout(
              IntStream.range(0, regionCount)
                  .mapToObj(
                      row ->
                          IntStream.range(0, regionCount)
                              .mapToObj(column -> (row + column) % 2 * 200)
                              .toList())
                  .toList());
      assertThat(points).hasSize(regionCount);
      for (int index = 0; index < regionCount; index++) {
        Point point = points.get(index);
        assertThat(point.x()).isBetween(50.0, 950.0);
        assertThat(point.y()).isBetween(50.0, 650.0);
        assertThat(points.subList(0, index)).allMatch(other -> point.measureDistance(other) > 95);
      }
    }
  }

  private record Point(double x, double y) {
    double measureDistance(Point other) {
      return Math.hypot(x - other.x, y - other.y);
    }
  }

  private void openSingleReplica() throws Exception {
    cluster = new MonitoredCluster(TestConfigurations.createCluster(directory, 1));
    cluster.startReplica(0);
    browser.get(cluster.getUrl(0));
    waitUntil(() -> assertThat(readText("#map")).contains("region-0"));
  }

  private static void enterToken(String token) {
    waitUntil(
        () -> assertThat(readText("#token-form")).contains("needs a token", "client/read.token"));
    browser.findElement(By.id("token")).sendKeys(token, Keys.ENTER);
  }

  private static String fetchText(String path, String token) {
    return (String)
        browser.executeAsyncScript(
            """
            const [path, token, resolve] = arguments;
            const headers = token ? {Authorization: `Bearer ${token}`} : {};
            fetch(path, {headers}).then((response) => response.text()).then(resolve);
            """,
            path,
            token);
  }

  private static List<Point> computeLayout(List<List<Integer>> roundTrips) {
    List<?> points =
        (List<?>)
            browser.executeAsyncScript(
                "import('/assets/layout.js').then((layout) =>"
                    + " arguments[1](layout.computeLayout(arguments[0], 1000, 700, 100, 100)))",
                roundTrips);
    return points.stream()
        .map(point -> (Map<?, ?>) point)
        .map(
            point ->
                new Point(
                    ((Number) point.get("x")).doubleValue(),
                    ((Number) point.get("y")).doubleValue()))
        .toList();
  }
}
