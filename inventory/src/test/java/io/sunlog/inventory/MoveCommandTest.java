package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MoveCommandTest {
  private static final long MOVED_ID = 1L << 52;

  private final Inventory inventory = new Inventory();

  @Test
  void everyIdIsMovedAndNothingElseChanges() {
    List<Command> expected = createCommands(MOVED_ID);

    assertThat(createCommands(7))
        .map(command -> moveCommand(CommandCodec.encodeCommand(command)))
        .containsExactlyElementsOf(expected.stream().map(CommandCodec::encodeCommand).toList());
  }

  @Test
  void malformedCommandIsUnchanged() {
    assertThat(moveCommand(new byte[] {-1, 7})).containsExactly(-1, 7);
  }

  private byte[] moveCommand(byte[] command) {
    return inventory.moveCommand(command, index -> index == 7 ? MOVED_ID : index);
  }

  private static List<Command> createCommands(long id) {
    var selection = new SeatSelection.Named(new int[] {7});
    return List.of(
        new Command.PurchaseHold("e", "ada", id, "payment"),
        new Command.ReleaseHold("e", "ada", id),
        new Command.ExtendHold("e", "ada", id, 7),
        new Command.RefundOrder("e", "ada", id, new int[] {7}),
        new Command.ExchangeSeats("e", "ada", id, new int[] {3}, selection, "payment", true),
        new Command.ExpireHolds("e", new long[] {6, id}),
        new Command.CreateHold("e", "ada", selection, 7));
  }
}
