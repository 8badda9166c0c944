package io.sunlog.core.tuning;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.quorum.Membership.Member;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TuningPolicyTest {
  private static final Membership MEMBERSHIP =
      new Membership(
          List.of(new Member("a-1", "a"), new Member("a-2", "a"), new Member("b-1", "b")));

  @ParameterizedTest
  @CsvSource({
    "CONTROLLER_ENABLED, 0, no effect while the controller is paused",
    "PINNED_LEADERS, 4, no effect while the leader is pinned in b",
    "PINNED_LEADERS, 2, ''",
    "EXCLUDED_LEADERS, 3, no effect while a is excluded from leading",
    "EXCLUDED_LEADERS, 5, ''",
    "PINNED_REPLICATION_QUORUM, 2, ''",
    "PINNED_REPLICATION_QUORUM, 3, no effect on the replication quorum while that is pinned to 3"
  })
  void describesWhatImpairsAnAnnouncement(
      TuningPolicy.Setting setting, int value, String expected) {
    assertThat(
            TuningPolicy.AUTOMATIC
                .withValue(setting, value)
                .describeAnnouncementConflict(MEMBERSHIP, "a"))
        .isEqualTo(expected);
  }
}
