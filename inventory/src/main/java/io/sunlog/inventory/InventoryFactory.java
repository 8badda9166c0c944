package io.sunlog.inventory;

import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;

/** Creates and restores {@link Inventory} state machines. */
public final class InventoryFactory implements StateMachineFactory {
  @Override
  public StateMachine createEmpty() {
    return new Inventory();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    return Inventory.restoreSnapshot(input);
  }
}
