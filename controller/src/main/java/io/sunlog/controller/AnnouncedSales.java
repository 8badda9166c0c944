package io.sunlog.controller;

import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.tuning.ExportedState;
import java.util.Arrays;
import java.util.List;

/**
 * Reads the announcements from the state that the leader sends to every replica. It is thread-safe.
 */
public final class AnnouncedSales {
  private record Decoded(ExportedState state, List<Announcements.Sale> sales) {}

  private final int replicaCount;
  private final Regions regions;

  /** Every client polls the status, and the state changes about once a second. */
  private volatile Decoded latest = new Decoded(ExportedState.NONE, List.of());

  public AnnouncedSales(Membership membership) {
    replicaCount = membership.getReplicaCount();
    regions = new Regions(membership);
  }

  /** Returns the sales that are pending at {@code nowNanos}, earliest first. */
  public List<Explanation.AnnouncedSale> listSales(ExportedState state, long nowNanos) {
    Decoded decoded = latest;
    if (!Arrays.equals(decoded.state().encoded(), state.encoded())) {
      decoded =
          new Decoded(
              state,
              ControllerState.decodeOrCreate(state.encoded(), replicaCount, regions.getCount())
                  .sales());
      latest = decoded;
    }
    return new Announcements(decoded.sales(), state.exportNanos())
        .describeSales(regions, state.pendingSales(), nowNanos);
  }
}
