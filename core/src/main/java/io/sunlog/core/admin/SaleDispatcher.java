package io.sunlog.core.admin;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.PendingSale;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Passes each sale in the applied state to the leader's controller, shortly before it opens. */
final class SaleDispatcher {
  private static final long DISPATCH_LEAD_MILLIS = 2 * Controller.SALE_LEAD_MILLIS;

  /** A scheduled sale that leaves the timetable this close to its time counts as opened. */
  private static final long OPENING_TOLERANCE_MILLIS = 500;

  /** {@code scheduled} is true if the state machine announced it, and false for an operator. */
  private record Sale(String region, long openingMillis, boolean scheduled) {}

  private final ReplicaContext context;
  private final Applier applier;
  private final Controller controller;

  /** The due sales that the controller has received, and may since have ended. */
  private final List<Sale> dispatchedSales = new ArrayList<>();

  SaleDispatcher(ReplicaContext context, Applier applier, Controller controller) {
    this.context = context;
    this.applier = applier;
    this.controller = controller;
  }

  /** If {@code hasCurrentState}, the controller knows the sales that its predecessor acted on. */
  void startLeadership(boolean hasCurrentState) {
    dispatchedSales.clear();
    if (hasCurrentState) {
      dispatchedSales.addAll(listDueSales(Controller.SALE_LEAD_MILLIS));
    }
  }

  void dispatchDueSales() {
    List<Sale> dueSales = listDueSales(DISPATCH_LEAD_MILLIS);
    for (Sale sale : List.copyOf(dispatchedSales)) {
      if (isCancelled(sale)) {
        controller.cancelAnnouncements(sale.region());
        dispatchedSales.removeIf(other -> other.region().equals(sale.region()));
      }
    }
    dispatchedSales.retainAll(dueSales);
    for (Sale sale : dueSales) {
      long delayNanos = computeDelayMillis(sale) * Timeouts.MILLISECOND;
      if (!dispatchedSales.contains(sale)
          && controller.announceSale(sale.region(), delayNanos, context.getNowNanos())) {
        dispatchedSales.add(sale);
      }
    }
  }

  /** Returns the sales that have yet to open, within the limit of an announcement. */
  List<PendingSale> listPendingSales() {
    List<PendingSale> pending = new ArrayList<>();
    for (Sale sale : listSales()) {
      long delayMillis = computeDelayMillis(sale);
      if (delayMillis > 0
          && (!sale.scheduled() || delayMillis <= Controller.MAX_SALE_DELAY_MILLIS)) {
        pending.add(
            new PendingSale(
                sale.region(), context.getNowNanos() + delayMillis * Timeouts.MILLISECOND));
      }
    }
    return pending;
  }

  /** Returns whether a sale in this replica's region is about to open, or has just opened. */
  boolean isOpeningNear() {
    String region = context.getMembership().getRegion(context.getSelf());
    return listSales().stream()
        .anyMatch(
            sale ->
                sale.region().equals(region)
                    && Math.abs(computeDelayMillis(sale)) <= Controller.SALE_LEAD_MILLIS);
  }

  private boolean isCancelled(Sale sale) {
    return !listSales().contains(sale)
        && (!sale.scheduled() || computeDelayMillis(sale) > OPENING_TOLERANCE_MILLIS);
  }

  /**
   * A scheduled sale is due only once the controller acts on it, as it may replace the region's
   * previous one there.
   */
  private List<Sale> listDueSales(long leadMillis) {
    return listSales().stream()
        .filter(
            sale -> {
              long delayMillis = computeDelayMillis(sale);
              return delayMillis <= (sale.scheduled() ? Controller.SALE_LEAD_MILLIS : leadMillis)
                  && delayMillis > -Controller.SALE_HOLD_MILLIS;
            })
        .toList();
  }

  private long computeDelayMillis(Sale sale) {
    return sale.openingMillis()
        - (sale.scheduled() ? context.getMedianWallTimeMillis() : context.getWallTimeMillis());
  }

  private List<Sale> listSales() {
    var membership = context.getMembership();
    return Stream.concat(
            applier.getOperatorState().getSales().sales().stream()
                .map(
                    sale ->
                        new Sale(
                            membership.getRegion(sale.replica()), sale.openingMillis(), false)),
            applier.getTimetable().announcements().stream()
                .filter(sale -> hasRegion(sale.region()))
                .map(sale -> new Sale(sale.region(), sale.startMillis(), true)))
        .toList();
  }

  private boolean hasRegion(String region) {
    return context.getMembership().members().stream()
        .anyMatch(member -> member.region().equals(region));
  }
}
