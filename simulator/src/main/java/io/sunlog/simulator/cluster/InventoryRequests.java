package io.sunlog.simulator.cluster;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Section;
import java.util.List;
import java.util.random.RandomGenerator;

/** Shorthands for common inventory requests. {@link ClientSession} adds a write's identity. */
public final class InventoryRequests {
  private InventoryRequests() {}

  public static Request createEvent(String eventId, int seatCount) {
    Request.Builder request = Request.newBuilder();
    request
        .getCreateEventBuilder()
        .setEventId(eventId)
        .addSections(Section.newBuilder().setName("floor").setSeats(seatCount));
    return request.build();
  }

  public static Request createOrder(String eventId, String buyer, int seat) {
    Request.Builder request = Request.newBuilder();
    request
        .getCreateOrderBuilder()
        .setEventId(eventId)
        .setBuyer(buyer)
        .addSeats(seat)
        .setPaymentReference("payment");
    return request.build();
  }

  public static Request createHold(String eventId, String buyer, int seat, int ttlSeconds) {
    Request.Builder request = Request.newBuilder();
    request
        .getCreateHoldBuilder()
        .setEventId(eventId)
        .setBuyer(buyer)
        .addSeats(seat)
        .setTtlS(ttlSeconds);
    return request.build();
  }

  public static Request appendRecord(int sizeBytes) {
    return appendRecord(new byte[sizeBytes]);
  }

  /** Returns a record that keeps its size in a compressed feed. */
  public static Request appendRandomRecord(int sizeBytes, RandomGenerator random) {
    byte[] data = new byte[sizeBytes];
    random.nextBytes(data);
    return appendRecord(data);
  }

  private static Request appendRecord(byte[] data) {
    Request.Builder request = Request.newBuilder();
    request.getAppendRecordBuilder().setData(ByteString.copyFrom(data));
    return request.build();
  }

  public static Request getSeat(String eventId, int seat) {
    Request.Builder request = Request.newBuilder();
    request.getGetSeatBuilder().setEventId(eventId).setSeat(seat);
    return request.build();
  }

  public static Request createTransaction(List<Request> writes) {
    Request.Builder request = Request.newBuilder();
    request.getExecuteTransactionBuilder().addAllWrites(writes);
    return request.build();
  }
}
