package io.sunlog.inventory;

import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StateMachineFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** Creates and restores {@link Inventory} state machines. */
public final class InventoryFactory implements StateMachineFactory {
  /** Runs the independent tasks of a restore, one for each event. */
  @FunctionalInterface
  public interface TaskRunner {
    /** Returns when all {@code tasks} have run, on any threads, or throws a task's exception. */
    void runTasks(List<Runnable> tasks);
  }

  private final TaskRunner taskRunner;

  /** Restores on the calling thread. */
  public InventoryFactory() {
    this(tasks -> tasks.forEach(Runnable::run));
  }

  public InventoryFactory(TaskRunner taskRunner) {
    this.taskRunner = taskRunner;
  }

  @Override
  public StateMachine createEmpty() {
    return new Inventory();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    return Inventory.restoreSnapshot(input, taskRunner);
  }

  @Override
  public String getStateMachineName() {
    return "sunlog-inventory";
  }

  @Override
  public boolean recognizesCommand(byte[] command) {
    try {
      var _ = CommandCodec.decodeCommand(command);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
