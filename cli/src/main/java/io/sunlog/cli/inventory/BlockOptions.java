package io.sunlog.cli.inventory;

import io.sunlog.api.v1.BlockSeatsRequest;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.UnblockSeatsRequest;
import io.sunlog.cli.remote.RemoteOptions;
import io.sunlog.cli.remote.WriteOptions;
import io.sunlog.client.SeatDirectory;
import io.sunlog.client.SeatDirectory.NumberedRow;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.SunlogException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The options that choose the seats to block, to unblock or to move to a channel, as a picocli
 * mixin.
 */
final class BlockOptions {
  @Option(names = "--seats", split = ",", paramLabel = "N", description = "The seats, by number.")
  private List<Integer> seats = new ArrayList<>();

  @Option(names = "--from", paramLabel = "N", description = "The first seat of a range.")
  private @Nullable Integer from;

  @Option(names = "--count", paramLabel = "N", description = "With --from: the number of seats.")
  private @Nullable Integer count;

  @Option(names = "--section", paramLabel = "NAME", description = "All seats of a section.")
  private @Nullable String sectionName;

  @Option(names = "--row", paramLabel = "NAME", description = "With --section: only this row.")
  private @Nullable String rowName;

  boolean isEmpty() {
    return seats.isEmpty()
        && from == null
        && count == null
        && sectionName == null
        && rowName == null;
  }

  BlockSeatsRequest createBlockRequest(RemoteOptions remote, WriteOptions write, String eventId)
      throws IOException {
    if (Collections.frequency(List.of(!seats.isEmpty(), from != null, sectionName != null), true)
            != 1
        || (from == null) != (count == null)
        || (rowName != null && sectionName == null)) {
      throw remote.createUsageError(
          "give exactly one of --seats, --from with --count, and --section with an optional --row");
    }
    var request = BlockSeatsRequest.newBuilder().setEventId(eventId).addAllSeats(seats);
    if (from != null && count != null) {
      request.setFrom(from).setCount(count);
    } else if (sectionName != null) {
      List<NumberedRow> rows =
          write.isResend() ? findRowsOfResend(remote, eventId) : findRows(remote, eventId);
      request
          .setFrom(rows.getFirst().firstSeat())
          .setCount(rows.stream().mapToInt(row -> row.row().getSeats()).sum());
      write.replaceResendArguments(
          "--section and --row",
          "--from %d --count %d".formatted(request.getFrom(), request.getCount()));
    }
    return request.build();
  }

  UnblockSeatsRequest createUnblockRequest(RemoteOptions remote, WriteOptions write, String eventId)
      throws IOException {
    BlockSeatsRequest block = createBlockRequest(remote, write, eventId);
    return UnblockSeatsRequest.newBuilder()
        .setEventId(eventId)
        .addAllSeats(seats)
        .setFrom(block.getFrom())
        .setCount(block.getCount())
        .build();
  }

  /** A failed lookup says nothing about the first attempt, whose seat map may be gone. */
  private List<NumberedRow> findRowsOfResend(RemoteOptions remote, String eventId) {
    try {
      return findRows(remote, eventId);
    } catch (IOException | SunlogException failure) {
      String cause =
          failure instanceof SunlogException refusal
              ? refusal.getResponse().getReason()
              : failure.getMessage();
      throw new SunlogException(
          Response.newBuilder()
              .setOutcome(Outcome.OUTCOME_UNKNOWN)
              .setReason("unconfirmed")
              .setMessage(
                  "cannot look up the seats of --section ("
                      + cause
                      + "), so the write was not resent and"
                      + " may have taken effect; repeat the command with --from and --count")
              .build());
    }
  }

  private List<NumberedRow> findRows(RemoteOptions remote, String eventId) throws IOException {
    try (SunlogClient client = remote.connectClient()) {
      List<NumberedRow> rows =
          SeatDirectory.loadFrom(client.getInventory(), eventId).getRows().stream()
              .filter(row -> row.section().getName().equals(sectionName))
              .filter(row -> rowName == null || row.row().getName().equals(rowName))
              .toList();
      if (rows.isEmpty()) {
        throw new IOException(
            "event %s has no section '%s'%s"
                .formatted(
                    eventId, sectionName, rowName == null ? "" : " with a row '" + rowName + "'"));
      }
      return rows;
    }
  }
}
