package io.sunlog.bench.load;

import io.sunlog.api.v1.CreateEventRequest;
import io.sunlog.api.v1.CreateGroupRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SetAccessCodesRequest;
import io.sunlog.api.v1.SetChannelRequest;
import io.sunlog.bench.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;

/** Creates a workload's events and presells their seats, from all regions in rotation. */
final class EventCreator {
  static final String ACCESS_CODE = "early";

  private static final String CHANNEL = "fans";
  private static final int MAX_CHANNEL_SEATS = 1_000_000;

  private final List<ClientShard> shards;
  private final SetupRequests requests = new SetupRequests("creating the events");
  private int requestCount;

  EventCreator(List<ClientShard> shards) {
    this.shards = shards;
  }

  void createEvents(List<EventSet> sets) throws IOException, InterruptedException {
    for (EventSet set : sets) {
      CreateEventRequest.Builder event = set.layout().defineEvent(set.seatCount());
      if (set.maxSeatsPerBuyer() > 0) {
        event.setGroup(createGroup(set));
      }
      for (String eventId : set.eventIds()) {
        submitWrite(Request.newBuilder().setCreateEvent(event.setEventId(eventId)).build());
      }
    }
    requests.awaitAll();
  }

  /**
   * Moves the last tenth of each event's seats to a channel, which {@link #ACCESS_CODE} can sell
   * out.
   */
  void createChannels(List<EventSet> sets) throws IOException, InterruptedException {
    for (EventSet set : sets) {
      int end = Math.min(set.seatCount(), MAX_CHANNEL_SEATS);
      int count = Math.ceilDiv(end, 10);
      var channel =
          SetChannelRequest.newBuilder().setName(CHANNEL).setFrom(end - count).setCount(count);
      for (String eventId : set.eventIds()) {
        submitWrite(Request.newBuilder().setSetChannel(channel.setEventId(eventId)).build());
      }
    }
    requests.awaitAll();
    var codes =
        SetAccessCodesRequest.newBuilder()
            .setChannel(CHANNEL)
            .addCodes(ACCESS_CODE)
            .setMaxUses(MAX_CHANNEL_SEATS);
    for (EventSet set : sets) {
      for (String eventId : set.eventIds()) {
        submitWrite(Request.newBuilder().setSetAccessCodes(codes.setEventId(eventId)).build());
      }
    }
    requests.awaitAll();
  }

  /** Sells each seat with probability {@code share}, in one order for each section. */
  void presellSeats(List<EventSet> sets, double share, SplittableRandom random)
      throws IOException, InterruptedException {
    for (EventSet set : sets) {
      for (String eventId : set.eventIds()) {
        for (int first = 0; first < set.seatCount(); first += Workload.SECTION_SEAT_COUNT) {
          CreateOrderRequest.Builder order =
              CreateOrderRequest.newBuilder().setEventId(eventId).setBuyer("presale");
          int end = Math.min(first + Workload.SECTION_SEAT_COUNT, set.seatCount());
          for (int seat = first; seat < end; seat++) {
            if (random.nextDouble() < share) {
              order.addSeats(seat);
            }
          }
          if (order.getSeatsCount() > 0) {
            submitWrite(Request.newBuilder().setCreateOrder(order).build());
          }
        }
      }
    }
    requests.awaitAll();
  }

  /** Returns the id of the new group, which is that of the set's first event. */
  private String createGroup(EventSet set) throws IOException, InterruptedException {
    var group =
        CreateGroupRequest.newBuilder()
            .setGroupId(set.eventIds().getFirst())
            .setMaxSeatsPerBuyer(set.maxSeatsPerBuyer());
    submitWrite(Request.newBuilder().setCreateGroup(group).build());
    requests.awaitAll();
    return group.getGroupId();
  }

  private void submitWrite(Request write) throws IOException, InterruptedException {
    requests.beginRequest();
    ClientShard shard = shards.get(requestCount % shards.size());
    int sessionIndex = requestCount / shards.size() % shard.sessions().size();
    requestCount++;
    long invokeNanoTime = System.nanoTime();
    shard
        .sessions()
        .get(sessionIndex)
        .submitRequest(
            write,
            (request, response) -> {
              try {
                if (!ClientShard.isUnsentWrite(request, response)) {
                  shard.recordOperation(
                      request.toByteString(),
                      response.toByteString(),
                      invokeNanoTime,
                      System.nanoTime());
                }
              } finally {
                requests.endRequest(response);
              }
            });
  }
}
