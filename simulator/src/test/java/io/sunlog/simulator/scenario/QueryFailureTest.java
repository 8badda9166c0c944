package io.sunlog.simulator.scenario;

import static io.sunlog.api.v1.SeatState.SEAT_STATE_FREE;
import static io.sunlog.api.v1.SeatState.SEAT_STATE_SOLD;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.core.model.request.Request.Read;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.simulator.cluster.Call;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The state machine fails for the query of {@link #SEAT}, on each read path. */
class QueryFailureTest extends GrantScenario {
  private static final Read FAILING_READ =
      (Read)
          new RequestTranslator("scenario")
              .translateRequest(InventoryRequests.getSeat(EVENT_ID, SEAT));

  private String failingMethod = "";
  private IntPredicate failingReplicas = _ -> true;
  private int failureCount;

  /** If null, {@link #failingMethod} returns null. */
  private @Nullable Throwable failure = new IllegalArgumentException("malformed");

  @BeforeEach
  void installStateMachines() {
    builder
        .setStateMachines(
            replica -> injectFailure(StateMachineFactory.class, new InventoryFactory(), replica))
        .setEncodesMessages(true);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "REGIONAL")
  void exceptionFailsOnlyItsQuery(ReadStrategy strategy) {
    pinReadStrategy(strategy);
    startCluster();

    assertOnlyFailingQueryIsRefused(TOKYO_1, "malformed");
    assertOnlyFailingQueryIsRefused(LONDON_1, "malformed");
  }

  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR})
  void exceptionAtALeaseHolderFailsOnlyItsQuery(int gateway) {
    startClusterWithGrant();

    assertOnlyFailingQueryIsRefused(gateway, "malformed");
    assertThat(getStrategy(awaitOk(submitRead(gateway, OTHER_SEAT))))
        .isEqualTo(ReadStrategy.REGIONAL);
  }

  @Test
  void proxyReturnsEachKindOfFailureAfterOneExecution() {
    startCluster();
    network.cutLink(TOKYO_1, LONDON_1);
    pollUntil("london-1 to proxy", () -> cluster.getStatus(LONDON_1).proxy() >= 0);
    failingReplicas = replica -> replica != LONDON_1;

    failure = new IllegalArgumentException("x".repeat(5 << 20));
    assertOnlyFailingQueryIsRefused(LONDON_1, "IllegalArgumentException");
    failure = new StackOverflowError();
    assertOnlyFailingQueryIsRefused(LONDON_1, "StackOverflowError");
    failure = null;
    assertOnlyFailingQueryIsRefused(LONDON_1, "the result is null");

    assertThat(failureCount).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {HOLDER, NEIGHBOR})
  void exceptionOfTheConflictTestCountsAsAConflict(int gateway) {
    startClusterWithGrant();
    failingMethod = "findConflict";
    sellSeat(TOKYO_1, SEAT);

    assertThat(readSeat(gateway, SEAT)).isEqualTo(SEAT_STATE_SOLD);
    assertThat(failureCount).isPositive();
  }

  @Test
  void gatewayAnswersAQueryWhoseScopeTheHolderCannotCompute() {
    startClusterWithGrant();
    failingMethod = "getQueryScope";
    failingReplicas = replica -> replica == HOLDER;

    assertThat(readSeat(NEIGHBOR, SEAT)).isEqualTo(SEAT_STATE_FREE);
    assertThat(failureCount).isPositive();
  }

  private void assertOnlyFailingQueryIsRefused(int gateway, String expectedMessage) {
    failingMethod = "executeQuery";
    Call earlier = submitRead(gateway, OTHER_SEAT);
    Call failing = submitRead(gateway, SEAT);
    Call later = submitRead(gateway, OTHER_SEAT);
    cluster.awaitCondition("the refusal", failing::isDone);

    assertThat(failing.getResponse().getReason()).isEqualTo("refused");
    assertThat(failing.getResponse().getMessage()).contains(expectedMessage).hasSizeLessThan(1024);
    assertThat(awaitSeatState(earlier)).isEqualTo(SEAT_STATE_FREE);
    assertThat(awaitSeatState(later)).isEqualTo(SEAT_STATE_FREE);
  }

  /** Wraps {@code target}, and the state machines and pending sets that it creates. */
  private <T> T injectFailure(Class<T> type, T target, int replica) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              if (method.getName().equals(failingMethod)
                  && failingReplicas.test(replica)
                  && Arrays.equals((byte[]) arguments[0], FAILING_READ.query())) {
                failureCount++;
                if (failure != null) {
                  throw failure;
                }
                return null;
              }
              Object result = method.invoke(target, arguments);
              if (result instanceof StateMachine stateMachine) {
                return injectFailure(StateMachine.class, stateMachine, replica);
              }
              return result instanceof PendingCommands commands
                  ? injectFailure(PendingCommands.class, commands, replica)
                  : result;
            }));
  }
}
