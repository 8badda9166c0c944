package io.sunlog.controller;

import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.PendingSale;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Stream;

/** The sales that an operator has announced, each until measurement takes over from it. */
final class Announcements {
  private static final double HOLD_SECONDS = Controller.SALE_HOLD_MILLIS / 1e3;
  private static final double DUPLICATE_SECONDS = Controller.DUPLICATE_SALE_MILLIS / 1e3;

  /**
   * One sale.
   *
   * @param remainingSeconds the time until it opens; negative afterwards
   * @param holding whether the leader is being moved to, or kept in, its region
   */
  record Sale(int region, double remainingSeconds, boolean holding) {
    boolean isDuplicateOf(Sale other) {
      return region == other.region
          && Math.abs(remainingSeconds - other.remainingSeconds) < DUPLICATE_SECONDS;
    }
  }

  /** In order of opening. */
  private final List<Sale> sales;

  /** The time at which {@link Sale#remainingSeconds} is exact. */
  private long referenceNanos;

  Announcements(List<Sale> sales, long referenceNanos) {
    this.sales = new ArrayList<>(sales);
    this.referenceNanos = referenceNanos;
  }

  List<Sale> listSales(long nowNanos) {
    advanceTime(nowNanos);
    return List.copyOf(sales);
  }

  /** Describes {@code pendingSales}, and those of this object's sales that are not among them. */
  List<Explanation.AnnouncedSale> describeSales(
      Regions regions, List<PendingSale> pendingSales, long nowNanos) {
    List<Sale> pending =
        pendingSales.stream()
            .map(
                sale ->
                    new Sale(
                        regions.findRegion(sale.region()),
                        (sale.openingNanos() - nowNanos) / 1e9,
                        false))
            .toList();
    return Stream.concat(
            pending.stream(),
            listSales(nowNanos).stream()
                .filter(sale -> pending.stream().noneMatch(sale::isDuplicateOf)))
        .sorted(Comparator.comparingDouble(Sale::remainingSeconds))
        .map(
            sale ->
                new Explanation.AnnouncedSale(
                    regions.getName(sale.region()), sale.remainingSeconds()))
        .toList();
  }

  /** Returns false if too many sales are announced already. */
  boolean addSale(int region, long delayNanos, long nowNanos) {
    advanceTime(nowNanos);
    Sale sale = new Sale(region, delayNanos / 1e9, false);
    sales.removeIf(sale::isDuplicateOf);
    if (sales.size() >= Controller.MAX_ANNOUNCEMENT_COUNT) {
      return false;
    }
    sales.add(sale);
    sales.sort(Comparator.comparingDouble(Sale::remainingSeconds));
    return true;
  }

  void cancelSales(int region) {
    sales.removeIf(sale -> sale.region() == region);
  }

  void cancelHoldingSales() {
    sales.removeIf(Sale::holding);
  }

  /**
   * Returns the region that should lead now, or none. A sale is confirmed, and needs its
   * announcement no longer, once it is open and its demand is measured.
   *
   * @param hasDemand whether a region has the measured demand of a sale
   * @param getLeadSeconds how long before its opening the move to a region must start
   */
  int findDueRegion(long nowNanos, IntPredicate hasDemand, IntToDoubleFunction getLeadSeconds) {
    advanceTime(nowNanos);
    sales.removeIf(sale -> sale.remainingSeconds() <= 0 && hasDemand.test(sale.region()));
    if (sales.isEmpty()) {
      return Regions.NO_REGION;
    }
    Sale next = sales.getFirst();
    if (!next.holding() && next.remainingSeconds() > getLeadSeconds.applyAsDouble(next.region())) {
      return Regions.NO_REGION;
    }
    sales.set(0, new Sale(next.region(), next.remainingSeconds(), true));
    return next.region();
  }

  private void advanceTime(long nowNanos) {
    double elapsed = (nowNanos - referenceNanos) / 1e9;
    referenceNanos = nowNanos;
    sales.replaceAll(
        sale -> new Sale(sale.region(), sale.remainingSeconds() - elapsed, sale.holding()));
    sales.removeIf(sale -> sale.remainingSeconds() < -HOLD_SECONDS);
  }
}
