package io.sunlog.core.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.ApplierFixture;
import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.state.durable.ReplicatedLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** LOSS-313. The scenarios only invert a reported digest, so they compare no forked entries. */
class TailDigestsTest {
  private static final int LAST_INDEX = 4;
  private static final int NO_FORK = 0;

  @ParameterizedTest(name = "fork at {0}, range ({1}, {2}]")
  @CsvSource({
    "1, 1, 4, true",
    "2, 1, 4, false",
    "3, 1, 4, false",
    "4, 1, 4, false",
    "4, 1, 3, true"
  })
  void digestsDifferOnlyIfTheRangeHasAForkedEntry(
      int forkIndex, int startIndex, int lastIndex, boolean expectedEqual) {
    long digest = createDigests(NO_FORK).findDigest(startIndex, lastIndex);
    long forkedDigest = createDigests(forkIndex).findDigest(startIndex, lastIndex);

    assertThat(digest).isNotEqualTo(Digests.NONE);
    assertThat(forkedDigest == digest).isEqualTo(expectedEqual);
  }

  @Test
  void emptyOrIncompleteRangeHasNoDigest() {
    TailDigests digests = createDigests(NO_FORK);

    assertThat(digests.findDigest(LAST_INDEX, LAST_INDEX)).isEqualTo(Digests.NONE);
    assertThat(digests.findDigest(1, LAST_INDEX + 1)).isEqualTo(Digests.NONE);
  }

  /** The entry at {@code forkIndex} has the usual term and time, but another payload. */
  private static TailDigests createDigests(int forkIndex) {
    ReplicatedLog log = ApplierFixture.createFixture(new EchoStateMachine()).log();
    for (int index = 1; index <= LAST_INDEX; index++) {
      log.appendReceived(
          LogEntry.create(index, 1, 0, new Payload.NoOp(index == forkIndex ? 1 : 0)));
    }
    return new TailDigests(log);
  }
}
