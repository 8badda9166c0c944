package io.sunlog.core.context;

import io.sunlog.core.disk.DiskRequest;
import io.sunlog.core.message.Message;

/** A replica's outputs. No method may block or call back into the replica. */
public interface Effects {
  /** Sends the immutable {@code message} to the set {@code recipients}, or drops it. */
  void sendMessage(int recipients, Message message);

  void submitDiskRequest(DiskRequest request);

  /**
   * Submits the settings of the configuration file as a {@link
   * io.sunlog.core.request.Request.ReportSettings}, and then runs {@code callback} on the replica's
   * thread. A host without such a file runs it at once.
   */
  default void refreshSettings(Runnable callback) {
    callback.run();
  }

  /** Reports an infrequent event, for logs and for the simulator's coverage counts. */
  void reportEvent(ProtocolEvent event, String detail);
}
