package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class BuyerSummaryTest {
  private static final String AGENCY = "agency";
  private final ReservationTable table = new ReservationTable(ReservationKind.ORDER);

  @Test
  void buyerLimitReadsNoReservationsOfALargeBuyer() {
    for (int count = 0; count < 2000; count++) {
      assertThat(table.countSeatsOfBuyer(AGENCY)).isEqualTo(count);
      table.addReservation(new Reservation(count + 1, AGENCY, new int[] {count}, 0, ""));
    }

    assertThat(table.getReadCount()).isLessThan(2000);
  }

  @Test
  void repeatedPurchaseReadsAtMostOneOrderOfALargeBuyer() {
    int orderCount = 2000;
    for (int holdId = 1; holdId <= orderCount; holdId++) {
      table.addReservation(new Reservation(5000 + holdId, AGENCY, new int[] {0}, 0, "", holdId));
    }
    assertThat(table.findOrderOfHold(AGENCY, 4000)).isNull();
    long initialReadCount = table.getReadCount();

    for (int holdId = 1; holdId <= 4000; holdId++) {
      assertThat(getId(table.findOrderOfHold(AGENCY, holdId)))
          .isEqualTo(holdId <= Limits.MAX_SEARCHED_ORDERS ? 5000 + holdId : 0);
    }

    assertThat(table.getReadCount() - initialReadCount).isLessThanOrEqualTo(orderCount);
  }

  /** The buyers' orders grow past the search limit, and then all end, twice. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answersEqualThoseOfAScan(boolean equalHashes) {
    List<String> buyers = equalHashes ? findBuyersWithEqualHashes() : List.of("ada", "bob");
    List<Reservation> orders = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 1; step <= 20_000; step++) {
      String buyer = buyers.get(random.nextInt(2));
      if (orders.isEmpty() || random.nextInt(10) < (step % 10_000 < 4000 ? 9 : 1)) {
        long holdId = random.nextInt(4) == 0 ? 0 : step;
        orders.add(new Reservation(100_000 + step, buyer, new int[] {1}, 0, "", holdId));
        table.addReservation(orders.getLast());
      } else if (random.nextInt(5) == 0) {
        int index = random.nextInt(orders.size());
        table.replaceSeats(
            orders.get(index), IntStream.rangeClosed(0, random.nextInt(4)).toArray());
        orders.set(index, table.findReservation(orders.get(index).id()));
      } else {
        table.removeReservation(orders.remove(random.nextInt(orders.size())));
      }
      if (step % 10 == 0) {
        assertAnswers(orders, buyer, Math.max(0, step - random.nextInt(1500)));
      }
    }
  }

  private void assertAnswers(List<Reservation> orders, String buyer, long holdId) {
    List<Reservation> own = orders.stream().filter(order -> order.buyer().equals(buyer)).toList();
    assertThat(table.countSeatsOfBuyer(buyer))
        .isEqualTo(own.stream().mapToInt(order -> order.seats().length).sum());
    Reservation expected =
        own.stream()
            .limit(Limits.MAX_SEARCHED_ORDERS)
            .filter(order -> holdId > 0 && order.holdId() == holdId)
            .findFirst()
            .orElse(null);
    assertThat(getId(table.findOrderOfHold(buyer, holdId))).isEqualTo(getId(expected));
  }

  private static long getId(Reservation reservation) {
    return reservation == null ? 0 : reservation.id();
  }

  private static List<String> findBuyersWithEqualHashes() {
    Map<Integer, String> buyersByHash = new HashMap<>();
    for (SplittableRandom random = new SplittableRandom(1); ; ) {
      String buyer = Long.toHexString(random.nextLong());
      String earlier = buyersByHash.put(ByteSlice.encodeText(buyer).hashCode(), buyer);
      if (earlier != null) {
        return List.of(earlier, buyer);
      }
    }
  }
}
