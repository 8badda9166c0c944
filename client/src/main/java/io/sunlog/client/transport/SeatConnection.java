package io.sunlog.client.transport;

import io.sunlog.api.v1.Response;

/** One seat stream from one replica, on its own socket and without retries. */
public interface SeatConnection {
  /** Closes the socket. Events that were already queued may still be delivered. */
  void close();

  /** The connection's event loop calls it, and never from inside the constructor. */
  interface Listener {
    /** Reports that the socket has read payload, which may be less than a response. */
    void onSocketBytes();

    /** A response that is not ok is the last. A heartbeat may have no resume token and no index. */
    void onResponse(Response response);
  }
}
