package io.sunlog.controller;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.sunlog.controller.Explanation.Decision;
import io.sunlog.controller.Explanation.RegionLatency;
import java.io.IOException;
import java.util.Arrays;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StateAndExplanationTest {
  private static final Network PAIRED = Network.loadTopology("paired");
  private static final Phase TOKYO_SALE = Phase.loadWorkload("follow-the-sun").get(1);

  private final Simulation simulation = new Simulation(PAIRED, 5, 1);

  @Test
  void explainsPendingAndCompletedMove() throws IOException {
    simulation.runPhase(TOKYO_SALE.withDuration(1));
    Explanation pending = simulation.explainPlan();
    assertThat(pending.present().leader()).isEqualTo("london-1");
    assertThat(pending.best().leader()).startsWith("tokyo");
    assertThat(pending.waitingFor()).contains("gain of");

    simulation.runPhase(TOKYO_SALE.withDuration(10));
    Explanation completed = simulation.explainPlan();
    assertThat(completed.demand().getFirst().writesPerSecond()).isCloseTo(6400, within(900.0));
    RegionLatency tokyo = completed.present().regions().getFirst();
    assertThat(tokyo.writeMs()).isCloseTo(34, within(3.0));
    assertThat(tokyo.readMs()).isCloseTo(1, within(0.1));
    assertThat(completed.observed().getFirst().writeMs()).isCloseTo(tokyo.writeMs(), within(2.0));
    Decision decision = completed.decisions().getFirst();
    assertThat(decision.predictedGainMs()).isGreaterThan(100);
    assertThat(decision.observedGainMs()).isCloseTo(decision.predictedGainMs(), within(10.0));
    assertThat(completed.toText()).contains("london-1 w=3 -> tokyo-", "Present plan", "frankfurt");
    var mapper = new ObjectMapper();
    assertThat(mapper.readValue(mapper.writeValueAsString(completed), Explanation.class))
        .isEqualTo(completed);
  }

  @Test
  void explainsBeforeTheFirstObservation() {
    assertThat(simulation.explainPlan().toText()).contains("first observation", "Decisions: none");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Explanation.decode(new byte[0]))
        .withMessageContaining("0 bytes");
  }

  @Test
  void ignoresMalformedAndIncompatibleState() {
    simulation.runPhase(TOKYO_SALE.withDuration(10));
    byte[] state = simulation.exportState();
    byte[] initial = restoreAndExport(new byte[0]);
    assertThat(restoreAndExport(state)).isEqualTo(state).isNotEqualTo(initial);
    for (int index = 0; index < state.length; index++) {
      byte[] corrupt = state.clone();
      corrupt[index] ^= 0x40;
      assertThat(restoreAndExport(corrupt)).isEqualTo(initial);
      assertThat(restoreAndExport(Arrays.copyOf(state, index))).isEqualTo(initial);
    }
    byte[] otherVersion = RecordCodec.encodeRecord(99, ControllerState.decodeOrCreate(state, 9, 5));
    assertThat(restoreAndExport(otherVersion)).isEqualTo(initial);
    assertThat(restoreAndExport(ControllerState.createInitial(3, 3).encode())).isEqualTo(initial);
    assertThat(restoreAndExport(RecordCodec.encodeRecord(state[0], simulation.explainPlan())))
        .isEqualTo(initial);
  }

  @Test
  void boundsHistoryAndStateSize() {
    var large = new Simulation(Network.createLine(31, "x".repeat(200)), 0, 1);
    for (int move = 1; move <= 30; move++) {
      simulation.runPhase(TOKYO_SALE.withDuration(0.5));
      simulation.moveManually(simulation.membership.getId(move % 9));
      large.runPhase(Phase.createSteady(0.5, 0, Map.of()));
      large.moveManually(large.membership.getId(move));
      assertThat(large.exportState()).hasSizeLessThanOrEqualTo(64 * 1024);
    }
    assertThat(simulation.explainPlan().decisions()).hasSize(DecisionHistory.MAX_DECISION_COUNT);
    assertThat(large.explainPlan().decisions().getLast().leader()).isEqualTo("r30-1");
  }

  private static byte[] restoreAndExport(byte[] state) {
    var controller = new AdaptiveController(PAIRED.membership());
    controller.startLeadership(state, 0, true, 0);
    return controller.exportState(0);
  }
}
