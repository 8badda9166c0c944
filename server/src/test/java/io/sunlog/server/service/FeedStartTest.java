package io.sunlog.server.service;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FeedStartTest {
  @Test
  void retentionOfAtMostHalfOfThePeersExpiresNoIndex() {
    assertThat(FeedStart.findMajorityRetainedIndex(List.of())).isOne();
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(1L, 500L))).isOne();
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(500L, 1L, 1L))).isOne();
  }

  @Test
  void indexExpiresOnceAReplicationQuorumHasDeletedIt() {
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(1L, 1L, 1L, 1L, 1L, 1L, 500L, 600L)))
        .isOne();
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(1L, 1L, 1L, 1L, 1L, 400L, 500L, 600L)))
        .isEqualTo(400);
  }

  @Test
  void indexExpiresOnceMostPeersHaveDeletedIt() {
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(500L))).isEqualTo(500);
    assertThat(FeedStart.findMajorityRetainedIndex(List.of(400L, 1L, 500L))).isEqualTo(400);
  }
}
