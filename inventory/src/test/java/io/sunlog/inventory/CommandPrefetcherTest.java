package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.statemachine.StateMachine;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class CommandPrefetcherTest {
  @Property(tries = 20, seed = "1")
  void prefetchingChangesNoResultAndNoSnapshot(@ForAll long seed) {
    Random random = new Random(seed);
    RandomOperations operations = new RandomOperations(random, 300, 150, 200);
    int version = 1 + random.nextInt(4);
    StateMachine plain = new InventoryDriver().enableVersion(version).machine;
    InventoryDriver driver = new InventoryDriver().enableVersion(version);
    for (long index = 0; index < 4000; ) {
      if (random.nextInt(10) == 0) {
        driver = driver.copyThroughSnapshot(); // Its events have not derived their owners.
      }
      StateMachine prefetching = driver.machine;
      byte[][] commands = new byte[1 + random.nextInt(100)][];
      long[] scopes = new long[commands.length];
      for (int offset = 0; offset < commands.length; offset++) {
        byte[] command = CommandCodec.encodeCommand(operations.generateCommand(index + offset));
        if (random.nextInt(20) == 0) {
          command[random.nextInt(command.length)] = (byte) random.nextInt();
        }
        commands[offset] = command;
        // Another event's scope stands for a collision of their hashes.
        scopes[offset] =
            plain.getCommandScope(commands[random.nextInt(10) == 0 ? offset / 2 : offset]);
      }
      prefetching.prefetchCommands(commands, scopes);
      for (byte[] command : commands) {
        index++;
        // A session suppresses a resent command.
        if (random.nextInt(10) != 0) {
          assertThat(prefetching.apply(index, 100 * index, command))
              .isEqualTo(plain.apply(index, 100 * index, command));
        }
      }
    }
    assertThat(InventoryDriver.writeSnapshot(driver.machine.captureSnapshot()))
        .isEqualTo(InventoryDriver.writeSnapshot(plain.captureSnapshot()));
  }

  @Example
  void evictedEventIsNeitherChangedNorKeptInMemory() {
    InventoryDriver driver = new InventoryDriver();
    Inventory inventory = (Inventory) driver.machine;
    driver.applyCommand(new Command.CreateEvent("e", List.of(new Section("a", 9, 0)), 0, true));
    WeakReference<Event> evicted = new WeakReference<>(inventory.findEvent("e"));
    byte[][] commands = new byte[2][];
    Arrays.setAll(
        commands,
        _ ->
            CommandCodec.encodeCommand(
                new Command.CreateOrder("e", "b", new SeatSelection.Named(new int[] {1}), "")));
    inventory.prefetchCommands(
        commands, Arrays.stream(commands).mapToLong(inventory::getCommandScope).toArray());

    inventory.getPager().orElseThrow().setResidentLimit(0);
    inventory.getPager().orElseThrow().evictUnits();
    System.gc();

    assertThat(evicted.refersTo(null)).isTrue();
    assertThat(ResultCodec.decodeResult(inventory.apply(2, 0, commands[0])))
        .isInstanceOf(Result.Sold.class);
    assertThat(ResultCodec.decodeResult(inventory.apply(3, 0, commands[1])))
        .isEqualTo(new Result.Rejected(Rejection.SEAT_UNAVAILABLE));
  }
}
