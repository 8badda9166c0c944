package io.sunlog.server;

import io.sunlog.core.log.Payload;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.util.List;

/**
 * Expires a hold in a temporary inventory. The first real expiry would otherwise initialize its
 * classes, and so discard the compiled code that applies commands, on all replicas at once. See
 * journal/capacity.md.
 */
final class ExpiryWarmUp {
  private ExpiryWarmUp() {}

  static void expireOneHold() {
    Inventory inventory = new Inventory();
    Command event = new Command.CreateEvent("event", List.of(new Section("all", 1, 0)), 0, true);
    Command hold =
        new Command.CreateHold("event", "buyer", new SeatSelection.Named(new int[] {0}), 1);
    inventory.apply(1, 0, CommandCodec.encodeCommand(event));
    inventory.apply(2, 0, CommandCodec.encodeCommand(hold));
    var expiry = new Payload.ScheduledCommand(inventory.getDueCommands(1000).getFirst());
    inventory.apply(3, 1000, expiry.command());
  }
}
