package io.sunlog.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Connection;
import org.jspecify.annotations.Nullable;

/**
 * Probes a replica on a separate connection while the other probes wait behind a large request.
 * That distinguishes a slow upload from a silent replica. A padded probe measures the uplink, which
 * distinguishes it from a silent connection. Owned by the event loop.
 */
final class UploadProbe implements Connection.Listener {
  private static final long PROBE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(6_000);

  /** The silence of an upload after which the uplink is measured. */
  static final long MEASUREMENT_DELAY_NANOS = MILLISECONDS.toNanos(5_000);

  private static final long MEASUREMENT_RETENTION_NANOS = MILLISECONDS.toNanos(5_000);
  private static final int PADDING_BYTES = 32 << 10;

  /** {@code GetStatusRequest} lacks this field. A replica reads it, even if it then refuses it. */
  private static final int PADDING_FIELD_NUMBER = 2047;

  private static final Request PADDED_PROBE = createPaddedProbe();

  private final Dispatcher dispatcher;
  private final Endpoint endpoint;
  private final Runnable readinessListener;
  private @Nullable Connection connection;
  private long lastRequestId;
  private long requestNanos;
  private boolean padded;
  private double nanosPerByte = Double.POSITIVE_INFINITY;
  private long measurementNanos;

  /** Stays true after a failure, until the gateway replaces this expired instance. */
  private boolean outstanding;

  /** {@code readinessListener} runs for each response of a ready replica. */
  UploadProbe(Dispatcher dispatcher, Endpoint endpoint, Runnable readinessListener) {
    this.dispatcher = dispatcher;
    this.endpoint = endpoint;
    this.readinessListener = readinessListener;
    requestNanos = dispatcher.getRecentTimeNanos() - PROBE_INTERVAL_NANOS;
  }

  private static Request createPaddedProbe() {
    var padding =
        UnknownFieldSet.Field.newBuilder()
            .addLengthDelimited(ByteString.copyFrom(new byte[PADDING_BYTES]));
    Request.Builder request = Request.newBuilder();
    request
        .getGetStatusBuilder()
        .setUnknownFields(
            UnknownFieldSet.newBuilder().addField(PADDING_FIELD_NUMBER, padding.build()).build());
    return request.build();
  }

  /** Returns a recent upper bound on the upload time of a byte, or infinity. */
  double getNanosPerByte(long nowNanos) {
    return nowNanos - measurementNanos < MEASUREMENT_RETENTION_NANOS
        ? nanosPerByte
        : Double.POSITIVE_INFINITY;
  }

  void sendProbeIfDue(long nowNanos, boolean needsMeasurement) {
    if (outstanding || nowNanos - requestNanos < PROBE_INTERVAL_NANOS) {
      return;
    }
    outstanding = true;
    requestNanos = nowNanos;
    if (connection == null) {
      try {
        connection = dispatcher.openConnection(endpoint, this);
      } catch (RuntimeException failure) {
        onFailure("cannot open a connection: " + failure.getMessage());
        return;
      }
    }
    padded = needsMeasurement && Double.isInfinite(getNanosPerByte(nowNanos));
    connection.sendRequest(++lastRequestId, padded ? PADDED_PROBE : Gateway.GET_STATUS);
    connection.flushRequests();
  }

  /** Returns whether the connection has been unused, silent or failed for the idle timeout. */
  boolean isExpired(long nowNanos) {
    return nowNanos - requestNanos >= IDLE_TIMEOUT_NANOS;
  }

  void close() {
    if (connection != null) {
      connection.close();
    }
  }

  @Override
  public boolean isPending(long requestId) {
    return requestId == lastRequestId;
  }

  @Override
  public void onResponse(long requestId, Response response) {
    outstanding = false;
    if (padded && response.getOutcome() != Outcome.OUTCOME_UNKNOWN) {
      measurementNanos = dispatcher.readClock();
      nanosPerByte = (double) (measurementNanos - requestNanos) / PADDING_BYTES;
    }
    if (response.getStatus().getReady()) {
      readinessListener.run();
    }
  }

  @Override
  public void onFailure(String cause) {
    outstanding = true;
  }

  @Override
  public void onRefusal(Response refusal) {
    onFailure(refusal.getMessage());
  }
}
