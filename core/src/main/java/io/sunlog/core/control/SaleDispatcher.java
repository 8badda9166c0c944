package io.sunlog.core.control;

import io.sunlog.core.apply.Applier;
import io.sunlog.core.context.ReplicaContext;
import io.sunlog.core.execution.SaleSchedule.Sale;
import io.sunlog.core.support.Timeouts;
import io.sunlog.core.tuning.Controller;
import io.sunlog.core.tuning.PendingSale;
import java.util.ArrayList;
import java.util.List;

/** Passes each sale in the applied state to the leader's controller, shortly before it opens. */
final class SaleDispatcher {
  private static final long DISPATCH_LEAD_MILLIS = 2 * Controller.SALE_LEAD_MILLIS;

  private final ReplicaContext context;
  private final Applier applier;
  private final HostReports hosts;
  private final Controller controller;

  /** The due sales that the controller has received, and may since have ended. */
  private final List<Sale> dispatchedSales = new ArrayList<>();

  SaleDispatcher(
      ReplicaContext context, Applier applier, HostReports hosts, Controller controller) {
    this.context = context;
    this.applier = applier;
    this.hosts = hosts;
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
    removeLoggedSalesFromController();
    List<Sale> dueSales = listDueSales(DISPATCH_LEAD_MILLIS);
    for (Sale sale : List.copyOf(dispatchedSales)) {
      if (!getSales().contains(sale)) {
        controller.cancelAnnouncements(getRegion(sale));
        dispatchedSales.removeIf(other -> other.replica() == sale.replica());
      }
    }
    dispatchedSales.retainAll(dueSales);
    for (Sale sale : dueSales) {
      long delayNanos = computeDelayNanos(sale, hosts.getClusterTimeMillis());
      if (!dispatchedSales.contains(sale)
          && controller.announceSale(getRegion(sale), delayNanos, context.getNowNanos())) {
        dispatchedSales.add(sale);
      }
    }
  }

  /** Returns the sales that have yet to open. */
  List<PendingSale> listPendingSales() {
    long timeMillis = hosts.getClusterTimeMillis();
    return getSales().stream()
        .filter(sale -> sale.openingMillis() > timeMillis)
        .map(
            sale ->
                new PendingSale(
                    getRegion(sale), context.getNowNanos() + computeDelayNanos(sale, timeMillis)))
        .toList();
  }

  /** Returns the controller's sales that are neither in the applied state nor about to open. */
  List<PendingSale> listUnloggedSales() {
    return controller.listSales(context.getNowNanos()).stream()
        .filter(sale -> precedesDispatch(sale) && !isLogged(sale))
        .toList();
  }

  /** Once the log has a region's sales from before protocol 3, it is their only record. */
  private void removeLoggedSalesFromController() {
    List<PendingSale> sales = controller.listSales(context.getNowNanos());
    for (String region : sales.stream().map(PendingSale::region).distinct().toList()) {
      if (sales.stream()
          .filter(sale -> sale.region().equals(region))
          .allMatch(sale -> precedesDispatch(sale) && isLogged(sale))) {
        controller.cancelAnnouncements(region);
      }
    }
  }

  /** Returns whether {@code sale} opens too late to have been dispatched by any leader. */
  private boolean precedesDispatch(PendingSale sale) {
    return sale.openingNanos() - context.getNowNanos()
        > 2 * DISPATCH_LEAD_MILLIS * Timeouts.MILLISECOND;
  }

  private boolean isLogged(PendingSale sale) {
    long openingMillis =
        hosts.getClusterTimeMillis()
            + (sale.openingNanos() - context.getNowNanos()) / Timeouts.MILLISECOND;
    return getSales().stream()
        .filter(logged -> getRegion(logged).equals(sale.region()))
        .anyMatch(logged -> logged.replacesSale(new Sale(logged.replica(), openingMillis)));
  }

  private List<Sale> listDueSales(long leadMillis) {
    long timeMillis = hosts.getClusterTimeMillis();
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
    return applier.getState().getSaleSchedule().sales();
  }

  private String getRegion(Sale sale) {
    return context.getMembership().getRegion(sale.replica());
  }
}
