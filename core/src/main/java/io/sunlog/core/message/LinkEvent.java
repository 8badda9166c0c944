package io.sunlog.core.message;

/**
 * What a transport observes on its links with a peer, besides messages. Safety does not depend on
 * it.
 */
public enum LinkEvent {
  /** The peer's {@link Lane#DATA} stream has closed, and its last message has been delivered. */
  DATA_STREAM_CLOSED,
  /** A new {@link Lane#DATA} connection to the peer has ended before the peer's handshake. */
  CONNECT_FAILED,
  /**
   * Bytes have arrived on the peer's {@link Lane#DATA} stream, but for a while no whole message.
   */
  PARTIAL_DATA_MESSAGE,
  /** Likewise on its {@link Lane#BULK} stream. */
  PARTIAL_BULK_MESSAGE
}
