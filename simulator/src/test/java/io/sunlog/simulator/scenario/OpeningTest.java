package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sale opens as a step at one region's two gateways. Each write is a new buyer's. */
class OpeningTest extends Scenario {
  private static final int EVERYDAY_RATE = 8000;
  private static final int PEAK_RATE = 500_000;
  private static final long COMMAND_NANOS = 1000;

  /** The longer intervals of pacing at a high rate, and the execution of one batch. */
  private static final Duration MAX_PACING_DELAY = ofMillis(15);

  /** The commit of a larger index window, by a leader in Seoul whose neighbors have failed. */
  private static final Duration INDEX_WINDOW_GROWTH = ofMillis(200);

  private final SplittableRandom random = new SplittableRandom(SEED);
  private long issueIndex;

  @BeforeEach
  void startMeasuredCluster() {
    builder.setSegmentBytes(1 << 24).setCommandNanos(_ -> COMMAND_NANOS);
    startCluster();
    issueIndex = cluster.getStatus(TOKYO_1).commitIndex();
  }

  @ParameterizedTest(name = "{0} a second at replica {1} and the next")
  @CsvSource({"200000," + FRANKFURT_1, PEAK_RATE + "," + TOKYO_1, PEAK_RATE + "," + FRANKFURT_1})
  void stepIsNeitherRefusedNorDelayed(int rate, int firstGateway) {
    startSaleLoad(EVERYDAY_RATE, firstGateway);
    cluster.runFor(ofMillis(500));
    Duration everydayLatency = finishLoad();

    startSaleLoad(rate, firstGateway);
    cluster.runFor(ofMillis(250));

    assertThat(finishLoad()).isLessThan(everydayLatency.plus(MAX_PACING_DELAY));
  }

  @Test
  void backlogOfAFailoverIsNotRefusedAndDrainsAtTheRateOfExecution() {
    startSaleLoad(PEAK_RATE, FRANKFURT_1);
    cluster.runFor(ofMillis(1200));
    applyToReplicas(SimulatedReplica::pauseProcess, TOKYO_1, TOKYO_2);
    long faultNanos = cluster.getNowNanos();
    awaitElection();
    Duration outage = Duration.ofNanos(cluster.getNowNanos() - faultNanos);
    cluster.runFor(ofMillis(300));
    Duration longest = finishLoad();

    startSaleLoad(EVERYDAY_RATE, FRANKFURT_1);
    cluster.runFor(ofMillis(100));
    Duration everydayLatency = finishLoad();
    Duration execution =
        longest.multipliedBy(PEAK_RATE / 4 * COMMAND_NANOS).dividedBy(1_000_000_000);
    assertThat(longest)
        .isLessThan(outage.plus(everydayLatency).plus(execution).plus(INDEX_WINDOW_GROWTH));
  }

  private void startSaleLoad(int rate, int firstGateway) {
    repeatAction(
        ofMillis(2),
        () -> {
          for (int count = 0; count < rate / 500; count++) {
            loadCalls.add(
                cluster.submitRequest(
                    firstGateway + count % 2,
                    count % 8 < 2 ? createWrite() : new Request.ReadBarrier()));
          }
        });
  }

  /** Returns a write that has 62 bytes in its batch, as in the benchmark. */
  private Request createWrite() {
    byte[] command =
        CommandCodec.encodeCommand(
            new Command.PurchaseHold(EVENT_ID, "buyer-of-the-opening", 1, "payment-0123456789"));
    return new Request.Write(
        new Payload.ClientCommand(new ClientId(issueIndex, random.nextLong()), 1, 0, command));
  }

  /** Asserts that each call of the load was answered, and returns the longest latency. */
  private Duration finishLoad() {
    stopLoad();
    awaitStatus("all calls to end", status -> status.pendingRequestCount() == 0);
    List<Call> calls = List.copyOf(loadCalls);
    loadCalls.clear();
    assertThat(calls.stream().filter(call -> call.getOutcome() instanceof Outcome.Unknown).count())
        .as("unknown outcomes among %d", calls.size())
        .isZero();
    return calls.stream().map(Call::getLatency).max(Comparator.naturalOrder()).orElseThrow();
  }
}
