package io.sunlog.simulator.scenario;

import static io.sunlog.core.state.context.ProtocolEvent.GRANT_EXPIRED;
import static io.sunlog.core.state.context.ProtocolEvent.GRANT_RELEASED;
import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.api.v1.SeatState;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads with a scope, on an inventory whose orders have the global scope. */
class GlobalCommandTest extends GrantScenario {
  private static final class GlobalOrderFactory implements StateMachineFactory {
    @Override
    public StateMachine createEmpty() {
      return wrapInventory(new InventoryFactory().createEmpty());
    }

    @Override
    public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
      return wrapInventory(new InventoryFactory().restoreSnapshot(input));
    }

    private static StateMachine wrapInventory(StateMachine inventory) {
      return (StateMachine)
          Proxy.newProxyInstance(
              StateMachine.class.getClassLoader(),
              new Class<?>[] {StateMachine.class},
              (_, method, arguments) ->
                  method.getName().equals("getCommandScope")
                          && CommandCodec.decodeCommand((byte[]) arguments[0])
                              instanceof Command.CreateOrder
                      ? (Object) StateMachine.GLOBAL_SCOPE
                      : method.invoke(inventory, arguments));
    }
  }

  @BeforeEach
  void useGlobalOrders() {
    builder.setStateMachines(_ -> new GlobalOrderFactory());
  }

  @Test
  void quorumReadSeesAnAcknowledgedGlobalCommand() {
    pinReadStrategy(ReadStrategy.QUORUM);
    startCluster();
    changeReplicationQuorum(7);

    sellSeat(TOKYO_1, SEAT);

    assertThat(readSeat(FRANKFURT_1, SEAT)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    healAndCheckHistory();
  }

  @Test
  void globalCommandEndsEveryGrant() {
    startClusterWithGrant();

    sellSeat(TOKYO_1, SEAT);

    assertThat(readSeat(HOLDER, SEAT)).isEqualTo(SeatState.SEAT_STATE_SOLD);
    assertThat(getEvents(GRANT_RELEASED)).hasSize(1);
    healAndCheckHistory();
  }

  @Test
  void globalCommandAwaitsTheExpiryOfAnUnreachableHoldersGrant() {
    startClusterWithGrant();
    network.isolateReplicas(HOLDER, NEIGHBOR);

    sellSeat(TOKYO_1, SEAT);

    assertThat(getEvents(GRANT_EXPIRED)).hasSize(1);
    assertNoReadIsAnswered(HOLDER, NEIGHBOR);
    healAndCheckHistory();
  }
}
