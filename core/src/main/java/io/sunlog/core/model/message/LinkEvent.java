package io.sunlog.core.model.message;

/**
 * What a transport observes on its links with a peer, besides messages. Safety depends only on the
 * reopened streams.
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
  PARTIAL_BULK_MESSAGE,
  CONTROL_STREAM_REOPENED,
  DATA_STREAM_REOPENED,
  BULK_STREAM_REOPENED;

  /**
   * Returns the event that must precede the first message on a stream, if the same start of the
   * peer has had an earlier one on {@code lane}.
   */
  public static LinkEvent getReopenedEvent(Lane lane) {
    return switch (lane) {
      case CONTROL -> CONTROL_STREAM_REOPENED;
      case DATA -> DATA_STREAM_REOPENED;
      case BULK -> BULK_STREAM_REOPENED;
    };
  }
}
