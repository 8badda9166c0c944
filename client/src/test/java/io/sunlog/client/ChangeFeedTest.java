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

class ChangeFeedTest extends ClientFixture {
  private static final Response COMPACTED =
      Responses.createInvalid("log_compacted", "the first index kept is 9");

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
}
