package io.sunlog.node.transport;

import io.sunlog.core.message.Message;

/** Receives a transport's input, on the event loop's thread. No method may block or throw. */
public interface TransportListener {
  void receiveMessage(int sender, long senderBootId, Message message);

  /** Reports a failed or refused connection, or dropped messages, at a limited rate. */
  void reportWarning(String warning);
}
