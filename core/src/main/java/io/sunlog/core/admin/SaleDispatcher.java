package io.sunlog.core.admin;

import io.sunlog.core.execution.Applier;
import io.sunlog.core.execution.machine.SaleSchedule.Sale;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.state.context.ReplicaContext;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.PendingSale;
import java.util.ArrayList;
import java.util.List;

/** Passes each sale in the applied state to the leader's controller, shortly before it opens. */
final class SaleDispatcher {
  private static final long DISPATCH_LEAD_MILLIS = 2 * Controller.SALE_LEAD_MILLIS;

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
      if (!getSales().contains(sale)) {
        controller.cancelAnnouncements(getRegion(sale));
        dispatchedSales.removeIf(other -> other.replica() == sale.replica());
      }
    }
    dispatchedSales.retainAll(dueSales);
    for (Sale sale : dueSales) {
      long delayNanos = computeDelayNanos(sale, context.getWallTimeMillis());
      if (!dispatchedSales.contains(sale)
          && controller.announceSale(getRegion(sale), delayNanos, context.getNowNanos())) {
        dispatchedSales.add(sale);
      }
    }
  }

  /** Returns the sales that have yet to open. */
  List<PendingSale> listPendingSales() {
    long timeMillis = context.getWallTimeMillis();
    return getSales().stream()
        .filter(sale -> sale.openingMillis() > timeMillis)
        .map(
            sale ->
                new PendingSale(
                    getRegion(sale), context.getNowNanos() + computeDelayNanos(sale, timeMillis)))
        .toList();
  }

  private List<Sale> listDueSales(long leadMillis) {
    long timeMillis = context.getWallTimeMillis();
    return getSales().stream()
        .filter(
            sale ->
                sale.openingMillis() <= timeMillis + leadMillis
                    && sale.openingMillis() > timeMillis - Controller.SALE_HOLD_MILLIS)
        .toList();
  }

  private static long computeDelayNanos(Sale sale, long timeMillis) {
    return (sale.openingMillis() - timeMillis) * Timeouts.MILLISECOND;
  }

  private List<Sale> getSales() {
    return applier.getOperatorState().getSales().sales();
  }

  private String getRegion(Sale sale) {
    return context.getMembership().getRegion(sale.replica());
  }
}
