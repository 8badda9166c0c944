package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.statemachine.PartialReplay;
import io.sunlog.statemachine.StateMachine;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** LOSS-262. A state with a damaged event gives the results of its intact twin, or none. */
final class PartialInventoryReplayTest {
  private static final String DAMAGED = "e0";
  private static final String MARKER = "payment-in-the-damaged-event";
  private static final int EVENT_COUNT = 12;
  private static final long LARGE_BUDGET_BYTES = 1L << 40;

  private InventoryDriver intact = createInventory();

  @Test
  void onlyTheWritesThatDependOnTheDamagedEventHaveNoResult() throws IOException {
    intact.applyCommand(new Command.CreateGroup("tour", 1));
    joinGroup("e1", "tour");
    joinGroup("e2", "tour");
    PartialReplay replay = openDamagedCopy(LARGE_BUDGET_BYTES, 0);

    assertThat(applyToBoth(replay, createOrder(DAMAGED, "ana"))).isFalse();
    assertThat(applyToBoth(replay, createOrder("e3", "ana"))).isTrue();
    assertThat(applyToBoth(replay, createOrder("e1", "ben"))).isTrue();
    assertThat(applyToBoth(replay, new Command.AppendRecord(new byte[1]))).isTrue();
    var bundle = List.<EventCommand>of(createOrder("e1", "ana"), createOrder(DAMAGED, "ana"));
    assertThat(applyToBoth(replay, new Command.Transaction(bundle))).isFalse();
    assertThat(applyToBoth(replay, createOrder("e1", "eva"))).isFalse();
    assertThat(applyToBoth(replay, createOrder("e2", "ana"))).isFalse();
    assertThat(applyToBoth(replay, createOrder("e3", "ben"))).isTrue();
  }

  @Test
  void writeNearTheBudgetHasNoResult() throws IOException {
    PartialReplay replay = openDamagedCopy(intact.machine.getModelledBytes() + 1, 0);

    assertThat(applyToBoth(replay, createOrder(DAMAGED, "ana"))).isFalse();
    assertThat(applyToBoth(replay, createOrder("e1", "ana"))).isFalse();
    assertThat(applyToBoth(replay, new Command.SetOnSale("e2", false))).isTrue();
  }

  @Test
  void noResultOfRandomCommandsDiffers() throws IOException {
    int knownCount = 0;
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      intact = createInventory();
      for (int count = 0; count < 40; count++) {
        intact.applyCommand(generateCommand(random, /* firstEvent= */ 1));
      }
      long sizeBytes = intact.machine.getModelledBytes();
      long budgetBytes =
          random.nextBoolean() ? LARGE_BUDGET_BYTES : sizeBytes + random.nextInt(999);
      PartialReplay replay =
          random.nextBoolean()
              ? openDamagedCopy(budgetBytes, 0)
              : openDamagedCopy(LARGE_BUDGET_BYTES, budgetBytes);
      for (int count = 0; count < 100; count++) {
        knownCount += applyToBoth(replay, generateCommand(random, /* firstEvent= */ 0)) ? 1 : 0;
      }
    }
    assertThat(knownCount).isBetween(10_000, 28_000);
  }

  @Test
  void noCommandAddsMoreThanItsEstimate() {
    intact.enableVersion(4);
    RandomOperations operations = new RandomOperations(new Random(1), 3000, 20, 200);
    for (int count = 0; count < 20_000; count++) {
      Command command = operations.generateCommand(intact.index);
      long sizeBytes = intact.machine.getModelledBytes();
      intact.applyCommand(command);
      assertThat(intact.machine.getModelledBytes() - sizeBytes)
          .isLessThan(PartialInventoryReplay.estimateMaxGrowthBytes(command));
    }
  }

  private static InventoryDriver createInventory() {
    InventoryDriver driver = new InventoryDriver().enableVersion(4);
    for (int number = 0; number < EVENT_COUNT; number++) {
      driver.applyCommand(createEvent("e" + number));
    }
    driver.applyCommand(new CreateOrder(DAMAGED, "ana", new BestAvailable(1, "", true), MARKER));
    return driver;
  }

  private PartialReplay openDamagedCopy(long memoryBudgetBytes, long diskBudgetBytes)
      throws IOException {
    byte[] bytes = InventoryDriver.writeSnapshot(intact.machine.captureSnapshot());
    bytes[new String(bytes, StandardCharsets.ISO_8859_1).indexOf(MARKER)] ^= 1;
    StateMachine copy =
        new InventoryFactory()
            .openSnapshot(new StoredArray(bytes, 0, bytes.length, new AtomicInteger()));
    for (StateMachine machine : List.of(intact.machine, copy)) {
      machine.enableVersion(4);
      machine.setMemoryBudget(memoryBudgetBytes);
      machine.setDiskBudget(diskBudgetBytes);
    }
    return copy.getPager().orElseThrow().startPartialReplay().orElseThrow();
  }

  /** Returns whether the damaged state has a result, which must then be the intact one's. */
  private boolean applyToBoth(PartialReplay replay, Command command) {
    byte[] encoded = CommandCodec.encodeCommand(command);
    byte[] expected = intact.machine.apply(++intact.index, 0, encoded);
    Optional<byte[]> result = replay.applyCommand(intact.index, 0, encoded);
    result.ifPresent(bytes -> assertThat(bytes).as("%s", command).isEqualTo(expected));
    return result.isPresent();
  }

  private Command generateCommand(Random random, int firstEvent) {
    String eventId = "e" + random.nextInt(firstEvent, EVENT_COUNT);
    String groupId = "g" + random.nextInt(2);
    return switch (random.nextInt(20)) {
      case 0 -> new Command.CreateGroup(groupId, random.nextInt(3));
      case 1 -> new Command.UpdateGroup(groupId, random.nextInt(3));
      case 2 -> new Command.DeleteGroup(groupId);
      case 3, 4, 5 ->
          new Command.UpdateEvent(eventId, null, null, null, random.nextInt(4) == 0 ? "" : groupId);
      case 6 -> new Command.DeleteEvent(eventId, random.nextBoolean());
      case 7 -> createEvent(eventId);
      case 8 -> new Command.AppendToStream(groupId, 0L, random.nextBoolean(), new byte[1]);
      case 9, 10 ->
          new Command.Transaction(
              Stream.generate(() -> generateSale(random, firstEvent)).limit(2).toList());
      default -> generateSale(random, firstEvent);
    };
  }

  private EventCommand generateSale(Random random, int firstEvent) {
    String eventId = "e" + random.nextInt(firstEvent, EVENT_COUNT);
    String buyer = random.nextBoolean() ? "ana" : "ben";
    return random.nextInt(4) == 0
        ? new Command.RefundOrder(eventId, buyer, intact.index - random.nextInt(10))
        : createOrder(eventId, buyer);
  }

  private void joinGroup(String eventId, String groupId) {
    intact.applyCommand(new Command.UpdateEvent(eventId, null, null, null, groupId));
  }

  private static CreateEvent createEvent(String eventId) {
    return new CreateEvent(eventId, List.of(new Section("s", 6, 0)), 0, true);
  }

  private static CreateOrder createOrder(String eventId, String buyer) {
    return new CreateOrder(eventId, buyer, new BestAvailable(1, "", true), "");
  }
}
