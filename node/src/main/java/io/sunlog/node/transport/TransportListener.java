package io.sunlog.node.transport;

import io.sunlog.core.model.message.LinkEvent;
import io.sunlog.core.model.message.Message;

/** Receives a transport's input, on the event loop's thread. No method may block or throw. */
public interface TransportListener {
  void receiveMessage(int sender, long senderBootId, Message message);

  /**
   * Reports a sign that the process of {@code peer} has ended, or that its message is in transit.
   */
  void reportLinkEvent(int peer, LinkEvent event);

  /** Reports a failed or refused connection, or dropped messages, at a limited rate. */
  void reportWarning(String warning);
}
