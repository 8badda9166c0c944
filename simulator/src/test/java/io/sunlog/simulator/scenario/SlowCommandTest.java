package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.ELECTION_WON;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.ClientSession;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Bursts of commands that take milliseconds each. */
class SlowCommandTest extends Scenario {
  private static final int SLOW_RECORD_BYTES = 13;
  private static final byte[] SLOW_COMMAND =
      CommandCodec.encodeCommand(new Command.AppendRecord(new byte[SLOW_RECORD_BYTES]));
  private static final int WRITES_PER_SESSION = 1000;

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, LONDON_1})
  void otherClientsWritesPassABurst(int gateway) {
    startSlowCluster(ofMillis(15));
    submitBurst(gateway, 10, SLOW_RECORD_BYTES);
    cluster.runFor(ofMillis(200));
    assertWritesResume(getAllReplicas());
    submitBurst(gateway, 10, SLOW_RECORD_BYTES);
    cluster.runFor(ofMillis(200));
    startRecordLoad(SEOUL, ofMillis(100), 1);
    cluster.runFor(ofSeconds(3));
    assertWritesResume(gateway);
    assertLoadSucceeded(ofSeconds(1));
    assertThat(getEvents(ELECTION_WON)).isEmpty();
    healAndCheckHistory();
  }

  @Test
  void retriesOfABurstDoNotTakeAllCreditsOfItsGateway() {
    startSlowCluster(ofMillis(15));
    ClientSession burstSession = cluster.awaitSession(TOKYO_1);
    repeatAction(
        ofMillis(10),
        () -> {
          for (int count = 0; count < 20; count++) {
            cluster.submitRequest(
                TOKYO_1,
                burstSession.assignSequence(InventoryRequests.appendRecord(SLOW_RECORD_BYTES)));
          }
        });
    cluster.runFor(ofSeconds(12));
    Call last = null;
    while (last == null || !last.isDone()) {
      last =
          cluster.submitRequest(
              TOKYO_1,
              burstSession.assignSequence(InventoryRequests.appendRecord(SLOW_RECORD_BYTES)));
      cluster.runFor(Duration.ZERO);
    }
    assertThat(last.getResponse().getReason()).isEqualTo("overloaded");
    sellSeat(TOKYO_1, SEAT);
  }

  @Test
  void slicedBatchIsAppendedOnceAndInOrderDespiteResends() {
    startSlowCluster(ofMillis(3));
    List<Call> calls = submitBurst(LONDON_1, 1, SLOW_RECORD_BYTES);
    assertThat(calls).map(call -> awaitOk(call).getResponse().getIndex()).isSorted();
    healAndCheckHistory();
    assertThat(cluster.getAppliedEntries())
        .map(AppliedEntry::disposition)
        .doesNotContain(AppliedEntry.Disposition.DUPLICATE);
  }

  @Test
  void burstOfCheapCommandsNeedsOnlyAFewRoundTrips() {
    startSlowCluster(ofMillis(15));
    loadCalls.addAll(submitBurst(TOKYO_1, 10, 1));
    assertLoadSucceeded(ofMillis(200));
  }

  @Test
  void writesResumeAfterARestartThatFollowsSlowCommands() {
    startSlowCluster(ofMillis(15));
    startRecordLoad(TOKYO_1, ofMillis(20), SLOW_RECORD_BYTES);
    cluster.runFor(ofSeconds(20));
    assertLoadSucceeded(ofSeconds(1));
    applyToReplicas(SimulatedReplica::restartProcess, getAllReplicas());
    assertWritesResume(getAllReplicas());
  }

  @Test
  void writesResumeAfterAFirstWindowOfVerySlowCommands() {
    startSlowCluster(ofMillis(60));
    submitBurst(TOKYO_1, 1, SLOW_RECORD_BYTES);
    cluster.runFor(ofMillis(200));
    assertWritesResume(getAllReplicas());
  }

  /** The cheap commands have the first byte and nearly the length of the costly ones. */
  @Test
  @ExpectedToFail(value = "HANG-375", withExceptions = AssertionError.class)
  void writesResumeAfterCostlyCommandsThatResembleCheapOnes() {
    startSlowCluster(ofMillis(40));
    submitBurst(TOKYO_1, 3, SLOW_RECORD_BYTES - 1).forEach(this::awaitOk);
    submitBurst(TOKYO_1, 3, SLOW_RECORD_BYTES);
    cluster.runFor(ofMillis(200));
    assertWritesResume(getAllReplicas());
  }

  private void startSlowCluster(Duration commandDuration) {
    builder.setSegmentBytes(1 << 20);
    builder.setCommandNanos(
        command -> Arrays.equals(command, SLOW_COMMAND) ? commandDuration.toNanos() : 1000);
    startCluster();
  }

  private List<Call> submitBurst(int gateway, int sessionCount, int recordBytes) {
    List<Call> calls = new ArrayList<>();
    for (ClientSession burstSession :
        Stream.generate(() -> cluster.awaitSession(gateway)).limit(sessionCount).toList()) {
      for (int count = 0; count < WRITES_PER_SESSION; count++) {
        calls.add(
            cluster.submitRequest(
                gateway, burstSession.assignSequence(InventoryRequests.appendRecord(recordBytes))));
      }
    }
    return calls;
  }
}
