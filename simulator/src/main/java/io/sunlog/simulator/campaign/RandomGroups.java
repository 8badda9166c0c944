package io.sunlog.simulator.campaign;

import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.simulator.cluster.InventoryRequests;
import java.util.List;
import java.util.function.IntUnaryOperator;

/** Draws requests on two groups, and reads of a buyer's orders in all events. */
public final class RandomGroups {
  private static final List<String> GROUP_IDS = List.of("tour", "tour", "tour", "season");
  private static final List<Integer> LIMITS = List.of(0, 2, 5, 12, 100);

  private final IntUnaryOperator drawIndex;
  private final List<String> buyers;
  private String pageToken = "";

  /** {@code drawIndex} returns a random number below its argument. */
  public RandomGroups(IntUnaryOperator drawIndex, List<String> buyers) {
    this.drawIndex = drawIndex;
    this.buyers = buyers;
  }

  public Request drawWrite(String eventId) {
    Request.Builder request = Request.newBuilder();
    String groupId = drawElement(GROUP_IDS);
    switch (drawIndex.applyAsInt(12)) {
      case 0, 1 ->
          request
              .getCreateGroupBuilder()
              .setGroupId(groupId)
              .setMaxSeatsPerBuyer(drawElement(LIMITS));
      case 2, 3 ->
          request
              .getUpdateGroupBuilder()
              .setGroupId(groupId)
              .setMaxSeatsPerBuyer(drawElement(LIMITS));
      case 4 -> request.getDeleteGroupBuilder().setGroupId(groupId);
      case 5 -> request.getUpdateEventBuilder().setEventId(eventId).setGroup("");
      case 6 ->
          request
              .mergeFrom(InventoryRequests.createEvent(eventId, 20))
              .getCreateEventBuilder()
              .setGroup(groupId);
      default -> request.getUpdateEventBuilder().setEventId(eventId).setGroup(groupId);
    }
    return request.build();
  }

  public Request drawRead() {
    Request.Builder request = Request.newBuilder();
    if (drawIndex.applyAsInt(4) == 0) {
      request.getGetGroupBuilder().setGroupId(drawElement(GROUP_IDS));
    } else {
      request
          .getListBuyerOrdersBuilder()
          .setBuyer(drawElement(buyers))
          .setLimit(drawIndex.applyAsInt(4))
          .setPageToken(drawIndex.applyAsInt(2) == 0 ? "" : pageToken);
    }
    return request.build();
  }

  /** Later reads continue from the page of {@code response}. */
  public void observeRead(Request read, Response response) {
    if (read.hasListBuyerOrders()) {
      pageToken = response.getOrderPage().getNextPageToken();
    }
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(drawIndex.applyAsInt(elements.size()));
  }
}
