package io.sunlog.client;

import static io.sunlog.client.FakeReplica.OK;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.LogPage;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChangeFeedTest extends ClientFixture {
  private static final Response COMPACTED =
      Responses.createInvalid("log_compacted", "the first index kept is 9");

  private static final Duration OUTAGE_TIMEOUT = Duration.ofSeconds(2);

  private FakeReplica near;
  private FakeReplica far;

  @BeforeEach
  void startReplicas() throws Exception {
    near = startReplica("near", 0);
    far = startReplica("far", FAR_MILLIS);
    near.feedHandler = request -> List.of(createPage(3, 1, 2));
    far.feedHandler = request -> List.of(createPage(request.getFrom() + 1, request.getFrom()));
  }

  private static Response createPage(long nextIndex, long... indexes) {
    LogPage.Builder page = LogPage.newBuilder().setNextIndex(nextIndex);
    for (long index : indexes) {
      page.addEntries(LogEntry.newBuilder().setIndex(index));
    }
    return OK.toBuilder().setLogPage(page).build();
  }

  private static List<Long> pollIndexes(ChangeFeed feed) throws InterruptedException {
    return feed.pollEntries(Duration.ofSeconds(40)).stream().map(LogEntry::getIndex).toList();
  }

  @Test
  void continuesAtTheNextIndexWhenTheReplicaDies() throws Exception {
    try (ChangeFeed feed = connectClient().openChangeFeed(0)) {
      assertThat(pollIndexes(feed)).containsExactly(1L, 2L);
      near.close();
      assertThat(pollIndexes(feed)).containsExactly(3L);
      assertThat(feed.getNextIndex()).isEqualTo(4);
    }
  }

  /** HANG-703. The replicas still answer the probes. */
  @ParameterizedTest
  @ValueSource(strings = {"unauthenticated", "untrusted_certificate"})
  void refusedCredentialsEndTheFeedOnlyOnceEveryReplicaHasRefusedThem(String reason)
      throws Exception {
    near.feedHandler = request -> List.of(Responses.createInvalid(reason, "refused"));
    SunlogClient client = connectClient();
    waitUntil(() -> client.getReachableReplicas().size() == 2);
    waitUntilNearest(client, "near");
    try (ChangeFeed feed = client.openChangeFeed(5)) {
      assertThat(pollIndexes(feed)).containsExactly(5L);
    }

    far.feedHandler = near.feedHandler;
    try (ChangeFeed feed = client.openChangeFeed(5)) {
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageContaining(reason);
    }
  }

  @Test
  void continuesAtTheNextIndexWhenTheReplicaIsPaused() throws Exception {
    try (ChangeFeed feed = connectClient().openChangeFeed(1)) {
      assertThat(pollIndexes(feed)).containsExactly(1L, 2L);
      near.pauseRequests();
      assertThat(pollIndexes(feed)).containsExactly(3L);
    }
  }

  @Test
  void pageThatWaitedForTheStallTimeoutDoesNotMakeTheFeedCaughtUp() throws Exception {
    Duration stallTimeout = Duration.ofSeconds(1);
    near.feedHandler = request -> List.of(createPage(8, 7), createPage(9, 8));
    far.feedHandler = near.feedHandler;
    var request = ReadLogRequest.newBuilder().setFrom(7).build();
    try (ChangeFeed feed = new ChangeFeed(connectClient(), request, stallTimeout)) {
      assertThat(pollIndexes(feed)).containsExactly(7L);
      Thread.sleep(2 * stallTimeout.toMillis());

      assertThat(pollIndexes(feed)).containsExactly(8L);

      assertThat(feed.isCaughtUp()).isFalse();
    }
  }

  /** Behind a slow link, old pages that reach the log's former end arrive steadily. */
  @Test
  void pageBeforeTheReplicasReportedCommitIndexDoesNotMakeTheFeedCaughtUp() throws Exception {
    for (FakeReplica replica : List.of(near, far)) {
      replica.commitIndex = 8;
      replica.feedHandler = request -> List.of(createPage(8, 7), createPage(9, 8));
    }
    try (ChangeFeed feed = connectClient().openChangeFeed(7)) {
      assertThat(pollIndexes(feed)).containsExactly(7L);
      assertThat(feed.isCaughtUp()).isFalse();

      assertThat(pollIndexes(feed)).containsExactly(8L);
      assertThat(feed.isCaughtUp()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "no_leader", "paused", "unreachable"})
  void reportsOneReplicasCompactionWhateverTheStateOfAnother(String fault) throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    SunlogClient client = connectClient();
    switch (fault) {
      case "no_leader" -> far.ready = false;
      case "paused" -> far.pauseRequests();
      case "unreachable" -> far.close();
      default -> {}
    }
    try (ChangeFeed feed = client.openChangeFeed(5)) {
      assertThatThrownBy(() -> pollIndexes(feed))
          .hasMessage("invalid: log_compacted: the first index kept is 9");
      assertThat(feed.getNextIndex()).isEqualTo(5);
      assertThat(far.feedStartIndexes).isEmpty();
    }
  }

  @Test
  void reportsAnOutageWhileTheHolderOfAnIndexHasNeverAnswered() throws Exception {
    var healthyHandler = far.feedHandler;
    near.feedHandler = request -> List.of(Responses.createUnknown("timeout", "no peer answers"));
    far.pauseRequests();
    try (ChangeFeed feed = openFeed(connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT)), 5)) {
      for (int count = 0; count < 2; count++) {
        assertThatThrownBy(() -> pollIndexes(feed))
            .hasMessageStartingWith("unknown: feed_unavailable");
      }
      near.feedHandler = healthyHandler;
      assertThat(pollIndexes(feed)).containsExactly(5L);
    }
  }

  @Test
  void skipsOnlyTheIndexesThatARecoveryNames() throws Exception {
    Response.Builder page = createPage(91, 1, 2, 90).toBuilder();
    var recovery = page.getLogPageBuilder().getEntriesBuilder(2).getRecoveryBuilder();
    recovery.setLastKeptIndex(3);
    Response incomplete = page.build();
    recovery.setLastKeptIndex(2);
    Response complete = page.build();
    near.feedHandler = request -> List.of(incomplete);
    far.feedHandler = request -> List.of(complete);
    try (ChangeFeed feed = connectClient().openChangeFeed(1)) {
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageContaining("index 90; expected 3");
      assertThat(pollIndexes(feed)).containsExactly(1L, 2L, 90L);
    }
  }

  @Test
  void reportsAGapAndThenContinuesElsewhere() throws Exception {
    near.feedHandler = request -> List.of(createPage(4, 1, 3));
    try (ChangeFeed feed = connectClient().openChangeFeed(1)) {
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageContaining("index 3; expected 2");
      assertThat(pollIndexes(feed)).containsExactly(1L);
    }
  }

  @Test
  void resumesAFilteredFeedAfterTheSkippedEntries() throws Exception {
    near.feedHandler = request -> List.of(createPage(10), createPage(20, 12, 15));
    var request = ReadLogRequest.newBuilder().setFrom(1).setEvent("e").build();
    try (ChangeFeed feed = connectClient().openChangeFeed(request)) {
      assertThat(pollIndexes(feed)).containsExactly(12L, 15L);
      near.close();
      assertThat(pollIndexes(feed)).containsExactly(20L);
    }
  }

  @Test
  void leavesAReplicaThatAnswersProbesButSendsNoPage() throws Exception {
    try (ChangeFeed feed = openFeed(connectClient(), 1)) {
      assertThat(pollIndexes(feed)).containsExactly(1L, 2L);
      near.feedHandler = request -> List.of();
      assertThat(pollIndexes(feed)).containsExactly(3L);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no_leader", "silent", "lagging"})
  void reportsAnOutageAndThenContinues(String fault) throws Exception {
    var healthyHandler = far.feedHandler;
    List<Response> responses =
        switch (fault) {
          case "silent" -> List.of();
          case "lagging" -> List.of(createPage(5));
          default -> List.of(Responses.createUnknown(fault, "resend"));
        };
    near.feedHandler = request -> responses;
    far.feedHandler = near.feedHandler;
    try (ChangeFeed feed = openFeed(connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT)), 5)) {
      assertThatThrownBy(() -> pollIndexes(feed))
          .hasMessageStartingWith("unknown: feed_unavailable")
          .hasMessageContaining("at index 5");
      assertThat(feed.isCaughtUp()).isFalse();
      near.feedHandler = healthyHandler;
      far.feedHandler = healthyHandler;
      assertThat(pollIndexes(feed)).containsExactly(5L);
    }
  }

  @Test
  void reportsAnOutageWhenNoReplicaIsReachable() throws Exception {
    try (ChangeFeed feed = openFeed(connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT)), 5)) {
      near.close();
      far.close();
      assertThatThrownBy(() -> pollIndexes(feed))
          .hasMessageStartingWith("unknown: feed_unavailable");
    }
  }

  @Test
  void isCaughtUpOnlyBeyondTheIndexOfTheResponse() throws Exception {
    near.feedHandler = request -> List.of(createPage(7, 6), createPage(8, OK.getIndex()));
    try (ChangeFeed feed = connectClient().openChangeFeed(6)) {
      assertThat(pollIndexes(feed)).containsExactly(6L);
      assertThat(feed.isCaughtUp()).isFalse();
      assertThat(pollIndexes(feed)).containsExactly(7L);
      assertThat(feed.isCaughtUp()).isTrue();
    }
  }

  private static ChangeFeed openFeed(SunlogClient client, long from) {
    var request = ReadLogRequest.newBuilder().setFrom(from).build();
    return new ChangeFeed(client, request, OUTAGE_TIMEOUT.dividedBy(2));
  }
}
