package io.sunlog.server;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import io.sunlog.node.TrainingCluster;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Holds seats in a {@link TrainingCluster}. A process would otherwise load and link code on its
 * protocol thread when it first leads, expires a hold or captures a snapshot, while every write
 * waits.
 */
final class WarmUp {
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private WarmUp() {}

  /** Starts the warm-up on a thread of its own, unless this process has done so before. */
  static void startOnce() {
    if (STARTED.compareAndSet(false, true)) {
      Thread.ofPlatform().name("sunlog-warm-up").daemon().start(WarmUp::runTraining);
    }
  }

  static TrainingCluster.Coverage runTraining() {
    TrainingCluster.Workload workload =
        new TrainingCluster.Workload(
            new InventoryFactory(),
            List.of(encodeEvent("read"), encodeEvent("written")),
            QueryCodec.encodeQuery(new Query.GetSeat("read", 0)),
            encodeHold("read"),
            encodeHold("written"));
    return new TrainingCluster(workload).runTraining();
  }

  private static byte[] encodeEvent(String eventId) {
    return CommandCodec.encodeCommand(
        new Command.CreateEvent(eventId, List.of(new Section("all", 1, 0)), 0, true));
  }

  private static byte[] encodeHold(String eventId) {
    return CommandCodec.encodeCommand(
        new Command.CreateHold(eventId, "buyer", new SeatSelection.Named(new int[] {0}), 1));
  }
}
