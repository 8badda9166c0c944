package io.sunlog.core.execution.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.execution.EchoStateMachine;
import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.FeedRecord;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.support.Limits;
import io.sunlog.statemachine.PartialReplay;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** LOSS-262. The unknown results are large, so the intact sessions drop others earlier. */
class ReplayGapsTest {
  private static final int UNKNOWN_RESULT_BYTES = 600;
  private static final Limits LIMITS =
      new Limits.Builder()
          .setSessionWindow(8)
          .setMaxSessionCount(3)
          .setMaxSessionBytes(1000)
          .build();

  private static final class EchoReplay implements PartialReplay {
    @Override
    public Optional<byte[]> applyCommand(long index, long logTimeMillis, byte[] command) {
      return Optional.of(command).filter(result -> result.length < UNKNOWN_RESULT_BYTES);
    }

    @Override
    public void skipCommand(byte[] command) {}
  }

  @Test
  void noRecordOfResentAndReorderedWritesDiffers() {
    int knownCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      knownCount += countKnownRecords(new Random(seed));
    }
    assertThat(knownCount).isGreaterThan(2000);
  }

  private static int countKnownRecords(Random random) {
    SessionTable intact = new SessionTable(LIMITS);
    ReplayGaps gaps =
        new ReplayGaps(new SessionTable(LIMITS), new EchoStateMachine(), new EchoReplay());
    int knownCount = 0;
    for (long index = 10; index < 60; index++) {
      long sequence = index / 4 + random.nextInt(4);
      byte[] command = new byte[sequence % 5 == 0 ? UNKNOWN_RESULT_BYTES : 1];
      var payload =
          new Payload.ClientCommand(new ClientId(1, random.nextInt(3)), sequence, 0, command);
      SessionTable.Execution expected = intact.applyCommand(index, payload, () -> command);
      SessionTable.Execution actual = gaps.applyCommand(index, index, index, 0, payload);
      var applied =
          new AppliedEntry(
              LogEntry.create(index, 1, 0, payload), actual.disposition(), actual.result());
      if (!gaps.splitRecord(FeedRecord.of(applied)).isEmpty()) {
        assertThat(actual).usingRecursiveComparison().isEqualTo(expected);
        knownCount++;
      }
    }
    return knownCount;
  }
}
