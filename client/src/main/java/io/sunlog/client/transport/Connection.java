package io.sunlog.client.transport;

import com.google.protobuf.ByteString;
import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import org.jspecify.annotations.Nullable;

/**
 * Carries requests to one replica, without retries or timeouts. One event loop makes every call and
 * receives every event, and no event is delivered from inside a call.
 */
public interface Connection {
  /** Queues {@code request} under {@code requestId}, which is unique on this connection. */
  void sendRequest(long requestId, Request request);

  /** Starts the transmission of the queued requests. */
  void flushRequests();

  /** Returns how long the oldest request has waited for the replica to accept more input. */
  default long getSendDelayNanos(long nowNanos) {
    return 0;
  }

  /** Closes the sockets. Events that were already queued may still be delivered. */
  void close();

  /** The events of one connection. */
  interface Listener {
    /** The request id of bytes that belong to a batch which is not decoded yet. */
    long UNKNOWN_REQUEST_ID = 0;

    /** Returns whether the response to {@code requestId} is still awaited. */
    boolean isPending(long requestId);

    /**
     * Returns for how many more milliseconds the response to {@code requestId} is awaited, at least
     * 1; or 0 if the replica's own timeout comes first.
     */
    default int getTimeoutMillis(long requestId) {
      return 0;
    }

    /** Returns the value of the cluster header, or an empty one. Any thread may call it. */
    default String getClusterHeader() {
      return "";
    }

    /** Returns a recent time on the clock of {@link Connection#getSendDelayNanos}. */
    default long getTimeNanos() {
      return System.nanoTime();
    }

    /** Returns the clock fields for reads that are sent now, or null if there is no token. */
    default @Nullable ClockFields selectClockFields() {
      return null;
    }

    /** Returns {@code request} as it is sent now, outside a batch. */
    default Request addClockFields(Request request) {
      ClockFields fields = selectClockFields();
      return fields == null ? request : fields.applyTo(request);
    }

    /** Delivers the response to {@code requestId}. */
    void onResponse(long requestId, Response response);

    /** Like {@link #onResponse}, for a response that arrived as {@code encoded}. */
    default void onEncodedResponse(long requestId, Response response, ByteString encoded) {
      onResponse(requestId, response);
    }

    /** Reports that the socket has read payload, which may be less than a decodable frame. */
    default void onSocketBytes() {}

    /**
     * Reports that bytes of the response to {@code requestId}, which may be {@link
     * #UNKNOWN_REQUEST_ID}, have arrived. A response that arrives whole needs no call.
     */
    default void onResponseBytes(long requestId) {}

    /** Like {@link #onResponseBytes}, for bytes that are known to answer a ReadLog request. */
    default void onLogPageBytes(long requestId) {
      onResponseBytes(requestId);
    }

    /** Reports where a request was encoded. That part of {@code array} never changes. */
    default void onRequestEncoded(long requestId, byte[] array, int offset, int length) {}

    /** Reports that the connection is unusable and its pending requests have unknown outcomes. */
    void onFailure(String cause);

    /**
     * Reports that one end refused the other's credentials, which makes the connection unusable.
     */
    void onRefusal(Response refusal);
  }
}
