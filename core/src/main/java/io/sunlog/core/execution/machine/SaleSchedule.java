package io.sunlog.core.execution.machine;

import io.sunlog.core.tuning.Controller;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * The announced sales in the applied log, in order of opening. A past one stays until its slot is
 * needed, so no reading of a clock deletes an announcement.
 */
public record SaleSchedule(List<Sale> sales) {
  static final SaleSchedule EMPTY = new SaleSchedule(List.of());

  /** Exceeds the limit, as a leader whose wall clock is fast counts pending sales as past. */
  private static final int SLOT_COUNT = 3 * Controller.MAX_ANNOUNCEMENT_COUNT;

  /**
   * One announcement.
   *
   * @param replica the first replica of its region
   * @param openingMillis the UTC time at which it opens
   */
  public record Sale(int replica, long openingMillis) {
    boolean replacesSale(Sale other) {
      return replica == other.replica
          && Math.abs(openingMillis - other.openingMillis) < Controller.DUPLICATE_SALE_MILLIS;
    }
  }

  /** Returns whether the limit on sales that are pending at {@code wallTimeMillis} admits it. */
  boolean hasCapacityFor(Sale sale, long wallTimeMillis) {
    return countOtherPendingSales(sale, wallTimeMillis) < Controller.MAX_ANNOUNCEMENT_COUNT;
  }

  /**
   * Returns whether {@code addedCount} new sales, which include {@code sale}, could evict one that
   * is pending at {@code wallTimeMillis}.
   */
  public boolean mayEvictPendingSale(Sale sale, long addedCount, long wallTimeMillis) {
    return countOtherPendingSales(sale, wallTimeMillis) + addedCount > SLOT_COUNT;
  }

  private long countOtherPendingSales(Sale sale, long wallTimeMillis) {
    long endedMillis = wallTimeMillis - Controller.SALE_HOLD_MILLIS;
    return sales.stream()
        .filter(other -> other.openingMillis() > endedMillis && !sale.replacesSale(other))
        .count();
  }

  SaleSchedule addSale(Sale sale) {
    List<Sale> next =
        Stream.concat(sales.stream().filter(other -> !sale.replacesSale(other)), Stream.of(sale))
            .sorted(Comparator.comparingLong(Sale::openingMillis))
            .toList();
    return new SaleSchedule(next.stream().skip(Math.max(0, next.size() - SLOT_COUNT)).toList());
  }

  SaleSchedule cancelSales(int replica) {
    return new SaleSchedule(sales.stream().filter(sale -> sale.replica() != replica).toList());
  }
}
