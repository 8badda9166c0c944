package io.sunlog.inventory;

import io.sunlog.statemachine.FeedKeySource;
import io.sunlog.statemachine.PagedStateMachineFactory;
import io.sunlog.statemachine.StateMachine;
import io.sunlog.statemachine.StoredBytes;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** Creates and restores {@link Inventory} state machines. */
public final class InventoryFactory implements PagedStateMachineFactory, FeedKeySource {
  @Override
  public StateMachine createEmpty() {
    return new Inventory();
  }

  @Override
  public StateMachine restoreSnapshot(DataInputStream input) throws IOException {
    return InventoryReader.restoreSnapshot(input);
  }

  @Override
  public StateMachine openSnapshot(StoredBytes content) throws IOException {
    return openSnapshot(content, Long.MAX_VALUE);
  }

  @Override
  public StateMachine openSnapshot(StoredBytes content, long maxIndexBytes) throws IOException {
    return InventoryReader.openSnapshot(content, maxIndexBytes);
  }

  @Override
  public void verifySnapshot(DataInputStream input) throws IOException {
    InventoryReader.verifySnapshot(input);
  }

  @Override
  public List<String> listFeedKeys(byte[] command) {
    return CommandCodec.listFeedKeys(command);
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
