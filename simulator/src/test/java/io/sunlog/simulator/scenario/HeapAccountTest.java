package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.memory.HeapShares;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.node.storage.FileSystem;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClusterBuilder;
import io.sunlog.simulator.cluster.SimulatedCluster;
import io.sunlog.simulator.cluster.SimulatedNetwork;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.cluster.SimulatedTopology;
import io.sunlog.statemachine.Pager;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The heap that a replica retains stays within its account, and that within its bound, while the
 * replica executes, replays and catches up. The simulator compares all results and answers.
 */
class HeapAccountTest {
  private static final long HEAP_BYTES = 64 << 20;
  private static final long LIMIT_BYTES = HeapShares.computeResidentLimit(HEAP_BYTES);

  /** The last event and the growth of one write can each exceed the two limits. */
  private static final long MAX_ACCOUNT_BYTES = 3 * LIMIT_BYTES + (12 << 20);

  /** The log's cache, the sessions, and the answers that are on their way. */
  private static final long OTHER_BYTES = 6 << 20;

  private static final int STEPS_PER_MEASUREMENT = 100;

  private final RetainedHeap heap = new RetainedHeap(HeapAccountTest::isOutsideReplica);
  private final List<Request> writes = new ArrayList<>();
  private SimulatedCluster cluster;
  private LargeOperations operations;
  private ClientId clientId;
  private long stepCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("heap.seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void retainedHeapStaysWithinTheAccount(int seed) throws IOException {
    SplittableRandom random = new SplittableRandom(seed);
    operations = new LargeOperations(random.split());
    int leader = startCluster(seed);
    SimulatedReplica lagging = cluster.getReplica((leader + 1) % 3);
    runRequests(leader, createWrites(listEvents().mapToObj(LargeOperations::createEvent)));

    // Without a snapshot, only a spill can free the changed parts.
    lagging.hangDiskQueue(DiskRequest.Queue.SNAPSHOT);
    for (int round = 0; round < 4; round++) {
      List<Request> requests =
          createWrites(
              Stream.concat(
                  listEvents()
                      .filter(_ -> random.nextBoolean())
                      .mapToObj(operations::createBitmapWrite),
                  Stream.generate(operations::drawCommand).limit(50)));
      Stream.generate(operations::drawQuery)
          .limit(20)
          .forEach(query -> requests.add(createRead(query)));
      random.ints(20, 0, writes.size()).forEach(index -> requests.add(writes.get(index)));
      runRequests(leader, requests);
    }
    awaitEqualStates();
    assertThat(lagging.getFileSystem().listFiles()).anyMatch(name -> name.contains("spill"));

    lagging.killProcess();
    lagging.repairDiskSpeed();
    runRequests(leader, createWrites(listEvents().mapToObj(operations::createBitmapWrite)));
    lagging.startProcess();
    awaitEqualStates();
    runRequests(
        lagging.getIndex(),
        Stream.generate(operations::drawQuery).limit(60).map(HeapAccountTest::createRead).toList());

    cluster.runFor(ofSeconds(2));
    assertThat(lagging.getFileSystem().listFiles()).noneMatch(name -> name.contains("spill"));
  }

  private int startCluster(int seed) {
    cluster =
        new ClusterBuilder()
            .setSeed(seed)
            .setTopology(SimulatedTopology.createUniform(3, 2))
            .setHeapSizes(_ -> HEAP_BYTES)
            .setVolumeSizes(_ -> 1L << 40)
            .startCluster();
    int leader = cluster.awaitReady();
    cluster.runFor(ofSeconds(2));
    Call issue = cluster.awaitCall(cluster.submitRequest(leader, new Request.IssueClientId()));
    clientId = ((Outcome.ClientIdIssued) issue.getOutcome()).clientId();
    return cluster.awaitReady();
  }

  private static IntStream listEvents() {
    return IntStream.range(0, LargeOperations.EVENT_COUNT);
  }

  private List<Request> createWrites(Stream<Command> commands) {
    int firstIndex = writes.size();
    commands.forEach(
        command ->
            writes.add(
                new Request.Write(
                    new Payload.ClientCommand(
                        clientId, writes.size() + 1, 1, CommandCodec.encodeCommand(command)))));
    return new ArrayList<>(writes.subList(firstIndex, writes.size()));
  }

  private static Request createRead(Query query) {
    return new Request.Read(QueryCodec.encodeQuery(query), null);
  }

  /**
   * Submits all {@code requests} at once, and resends the refused ones until each has an answer.
   */
  private void runRequests(int gateway, List<Request> requests) {
    List<Call> calls = requests.stream().map(item -> cluster.submitRequest(gateway, item)).toList();
    runCheckedUntil("all answers", () -> calls.stream().allMatch(Call::isDone));
    List<Request> refused = new ArrayList<>();
    for (int index = 0; index < calls.size(); index++) {
      Outcome outcome = calls.get(index).getOutcome();
      if (outcome.equals(new Outcome.Unknown(Outcome.Reason.OVERLOADED))
          || outcome.equals(Outcome.Unknown.LIMITED)) {
        refused.add(requests.get(index));
        continue;
      }
      assertThat(outcome).isInstanceOfAny(Outcome.Written.class, Outcome.Answered.class);
      if (requests.get(index) instanceof Request.Write write) {
        operations.recordResult(
            CommandCodec.decodeCommand(write.command().command()),
            ResultCodec.decodeResult(((Outcome.Written) outcome).result()));
      }
    }
    if (!refused.isEmpty()) {
      assertThat(refused).hasSizeLessThan(requests.size());
      cluster.runFor(ofMillis(10));
      runRequests(gateway, refused);
    }
  }

  private void awaitEqualStates() {
    long index = cluster.getStatus(cluster.findLeader()).commitIndex();
    runCheckedUntil(
        "all to apply index " + index,
        () -> IntStream.range(0, 3).allMatch(i -> cluster.getStatus(i).appliedIndex() >= index));
  }

  private void runCheckedUntil(String description, BooleanSupplier condition) {
    cluster.awaitCondition(
        description,
        () -> {
          boolean measures = ++stepCount % STEPS_PER_MEASUREMENT == 0;
          cluster.getReplicas().stream()
              .filter(SimulatedReplica::isRunning)
              .forEach(replica -> checkAccount(replica, measures));
          return condition.getAsBoolean();
        });
  }

  private void checkAccount(SimulatedReplica replica, boolean measures) {
    Pager pager = replica.getPager();
    long accountBytes = pager.getResidentBytes() + pager.getUnsavedBytes();
    assertThat(accountBytes).isLessThan(MAX_ACCOUNT_BYTES);
    if (measures) {
      assertThat(heap.measureBytes(replica)).isLessThan(accountBytes + OTHER_BYTES);
    }
  }

  /** These lead to the disks' content, the checkers' reference state or another replica. */
  private static boolean isOutsideReplica(Object object) {
    String name = object.getClass().getName();
    return object instanceof FileSystem
        || object instanceof FileSystem.File
        || object instanceof SimulatedReplica
        || object instanceof SimulatedNetwork
        || object instanceof SimulatedCluster
        || object instanceof Call
        || name.equals("io.sunlog.simulator.cluster.Environment")
        || name.startsWith("io.sunlog.simulator.invariant.");
  }
}
