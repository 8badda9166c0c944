package io.sunlog.simulator.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.clock.CallerTime;
import io.sunlog.core.model.clock.ClockToken;
import io.sunlog.core.model.request.Request.ChangePolicy;
import io.sunlog.core.model.request.Request.ReadBarrier;
import io.sunlog.core.model.support.Timeouts;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.SimulatedReplica;
import io.sunlog.simulator.invariant.MachineClock;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pauses that stop the clocks of a caller and of both replicas in its region. */
class StoppedCallerClockTest extends Scenario {
  private static final int[] TOKYO = {TOKYO_1, TOKYO_2};
  private static final int LEASE_PIN = TuningPolicy.encodeReadStrategy(ReadStrategy.LEASE);

  @Test
  void defaultSettingsGiveNoStaleRead() {
    builder.setPolicy(TuningPolicy.AUTOMATIC);
    startCluster();

    sellSeatWhileCallerAndTokyoAreFrozen();

    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  @ParameterizedTest
  @ValueSource(ints = {TOKYO_1, TOKYO_2})
  void leasesGiveNoStaleReadIfOneReplicasClockRuns(int frozenReplica) {
    startCluster();
    MachineClock callerClock = cluster.getDefaultCaller().getClock();
    callerClock.setState(MachineClock.State.FROZEN);
    getReplica(frozenReplica).freezeMachine();
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);

    getReplica(frozenReplica).resumeProcess();
    callerClock.setState(MachineClock.State.RUNNING);

    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
  }

  /** Until their lease ends, the three cannot distinguish this run from one without a pause. */
  @Test
  void threeStoppedClocksAffectNoWriteAndNoReadAfterTheLease() {
    startCluster();
    sellSeatWhileCallerAndTokyoAreFrozen();

    Call secondOrder = submitOrder(TOKYO_1, SEAT);
    cluster.runFor(ofNanos(Timeouts.MAX_LEASE_NANOS));

    assertNoReadIsAnswered(TOKYO);
    healAndCheckHistory();
    assertThat(secondOrder.isOk()).isFalse();
  }

  @Test
  void callersEarlierPauseDoesNotExtendALease() {
    startCluster();
    ClockToken token = cluster.getDefaultCaller().getNewestToken(TOKYO_1);
    cluster.runFor(ofSeconds(10));
    long callerResumeNanos = cluster.getNowNanos();

    sellSeatWhileTokyoIsFrozen();
    CallerTime time = new CallerTime(token, cluster.getNowNanos() - callerResumeNanos);
    Call read = cluster.submitRequest(TOKYO_1, new ReadBarrier(time));
    cluster.runFor(ofMillis(300));

    assertThat(read.isOk()).isFalse();
    healAndCheckHistory();
  }

  @Test
  void configuredLeasePinServesReadsAndChangesOnDefaultSettings() {
    builder.setPolicy(TuningPolicy.AUTOMATIC.withValue(Setting.PINNED_READ_STRATEGY, LEASE_PIN));
    startCluster();

    assertThat(getStrategy(awaitOk(submitRead(TOKYO_1, SEAT)))).isEqualTo(ReadStrategy.LEADER);
    awaitOk(submitChange(Setting.CONTROLLER_ENABLED, 0));
    assertRefused(submitChange(Setting.PINNED_READ_STRATEGY, LEASE_PIN), "leases is false");
    healAndCheckHistory();
  }

  private Call submitChange(Setting setting, int value) {
    return cluster.submitRequest(TOKYO_1, new ChangePolicy(Map.of(setting, value)));
  }

  private void sellSeatWhileCallerAndTokyoAreFrozen() {
    MachineClock callerClock = cluster.getDefaultCaller().getClock();
    callerClock.setState(MachineClock.State.FROZEN);
    sellSeatWhileTokyoIsFrozen();
    callerClock.setState(MachineClock.State.RUNNING);
  }

  private void sellSeatWhileTokyoIsFrozen() {
    applyToReplicas(SimulatedReplica::freezeMachine, TOKYO);
    network.isolateReplicas(TOKYO);
    sellSeat(VIRGINIA_1, SEAT);
    applyToReplicas(SimulatedReplica::resumeProcess, TOKYO);
  }
}
