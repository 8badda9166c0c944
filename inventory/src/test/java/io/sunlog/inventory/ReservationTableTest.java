package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReservationTableTest {
  private final ReservationTable table = new ReservationTable(ReservationKind.ORDER);

  @ParameterizedTest
  @ValueSource(ints = {7, 300, 2500})
  void listsIndexedAndUnindexedReservationsOfABuyer(int searchInterval) {
    Map<Long, Reservation> expected = new TreeMap<>();
    SplittableRandom random = new SplittableRandom(1);

    for (long id = 1; id <= 5000; id++) {
      Reservation added = new Reservation(id, "buyer-" + random.nextInt(9), new int[] {1}, 0, "");
      table.addReservation(added);
      expected.put(id, added);
      Reservation removed = expected.remove(id - random.nextInt(random.nextBoolean() ? 3 : 1000));
      if (removed != null) {
        table.removeReservation(removed);
      }

      if (id % searchInterval == 0) {
        assertThat(listIds(added.buyer()))
            .isEqualTo(
                expected.values().stream()
                    .filter(item -> item.buyer().equals(added.buyer()))
                    .map(Reservation::id)
                    .toList());
      }
    }
  }

  private List<Long> listIds(String buyer) {
    List<Long> ids = new ArrayList<>();
    for (Reservation next = table.findNextOfBuyer(buyer, 0);
        next != null;
        next = table.findNextOfBuyer(buyer, next.id())) {
      ids.add(next.id());
    }
    return ids;
  }
}
