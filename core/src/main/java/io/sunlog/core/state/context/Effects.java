package io.sunlog.core.state.context;

import io.sunlog.core.model.disk.DiskRequest;
import io.sunlog.core.model.message.Message;

/** A replica's outputs. No method may block or call back into the replica. */
public interface Effects {
  /** Sends the immutable {@code message} to the set {@code recipients}, or drops it. */
  void sendMessage(int recipients, Message message);

  void submitDiskRequest(DiskRequest request);

  /** Reports an infrequent event, for logs and for the simulator's coverage counts. */
  void reportEvent(ProtocolEvent event, String detail);
}
