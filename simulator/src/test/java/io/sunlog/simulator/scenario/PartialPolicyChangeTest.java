package io.sunlog.simulator.scenario;

import static io.sunlog.simulator.scenario.Messages.carriesEntry;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.core.request.Request.ChangePolicy;
import io.sunlog.core.support.ReplicaSets;
import io.sunlog.core.tuning.TuningPolicy.Setting;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An election keeps the first entry of a change with two settings, and removes the second. */
class PartialPolicyChangeTest extends LivenessScenario {
  private static final Outcome SUPERSEDED = new Outcome.Unknown(Outcome.Reason.SUPERSEDED);

  @Test
  void resendCompletesTheChange() {
    Request change = commitOnlyFirstSetting();

    awaitOk(cluster.submitRequest(SEOUL, change));

    healAndCheckHistory();
    assertThat(cluster.getStatus(SEOUL).policy().excludesLeader(TOKYO_1)).isTrue();
  }

  @Test
  void changeThatHasBecomeInvalidIsSupersededInsteadOfRefused() {
    Request change = commitOnlyFirstSetting();
    changePolicy(Setting.PINNED_LEADERS, ReplicaSets.of(TOKYO_1));

    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, change))).isEqualTo(SUPERSEDED);

    changePolicy(Setting.PINNED_LEADERS, ReplicaSets.EMPTY);
    assertThat(awaitOutcome(cluster.submitRequest(SEOUL, change))).isEqualTo(SUPERSEDED);
    healAndCheckHistory();
    assertThat(cluster.getStatus(SEOUL).policy().controllerEnabled()).isFalse();
    assertThat(cluster.getStatus(SEOUL).policy().excludesLeader(TOKYO_1)).isFalse();
  }

  private Request commitOnlyFirstSetting() {
    builder.setLimits(SmallLimits.LIMITS);
    startCluster();
    var values =
        Map.of(Setting.CONTROLLER_ENABLED, 0, Setting.EXCLUDED_LEADERS, ReplicaSets.of(TOKYO_1));
    Request change = prepareChange(SEOUL, new ChangePolicy(values));
    long secondIndex = cluster.getStatus(TOKYO_1).lastIndex() + 2;
    network.dropMessages(carriesEntry(entry -> entry.getIndex() == secondIndex));
    cluster.submitRequest(TOKYO_1, change);
    awaitStatus("all to apply the pause", status -> !status.policy().controllerEnabled());
    getReplica(TOKYO_1).killProcess();
    awaitElection();
    network.releaseAllRules();
    assertWritesResume(SEOUL);
    assertThat(cluster.getStatus(SEOUL).policy().excludesLeader(TOKYO_1)).isFalse();
    return change;
  }
}
