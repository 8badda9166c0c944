package io.sunlog.inventory;

import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Drives a state machine through its byte interface, with consecutive log indexes. */
final class InventoryDriver {
  StateMachine machine = new InventoryFactory().createEmpty();
  long index;
  long timeMillis;
  private long budgetBytes = Long.MAX_VALUE;
  private int version = 1;

  InventoryDriver enableVersion(int newVersion) {
    version = newVersion;
    machine.enableVersion(version);
    return this;
  }

  void setMemoryBudget(long newBudgetBytes) {
    budgetBytes = newBudgetBytes;
    machine.setMemoryBudget(budgetBytes);
  }

  Result applyCommand(Command command) {
    return ResultCodec.decodeResult(
        machine.apply(++index, timeMillis, CommandCodec.encodeCommand(command)));
  }

  Result executeQuery(Query query) {
    return ResultCodec.decodeResult(machine.executeQuery(QueryCodec.encodeQuery(query)));
  }

  boolean hasConflict(Command command, Query query) {
    byte[] commandBytes = CommandCodec.encodeCommand(command);
    byte[] queryBytes = QueryCodec.encodeQuery(query);
    return hasConflict(commandBytes, queryBytes);
  }

  boolean hasConflict(byte[] command, byte[] query) {
    PendingCommands pending = machine.createPendingCommands();
    pending.addCommand(1, command);
    return machine.getQueryScope(query) == StateMachine.GLOBAL_SCOPE
        || pending.canChangeAnswer(query);
  }

  void applyDueCommands() {
    for (List<byte[]> due = machine.getDueCommands(timeMillis);
        !due.isEmpty();
        due = machine.getDueCommands(timeMillis)) {
      due.forEach(command -> machine.apply(++index, timeMillis, command));
    }
  }

  InventoryDriver copyThroughSnapshot() {
    InventoryDriver copy = new InventoryDriver();
    copy.machine = restoreSnapshot(writeSnapshot(machine.captureSnapshot()));
    copy.setMemoryBudget(budgetBytes);
    copy.enableVersion(version);
    copy.index = index;
    copy.timeMillis = timeMillis;
    return copy;
  }

  static byte[] writeSnapshot(Snapshot snapshot) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try {
      snapshot.writeTo(new DataOutputStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static StateMachine restoreSnapshot(byte[] bytes) {
    try {
      return new InventoryFactory()
          .restoreSnapshot(new DataInputStream(new ByteArrayInputStream(bytes)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
