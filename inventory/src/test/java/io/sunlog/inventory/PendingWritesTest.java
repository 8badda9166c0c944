package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Query.EventQuery;
import io.sunlog.statemachine.PendingCommands;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PendingWritesTest {
  /** The set grows, empties, wraps around its buffers and rebuilds its tables many times. */
  @ParameterizedTest
  @ValueSource(ints = {3, 700})
  void longUsedSetGivesTheVerdictsOfANewOne(int testInterval) {
    Random random = new Random(testInterval);
    RandomOperations operations = new RandomOperations(random, 200, 100, 2000);
    InventoryDriver driver = new InventoryDriver();
    PendingCommands used = driver.machine.createPendingCommands();
    NavigableMap<Long, byte[]> pending = new TreeMap<>();
    int conflictCount = 0;
    long id = 0;
    for (int step = 1; step <= 8000; step++) {
      id += 1 + random.nextInt(2);
      byte[] command = CommandCodec.encodeCommand(operations.generateCommand(driver.index));
      pending.put(id, command);
      used.addCommand(id, command);
      while (pending.size() > step % 3000 / 20) {
        Map.Entry<Long, byte[]> oldest = pending.pollFirstEntry();
        driver.machine.apply(++driver.index, 0, oldest.getValue());
        used.removeCommand(oldest.getKey());
      }
      if (step % testInterval != 0) {
        continue;
      }
      PendingCommands expected = driver.machine.createPendingCommands();
      pending.forEach(expected::addCommand);
      for (int count = 0; count < testInterval; count++) {
        if (operations.generateQuery(driver.index) instanceof EventQuery query) {
          byte[] encoded = QueryCodec.encodeQuery(query);
          long throughId = id - random.nextInt(5);
          long conflictId = used.findConflict(encoded, throughId);
          assertThat(conflictId).isEqualTo(expected.findConflict(encoded, throughId));
          conflictCount += Long.signum(conflictId);
        }
      }
    }
    assertThat(conflictCount).isBetween(1000, 6000);
  }
}
