package io.sunlog.server.translation;

import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatState;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Derives the changes of seats' states from an executed command and its result. */
public final class SeatChangeTranslator {
  /** A snapshot is smaller than the list of a larger range. */
  private static final int MAX_LISTED_SEATS = 10_000;

  private SeatChangeTranslator() {}

  /**
   * Returns the changes that {@code command} made in {@code eventId} at {@code index}, or null if
   * the entry does not list them, so that the event must be read again.
   */
  public static @Nullable List<SeatChange> translateChanges(
      long index, String eventId, Command command, byte[] encodedResult) {
    Result result = ResultCodec.decodeResult(encodedResult);
    if (result.isRejection()) {
      return List.of();
    }
    if (!(command instanceof Command.Transaction(List<Command.EventCommand> writes))) {
      return translateWrite(index, (Command.EventCommand) command, result);
    }
    List<SeatChange> changes = new ArrayList<>();
    for (int ordinal = 0; ordinal < writes.size(); ordinal++) {
      if (writes.get(ordinal).eventId().equals(eventId)) {
        List<SeatChange> added =
            translateWrite(
                index, writes.get(ordinal), ((Result.Committed) result).results().get(ordinal));
        if (added == null) {
          return null;
        }
        changes.addAll(added);
      }
    }
    return changes;
  }

  private static @Nullable List<SeatChange> translateWrite(
      long index, Command.EventCommand command, Result result) {
    return switch (command) {
      case Command.SetOnSale _,
          Command.SetOnSaleAsScheduled _,
          Command.UpdateEvent _,
          Command.CancelEvent _,
          Command.TransferOrder _,
          Command.CheckIn _,
          Command.SetAccessCodes _,
          Command.ExtendHold _ ->
          List.of();
      case Command.CreateEvent _, Command.DeleteEvent _, Command.AddSections _ -> null;
      // A change without seats causes a snapshot, which tells watchers to read the channels again.
      case Command.SetChannel _ ->
          ((Result.ChannelChanged) result).changedCount() == 0
              ? List.of()
              : List.of(SeatChange.newBuilder().setIndex(index).build());
      case Command.SetBlocked set -> translateBlock(index, set, (Result.BlockChanged) result);
      case Command.SeatRequest _,
          Command.PurchaseHold _,
          Command.ReleaseHold _,
          Command.RefundOrder _,
          Command.ExpireHolds _ ->
          translateResult(index, result);
    };
  }

  private static @Nullable List<SeatChange> translateResult(long index, Result result) {
    return switch (result) {
      case Result.Held held -> listChange(index, held.seats(), SeatState.SEAT_STATE_HELD);
      case Result.Sold sold -> listChange(index, sold.seats(), SeatState.SEAT_STATE_SOLD);
      case Result.Released hold -> listChange(index, hold.seats(), SeatState.SEAT_STATE_FREE);
      case Result.Refunded refund -> listChange(index, refund.seats(), SeatState.SEAT_STATE_FREE);
      case Result.ExpiredSeats expired ->
          listChange(
              index,
              expired.holds().stream().flatMapToInt(hold -> Arrays.stream(hold.seats())).toArray(),
              SeatState.SEAT_STATE_FREE);
      case Result.Exchanged exchange ->
          Stream.concat(
                  listChange(index, exchange.freedSeats(), SeatState.SEAT_STATE_FREE).stream(),
                  listChange(index, exchange.soldSeats(), SeatState.SEAT_STATE_SOLD).stream())
              .toList();
      // Under inventory version 1, a release, a refund and an expiry name no seats.
      default -> null;
    };
  }

  private static @Nullable List<SeatChange> translateBlock(
      long index, Command.SetBlocked set, Result.BlockChanged result) {
    if (result.changedCount() == 0) {
      return List.of();
    }
    int[] starts = set.seats().getIntervalStarts();
    int length = set.seats().getIntervalLength();
    long seatCount = (long) starts.length * length;
    // An unblock leaves held and sold seats as they are, and its result does not name them.
    if (seatCount > MAX_LISTED_SEATS || (!set.blocked() && result.changedCount() != seatCount)) {
      return null;
    }
    return listChange(
        index,
        Arrays.stream(starts).flatMap(start -> IntStream.range(start, start + length)).toArray(),
        set.blocked() ? SeatState.SEAT_STATE_BLOCKED : SeatState.SEAT_STATE_FREE);
  }

  private static List<SeatChange> listChange(long index, int[] seats, SeatState state) {
    SeatChange.Builder change = SeatChange.newBuilder().setIndex(index).setState(state);
    for (int seat : seats) {
      change.addSeats(seat);
    }
    return seats.length == 0 ? List.of() : List.of(change.build());
  }
}
