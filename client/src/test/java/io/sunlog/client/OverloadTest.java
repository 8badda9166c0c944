package io.sunlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import org.junit.jupiter.api.Test;

/** All times are simulated. */
class OverloadTest {
  private static final Response OVERLOADED = Responses.createUnknown("overloaded", "");

  private final SimulatedClient client = new SimulatedClient();

  @Test
  void retriesEveryRequestThroughABriefOverloadInItsOwnRegion() {
    client.runLoad(20_000, 2);
    setAnswer(OVERLOADED);
    client.runLoad(500, 2);
    setAnswer(FakeReplica.OK);
    client.runLoad(2_000, 0);

    assertThat(client.completions).hasSize(client.submittedCount);
    assertThat(countRefusals()).isZero();
    assertThat(client.far.attemptCount).isZero();
  }

  @Test
  void addsAFifthToASustainedOverloadAndReportsTheRest() {
    setAnswer(OVERLOADED);
    client.runLoad(10_000, 2);

    assertThat(client.countAttempts()).isBetween(23_000, 24_020);
    assertThat(countRefusals()).isGreaterThan(19_000);
  }

  @Test
  void savesAtMostTheRetriesOfFourSeconds() {
    client.runLoad(100_000, 1);
    client.resetCounts();
    setAnswer(OVERLOADED);
    client.runLoad(5_000, 1);

    assertThat(client.countAttempts()).isBetween(9_000, 5_000 + 1_000 + 4_010);
  }

  @Test
  void retriesTheOnlyRequestOfAnIdleClient() {
    setAnswer(OVERLOADED);
    client.runLoad(1, 1);
    client.runLoad(5_000, 0);
    setAnswer(FakeReplica.OK);
    client.runLoad(2_100, 0);

    assertThat(client.completions).hasSize(1);
    assertThat(countRefusals()).isZero();
  }

  @Test
  void failsOverWithAnEmptyBudget() {
    setAnswer(OVERLOADED);
    client.runLoad(1_000, 10);
    setAnswer(FakeReplica.OK);
    client.neighbor.executionMillis = 100;
    client.runLoad(100, 10);
    long refusalCount = countRefusals();
    client.neighbor.killProcess();
    client.runLoad(3_000, 0);

    assertThat(client.completions).hasSize(client.submittedCount);
    assertThat(countRefusals()).isEqualTo(refusalCount);
  }

  private void setAnswer(Response answer) {
    client.leader.answer = answer;
    client.neighbor.answer = answer;
  }

  private long countRefusals() {
    return client.completions.stream().filter(each -> each.response().equals(OVERLOADED)).count();
  }
}
