package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.DeleteEvent;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Uses the inventory as a host does that holds one lock for each scope. */
final class ConcurrentQueriesTest {
  private static final int COMMAND_COUNT = 30_000;
  private static final int MAX_QUERIES_PER_THREAD = 100_000;

  private static final class ScopeLock {
    int lastIndex;
  }

  private record Answer(int index, byte[] query, byte[] result) {}

  private final StateMachine shared = new Inventory();
  private final Map<Long, ScopeLock> locks = new ConcurrentHashMap<>();
  private final List<byte[]> commands = generateCommands();
  private volatile int appliedIndex;

  @Test
  void answersResultsAndSnapshotsEqualThoseOfOneThread() throws Exception {
    List<byte[]> results = new ArrayList<>();
    List<Future<byte[]>> snapshots = new ArrayList<>();
    List<Answer> answers = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<List<Answer>>> readers =
          List.of(1, 2, 3).stream().map(seed -> threads.submit(() -> runQueries(seed))).toList();
      for (int index = 1; index <= COMMAND_COUNT; index++) {
        byte[] command = commands.get(index - 1);
        ScopeLock lock = getLock(shared.getCommandScope(command));
        synchronized (lock) {
          results.add(shared.apply(index, index, command));
          lock.lastIndex = index;
        }
        appliedIndex = index;
        if (index % 3000 == 0) {
          shared.getDueCommands(index);
          Snapshot snapshot = shared.captureSnapshot();
          snapshots.add(threads.submit(() -> InventoryDriver.writeSnapshot(snapshot)));
        }
      }
      for (Future<List<Answer>> reader : readers) {
        answers.addAll(reader.get());
      }
    }

    assertThat(answers).isNotEmpty();
    Map<Integer, List<Answer>> answersByIndex =
        answers.stream().collect(Collectors.groupingBy(Answer::index));
    StateMachine expected = new Inventory();
    for (int index = 1; index <= COMMAND_COUNT; index++) {
      assertThat(results.get(index - 1))
          .isEqualTo(expected.apply(index, index, commands.get(index - 1)));
      for (Answer answer : answersByIndex.getOrDefault(index, List.of())) {
        assertThat(answer.result()).isEqualTo(expected.executeQuery(answer.query()));
      }
      if (index % 3000 == 0) {
        assertThat(snapshots.removeFirst().get())
            .isEqualTo(InventoryDriver.writeSnapshot(expected.captureSnapshot()));
      }
    }
  }

  private List<Answer> runQueries(int seed) {
    RandomOperations operations = new RandomOperations(new Random(seed), 300, 200, 2000);
    List<Answer> answers = new ArrayList<>();
    while (answers.isEmpty()
        || (appliedIndex < COMMAND_COUNT && answers.size() < MAX_QUERIES_PER_THREAD)) {
      byte[] query = QueryCodec.encodeQuery(operations.generateQuery(appliedIndex));
      byte[] command = CommandCodec.encodeCommand(operations.generateCommand(appliedIndex));
      long scope = shared.getQueryScope(query);
      if (scope != StateMachine.GLOBAL_SCOPE && scope == shared.getCommandScope(command)) {
        ScopeLock lock = getLock(scope);
        synchronized (lock) {
          PendingCommands pending = shared.createPendingCommands();
          pending.addCommand(1, command);
          pending.findConflict(query, 1);
          answers.add(new Answer(lock.lastIndex, query, shared.executeQuery(query)));
        }
      }
    }
    return answers;
  }

  private ScopeLock getLock(long scope) {
    return locks.computeIfAbsent(scope, _ -> new ScopeLock());
  }

  /** Unrelated events are created and deleted throughout, so that the event table is resized. */
  private static List<byte[]> generateCommands() {
    RandomOperations operations = new RandomOperations(new Random(0), 300, 200, 2000);
    List<byte[]> commands = new ArrayList<>();
    for (int index = 0; index < COMMAND_COUNT; index++) {
      commands.add(
          CommandCodec.encodeCommand(
              switch (index % 10) {
                case 0, 1 -> new CreateEvent("e" + index, List.of(new Section("a", 1, 0)), 0, true);
                case 2 -> new DeleteEvent("e" + Math.abs(index - 1002), true);
                default -> operations.generateCommand(index);
              }));
    }
    return commands;
  }
}
