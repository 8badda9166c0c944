package io.sunlog.core.message;

/** What a transport observes when a peer's process ends. Safety does not depend on it. */
public enum LinkEvent {
  /** The peer's {@link Lane#DATA} stream has closed, and its last message has been delivered. */
  DATA_STREAM_CLOSED,
  /** A new {@link Lane#DATA} connection to the peer has ended before the peer's handshake. */
  CONNECT_FAILED
}
