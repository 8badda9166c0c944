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
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void triesAnotherReplicaForACompactedIndex() throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    try (ChangeFeed feed = connectClient().openChangeFeed(5)) {
      assertThat(pollIndexes(feed)).containsExactly(5L);
      assertThat(near.feedStartIndexes).containsExactly(5L);
    }
  }

  @Test
  void failsWhenEveryReplicaHasCompactedTheIndex() throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    far.feedHandler = near.feedHandler;
    try (ChangeFeed feed = connectClient().openChangeFeed(5)) {
      assertThatThrownBy(() -> pollIndexes(feed))
          .hasMessage("invalid: log_compacted: the first index kept is 9");
      assertThat(feed.getNextIndex()).isEqualTo(5);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no_leader", "silent", "unreachable"})
  void reportsTheCompactionAlthoughAReplicaIsIsolated(String fault) throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    far.feedHandler =
        request ->
            fault.equals("silent") ? List.of() : List.of(Responses.createUnknown(fault, "resend"));
    try (ChangeFeed feed = openFeed(connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT)), 5)) {
      far.ready = false;
      if (fault.equals("unreachable")) {
        far.close();
      }
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageStartingWith("invalid: log_compacted");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"no_leader", "paused"})
  void waitsForAnIsolatedReplicaThatRetainsTheIndex(String fault) throws Exception {
    var healthyHandler = far.feedHandler;
    near.feedHandler = request -> List.of(COMPACTED);
    SunlogClient client = connectWithIsolatedReplica(5, 5);
    waitUntil(() -> client.getReachableReplicas().size() == 2);
    try (ChangeFeed feed = openFeed(client, 5)) {
      if (fault.equals("paused")) {
        far.pauseRequests();
      }
      for (int count = 0; count < 3; count++) {
        assertThatThrownBy(() -> pollIndexes(feed))
            .hasMessageStartingWith("unknown: feed_unavailable")
            .hasMessageContaining("retains the index");
      }
      far.feedHandler = healthyHandler;
      far.resumeRequests();
      assertThat(pollIndexes(feed)).containsExactly(5L);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 4", "6, 20"})
  void doesNotWaitForAnIsolatedReplicaThatLacksTheIndex(long firstIndex, long commitIndex)
      throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    try (ChangeFeed feed = openFeed(connectWithIsolatedReplica(firstIndex, commitIndex), 5)) {
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageStartingWith("invalid: log_compacted");
    }
  }

  @Test
  void doesNotWaitForAnIndexThatARecoveryLost() throws Exception {
    Response lost = COMPACTED.toBuilder().setLogPage(LogPage.newBuilder().setLostAfter(3)).build();
    near.feedHandler = request -> List.of(lost);
    try (ChangeFeed feed = openFeed(connectWithIsolatedReplica(1, 20), 5)) {
      assertThatThrownBy(() -> pollIndexes(feed)).hasMessageStartingWith("invalid: log_compacted");
    }
  }

  @Test
  @ExpectedToFail(value = "OTHER-36", withExceptions = AssertionError.class)
  void waitsForAHolderThatHasNeverAnsweredTheClient() throws Exception {
    near.feedHandler = request -> List.of(COMPACTED);
    far.pauseRequests();
    try (ChangeFeed feed = openFeed(connectWithIsolatedReplica(1, 20), 5)) {
      assertThatThrownBy(() -> pollIndexes(feed))
          .hasMessageStartingWith("unknown: feed_unavailable");
    }
  }

  /** Connects while {@link #far} has the given indexes but no leader. */
  private SunlogClient connectWithIsolatedReplica(long firstIndex, long commitIndex)
      throws InterruptedException {
    far.firstFeedIndex = firstIndex;
    far.commitIndex = commitIndex;
    far.ready = false;
    far.feedHandler = request -> List.of(Responses.createUnknown("no_leader", "resend"));
    return connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT));
  }

  @Test
  void waitsForAReadyReplicaThatMayHaveACompactedIndex() throws Exception {
    var healthyHandler = far.feedHandler;
    near.feedHandler = request -> List.of(COMPACTED);
    far.feedHandler = request -> List.of(Responses.createUnknown("overloaded", "resend"));
    try (ChangeFeed feed = openFeed(connectClient(createOptions().setTimeout(OUTAGE_TIMEOUT)), 5)) {
      for (int count = 0; count < 2; count++) {
        assertThatThrownBy(() -> pollIndexes(feed))
            .hasMessageStartingWith("unknown: feed_unavailable");
      }
      far.feedHandler = healthyHandler;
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
