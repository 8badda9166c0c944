package io.sunlog.simulator.scenario;

import io.sunlog.api.v1.Request;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.simulator.cluster.InventoryRequests;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.Arrays;

/**
 * The inventory of this release, or of a next one that adds a command. Applying that command before
 * its version is enabled stops the replica.
 */
enum InventoryRelease implements StateMachineFactory {
  CURRENT,
  NEXT;

  private static final int CURRENT_VERSION = new InventoryFactory().createEmpty().getVersion();
  private static final int NEW_RECORD_BYTES = 77;
  private static final byte[] NEW_COMMAND =
      CommandCodec.encodeCommand(new Command.AppendRecord(new byte[NEW_RECORD_BYTES]));

  static Request createNewCommand() {
    return InventoryRequests.appendRecord(NEW_RECORD_BYTES);
  }

  int getVersion() {
    return this == CURRENT ? CURRENT_VERSION : CURRENT_VERSION + 1;
  }

  @Override
  public StateMachine createEmpty() {
    return wrapInventory(new InventoryFactory().createEmpty());
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    return wrapInventory(new InventoryFactory().restoreSnapshot(input));
  }

  private StateMachine wrapInventory(StateMachine inventory) {
    int[] enabledVersion = {StateMachine.INITIAL_VERSION};
    return (StateMachine)
        Proxy.newProxyInstance(
            StateMachine.class.getClassLoader(),
            new Class<?>[] {StateMachine.class},
            (_, method, arguments) -> {
              String name = method.getName();
              if (name.equals("getVersion")
                  || (name.equals("getCommandVersion") && isNewCommand(arguments[0]))) {
                return getVersion();
              }
              if (name.equals("enableVersion")) {
                enabledVersion[0] = (int) arguments[0];
              } else if (name.equals("apply")
                  && isNewCommand(arguments[2])
                  && enabledVersion[0] < NEXT.getVersion()) {
                throw new AssertionError("the new command runs in version " + enabledVersion[0]);
              }
              return method.invoke(inventory, arguments);
            });
  }

  private static boolean isNewCommand(Object command) {
    return Arrays.equals((byte[]) command, NEW_COMMAND);
  }
}
