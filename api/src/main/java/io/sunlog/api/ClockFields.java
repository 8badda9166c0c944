package io.sunlog.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.RequestBatch;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fields {@code clock_token} and {@code clock_elapsed_ms} of a read or a batch. */
public record ClockFields(String token, long elapsedMillis) {
  /** The {@code clock_elapsed_ms} above which a replica ignores the token. */
  public static final long MAX_ELAPSED_MILLIS = 5_000;

  private record Descriptors(
      FieldDescriptor operation, FieldDescriptor token, FieldDescriptor elapsed) {}

  private static final Map<OperationCase, Descriptors> READS = indexReads();

  private static Map<OperationCase, Descriptors> indexReads() {
    Map<OperationCase, Descriptors> reads = new EnumMap<>(OperationCase.class);
    for (FieldDescriptor operation : Request.getDescriptor().getOneofs().get(0).getFields()) {
      FieldDescriptor token = operation.getMessageType().findFieldByName("clock_token");
      if (token != null) {
        FieldDescriptor elapsed = operation.getMessageType().findFieldByName("clock_elapsed_ms");
        reads.put(
            OperationCase.forNumber(operation.getNumber()),
            new Descriptors(operation, token, elapsed));
      }
    }
    return reads;
  }

  /** Returns whether {@code request} is a read of the inventory, which can have these fields. */
  public static boolean isInventoryRead(Request request) {
    return isInventoryRead(request.getOperationCase());
  }

  public static boolean isInventoryRead(OperationCase operation) {
    return READS.containsKey(operation);
  }

  /**
   * Returns the fields of {@code request}, or null if it has neither.
   *
   * @throws IllegalArgumentException if it has only one of them
   */
  public static @Nullable ClockFields readFrom(Request request) {
    Descriptors fields = READS.get(request.getOperationCase());
    if (fields == null) {
      return null;
    }
    Message read = (Message) request.getField(fields.operation());
    return createIfPresent(
        (String) read.getField(fields.token()),
        read.hasField(fields.elapsed()),
        (Long) read.getField(fields.elapsed()));
  }

  /** The same as {@link #readFrom(Request)}, for the fields of {@code batch} itself. */
  public static @Nullable ClockFields readFrom(RequestBatch batch) {
    return createIfPresent(
        batch.getClockToken(), batch.hasClockElapsedMs(), batch.getClockElapsedMs());
  }

  private static @Nullable ClockFields createIfPresent(
      String token, boolean hasElapsed, long elapsedMillis) {
    if (token.isEmpty() && hasElapsed) {
      throw new IllegalArgumentException(
          "clock_token is required with clock_elapsed_ms " + elapsedMillis);
    }
    if (!token.isEmpty() && !hasElapsed) {
      throw new IllegalArgumentException("clock_elapsed_ms is required with clock_token");
    }
    return hasElapsed ? new ClockFields(token, elapsedMillis) : null;
  }

  /** Returns a copy of {@code request} with these fields, or itself if it is no inventory read. */
  public Request applyTo(Request request) {
    Descriptors fields = READS.get(request.getOperationCase());
    if (fields == null) {
      return request;
    }
    Message.Builder read = ((Message) request.getField(fields.operation())).toBuilder();
    read.setField(fields.token(), token).setField(fields.elapsed(), elapsedMillis);
    return request.toBuilder().setField(fields.operation(), read.build()).build();
  }

  /** Sets these fields in {@code batch}. */
  public void applyTo(RequestBatch.Builder batch) {
    batch.setClockToken(token).setClockElapsedMs(elapsedMillis);
  }
}
