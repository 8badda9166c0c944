package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.ExpireHolds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ExpiryScheduleTest {
  private static final long DUE_MILLIS = 100;

  private final ExpirySchedule schedule = new ExpirySchedule();
  private final Map<Long, Reservation> holds = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {500, 20_000})
  void findsTheDueHoldsAfterRemovalsAndExtensions(int searchInterval) {
    for (long id = 1; id <= 40_000; id++) {
      addHold(id);
      Reservation removed = holds.remove(id - random.nextInt(random.nextBoolean() ? 5 : 12_000));
      if (removed != null) {
        schedule.removeHold(removed);
        if (random.nextBoolean()) {
          addHold(removed.id());
        }
      }

      if (id % searchInterval == 0) {
        assertThat(listDueIds()).isNotEmpty().isEqualTo(listExpectedIds());
      }
    }
  }

  private void addHold(long id) {
    Reservation hold = new Reservation(id, "buyer", new int[] {1}, random.nextInt(1000), "");
    holds.put(id, hold);
    schedule.addHold("event", hold);
  }

  private long[] listDueIds() {
    return schedule.getDueCommands(DUE_MILLIS, _ -> false).stream()
        .flatMapToLong(
            command -> Arrays.stream(((ExpireHolds) CommandCodec.decodeCommand(command)).holdIds()))
        .toArray();
  }

  private long[] listExpectedIds() {
    return holds.values().stream()
        .filter(hold -> hold.deadlineMillis() <= DUE_MILLIS)
        .sorted(
            Comparator.comparingLong(Reservation::deadlineMillis)
                .thenComparingLong(Reservation::id))
        .mapToLong(Reservation::id)
        .toArray();
  }
}
