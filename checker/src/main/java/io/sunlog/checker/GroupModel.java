package io.sunlog.checker;

import static io.sunlog.checker.Responses.createOk;
import static io.sunlog.checker.Responses.createRejection;

import io.sunlog.api.v1.EventGroup;
import io.sunlog.api.v1.Response;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The state of one group in the model. */
final class GroupModel {
  private static final int MAX_EVENTS = 200;

  final String id;
  final Map<String, EventModel> events = new TreeMap<>();
  int maxSeatsPerBuyer;

  GroupModel(String id, int maxSeatsPerBuyer) {
    this.id = id;
    this.maxSeatsPerBuyer = maxSeatsPerBuyer;
  }

  /** Returns why an event cannot join {@code group}, which is null if it does not exist. */
  static @Nullable Response findJoinRejection(@Nullable GroupModel group, String eventId) {
    if (group == null) {
      return createRejection("group_not_found");
    }
    return group.events.size() < MAX_EVENTS || group.events.containsKey(eventId)
        ? null
        : createRejection("capacity_exceeded");
  }

  ModelledSize getSize() {
    return new ModelledSize(0, 0, 128 + id.length());
  }

  boolean exceedsLimit(String buyer, int addedSeatCount) {
    return maxSeatsPerBuyer != 0
        && addedSeatCount > 0
        && events.values().stream().mapToLong(event -> event.countSeats(buyer)).sum()
                + addedSeatCount
            > maxSeatsPerBuyer;
  }

  Response describeGroup() {
    return createOk()
        .setEventGroup(
            EventGroup.newBuilder()
                .setGroupId(id)
                .setMaxSeatsPerBuyer(maxSeatsPerBuyer)
                .addAllEventIds(events.keySet()))
        .build();
  }
}
