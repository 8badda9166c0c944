package io.sunlog.examples.checkout;

import io.sunlog.api.FeedEntries;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.ReadLogRequest;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.WriteEntry;
import io.sunlog.client.ChangeFeed;
import io.sunlog.client.Result;
import io.sunlog.client.SunlogClient;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The seat states of an event of up to 100,000 seats: read once, then updated from the change feed.
 * If {@link #applyChanges} throws with {@code log_compacted} or {@code entries_lost}, create a new
 * cache.
 */
final class SeatCache implements AutoCloseable {
  private final String eventId;
  private final StringBuilder states;
  private final ChangeFeed feed;

  SeatCache(SunlogClient client, String eventId) {
    this.eventId = eventId;
    Result<SeatRange> range = client.getInventory().getSeatRange(eventId, 0, 100_000);
    states = new StringBuilder(range.getValueOrThrow().getStates());
    var changes = ReadLogRequest.newBuilder().setEvent(eventId).setFrom(range.getIndex() + 1);
    feed = client.openChangeFeed(changes.setFeedVersion(FeedEntries.LATEST_VERSION).build());
  }

  /** Returns a letter for each seat, as {@code GetSeatRange} does. */
  String getStates() {
    return states.toString();
  }

  /** Applies the feed up to {@code index} at least, and returns the number of entries. */
  int applyChanges(long index) throws InterruptedException {
    int entryCount = 0;
    while (feed.getNextIndex() <= index) {
      for (LogEntry entry : feed.pollEntries(Duration.ofMillis(100))) {
        entryCount++;
        entry
            .getExpiry()
            .getExpiredHoldsList()
            .forEach(hold -> setStates(hold.getSeatsList(), 'f'));
        for (WriteEntry write : FeedEntries.listAppliedWrites(entry)) {
          if (FeedEntries.getEventId(write.getRequest()).equals(eventId)) {
            applyWrite(write.getRequest(), write.getResult());
          }
        }
      }
    }
    return entryCount;
  }

  @Override
  public void close() {
    feed.close();
  }

  private void applyWrite(Request request, Response result) {
    switch (request.getOperationCase()) {
      case CREATE_HOLD -> setStates(result.getHoldResult().getSeatsList(), 'h');
      case PURCHASE_HOLD, CREATE_ORDER -> setStates(result.getOrderResult().getSeatsList(), 's');
      case RELEASE_HOLD -> setStates(result.getReleasedHold().getSeatsList(), 'f');
      case REFUND_ORDER -> setStates(result.getRefundResult().getSeatsList(), 'f');
      case EXCHANGE_SEATS -> {
        setStates(result.getExchangeResult().getFreedSeatsList(), 'f');
        setStates(result.getExchangeResult().getSoldSeatsList(), 's');
      }
      case BLOCK_SEATS -> {
        var block = request.getBlockSeats();
        setStates(listSeats(block.getSeatsList(), block.getFrom(), block.getCount()), 'b');
      }
      case UNBLOCK_SEATS -> {
        var unblock = request.getUnblockSeats();
        List<Integer> seats =
            listSeats(unblock.getSeatsList(), unblock.getFrom(), unblock.getCount());
        setStates(seats.stream().filter(seat -> states.charAt(seat) == 'b').toList(), 'f');
      }
      case ADD_SECTIONS -> states.append("f".repeat(result.getAddedSections().getSeats()));
      case DELETE_EVENT -> states.setLength(0);
      case CREATE_EVENT ->
          request
              .getCreateEvent()
              .getSectionsList()
              .forEach(section -> states.append("f".repeat(section.getSeats())));
      default -> {}
    }
  }

  private void setStates(List<Integer> seats, char state) {
    seats.forEach(seat -> states.setCharAt(seat, state));
  }

  private static List<Integer> listSeats(List<Integer> seats, int from, int count) {
    return seats.isEmpty() ? IntStream.range(from, from + count).boxed().toList() : seats;
  }
}
