package io.sunlog.core.execution;

import io.sunlog.core.log.Payload;
import io.sunlog.core.tuning.Controller;
import io.sunlog.statemachine.Snapshot;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The announced sales in the applied log, in order of opening. A past one stays until the limit
 * needs its slot, so no reading of a clock deletes an announcement.
 */
public record SaleSchedule(List<Sale> sales) {
  static final SaleSchedule EMPTY = new SaleSchedule(List.of());

  /**
   * One announcement.
   *
   * @param replica the first replica of its region
   * @param openingMillis the cluster time at which it opens
   */
  public record Sale(int replica, long openingMillis) {
    public boolean replacesSale(Sale other) {
      return replica == other.replica
          && Math.abs(openingMillis - other.openingMillis) < Controller.DUPLICATE_SALE_MILLIS;
    }
  }

  SaleSchedule applyAction(Payload.OperatorAction action) {
    List<Sale> next = new ArrayList<>(sales);
    Long openingMillis = action.openingMillis();
    if (action.kind() == Payload.OperatorAction.Kind.CANCEL_ANNOUNCEMENTS) {
      next.removeIf(sale -> sale.replica() == action.replica());
    } else if (openingMillis != null) {
      Sale sale = new Sale(action.replica(), openingMillis);
      next.removeIf(sale::replacesSale);
      next.add(sale);
      next.sort(Comparator.comparingLong(Sale::openingMillis));
      if (next.size() > Controller.MAX_ANNOUNCEMENT_COUNT) {
        next.removeFirst();
      }
    }
    return new SaleSchedule(List.copyOf(next));
  }

  Snapshot captureSnapshot() {
    return output -> {
      output.writeByte(sales.size());
      for (Sale sale : sales) {
        output.writeByte(sale.replica());
        output.writeLong(sale.openingMillis());
      }
    };
  }

  static SaleSchedule restoreSnapshot(DataInputStream input) throws IOException {
    List<Sale> sales = new ArrayList<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      sales.add(new Sale(input.readByte(), input.readLong()));
    }
    return new SaleSchedule(List.copyOf(sales));
  }
}
