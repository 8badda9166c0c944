package io.sunlog.core.execution;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskEvent;
import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.CommandBatchBuilder;
import io.sunlog.core.model.log.Payload;
import io.sunlog.statemachine.Pager;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SequencedSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HANG-706: a replica is far behind, and only a part of the units that it needs fits in memory. */
class PrefetchWindowTest {
  private static final int COMMAND_COUNT = 200_000;
  private static final int COMMANDS_PER_ENTRY = 50;
  private static final int HOT_UNIT_COUNT = 50;
  private static final int COLD_UNIT_COUNT = 4_000;

  private final ApplierFixture fixture = ApplierFixture.createFixture(new EchoStateMachine());
  private final StateLoads loads = fixture.applier().getLoads();

  /** In the order of their last use. */
  private final SequencedSet<String> residentUnits = new LinkedHashSet<>();

  /** By scope, the index of its latest hint. The eviction of this test ignores them. */
  private final Map<Long, Long> upcomingIndexes = new HashMap<>();

  private final Pager pager = createPager();
  private int capacity;

  @ParameterizedTest
  @ValueSource(ints = {500, 2_000})
  void fewEntriesWaitForALoad(int residentUnitCount) {
    capacity = residentUnitCount;
    loads.setPager(pager);
    int[] units = appendCommands();

    int demandLoadCount = 0;
    for (int appliedIndex = 0; appliedIndex < COMMAND_COUNT; appliedIndex++) {
      if (appliedIndex % COMMANDS_PER_ENTRY == 0) {
        loads.prefetchEntries(appliedIndex);
        completeLoads();
      }
      String unit = Integer.toString(units[appliedIndex]);
      if (!residentUnits.contains(unit)) {
        demandLoadCount++;
        loads.loadForEntry(pager, List.of(unit));
        completeLoads();
      }
      residentUnits.addLast(unit);
    }

    // A tenth of the commands are for cold units.
    assertThat(demandLoadCount).isLessThan(COMMAND_COUNT / 400);
  }

  @Test
  void pagerLearnsTheLastIndexOfEachScopeInTheRangeAlsoIfItIsResident() {
    capacity = Integer.MAX_VALUE;
    loads.setPager(pager);
    int[] units = appendCommands();
    Arrays.stream(units).mapToObj(Integer::toString).forEach(residentUnits::add);

    loads.prefetchEntries(0);

    int entryCount = Math.ceilDiv((int) new PrefetchWindow().getLastIndex(), COMMANDS_PER_ENTRY);
    Map<Long, Long> expectedIndexes = new HashMap<>();
    for (int slot = 0; slot < entryCount * COMMANDS_PER_ENTRY; slot++) {
      expectedIndexes.put(
          (long) units[slot], (slot / COMMANDS_PER_ENTRY + 1L) * COMMANDS_PER_ENTRY);
    }
    assertThat(upcomingIndexes).isEqualTo(expectedIndexes);
  }

  /** Returns the unit of each command, which is also its scope. */
  private int[] appendCommands() {
    Random random = new Random(1);
    int[] units = new int[COMMAND_COUNT];
    CommandBatchBuilder builder = new CommandBatchBuilder();
    for (int slot = 0; slot < COMMAND_COUNT; slot++) {
      units[slot] =
          random.nextInt(10) == 0
              ? 1 + HOT_UNIT_COUNT + random.nextInt(COLD_UNIT_COUNT)
              : 1 + random.nextInt(HOT_UNIT_COUNT);
      builder.addCommand(
          new Payload.ScheduledCommand(Integer.toString(units[slot]).getBytes(UTF_8)), units[slot]);
      if ((slot + 1) % COMMANDS_PER_ENTRY == 0) {
        fixture.log().appendBatch(1, builder.build(BatchOrigin.NONE), null);
      }
    }
    return units;
  }

  private void completeLoads() {
    List<DiskRequest> requests = List.copyOf(fixture.diskRequests());
    fixture.diskRequests().clear();
    for (DiskRequest request : requests) {
      var load = (DiskRequest.LoadUnits) request;
      load.units().forEach(residentUnits::addLast);
      while (residentUnits.size() > capacity) {
        residentUnits.removeFirst();
      }
      loads.completeLoad(new DiskEvent.UnitsLoaded(load, null));
    }
  }

  private Pager createPager() {
    return (Pager)
        Proxy.newProxyInstance(
            Pager.class.getClassLoader(),
            new Class<?>[] {Pager.class},
            (_, method, arguments) ->
                switch (method.getName()) {
                  case "isFullyResident", "isSnapshotOverdue" -> false;
                  case "isScopeResident" -> residentUnits.contains(arguments[0].toString());
                  case "findCommandLoads" -> List.of(new String((byte[]) arguments[0], UTF_8));
                  case "recordUpcomingScope" ->
                      upcomingIndexes.put((Long) arguments[0], (Long) arguments[1]);
                  case "getUnitBytes" -> 1L;
                  case "hashCode" -> 0;
                  case "equals" -> true;
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
