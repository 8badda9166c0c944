package io.sunlog.cli.inventory;

import io.sunlog.api.v1.CreateHoldRequest;
import io.sunlog.api.v1.CreateOrderRequest;
import io.sunlog.api.v1.ExchangeSeatsRequest;
import io.sunlog.cli.remote.RemoteOptions;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that choose the seats of a hold, an order or an exchange, as a picocli mixin. */
final class SeatSelection {
  @Option(names = "--seats", split = ",", paramLabel = "N", description = "The seats, by number.")
  private List<Integer> seats = new ArrayList<>();

  @Option(names = "--count", paramLabel = "N", description = "Take the N best available seats.")
  private int count;

  @Option(names = "--section", paramLabel = "NAME", description = "With --count: the section.")
  private String section = "";

  @Option(
      names = "--category",
      paramLabel = "NAME",
      description = "With --count: the category. Default: any that is not restricted.")
  private String category = "";

  @Option(names = "--no-adjacent", description = "With --count: allow seats that are not adjacent.")
  private boolean allowSeparateSeats;

  @Option(names = "--channel", paramLabel = "NAME", description = "Take seats of this channel.")
  private String channel = "";

  @Option(
      names = "--access-code",
      paramLabel = "CODE",
      description = "Take seats of this code's channel.")
  private String accessCode = "";

  CreateHoldRequest.Builder createHoldRequest(RemoteOptions remote) {
    requireOneSelection(remote);
    var request =
        CreateHoldRequest.newBuilder()
            .addAllSeats(seats)
            .setCount(count)
            .setSection(section)
            .setCategory(category)
            .setChannel(channel)
            .setAccessCode(accessCode);
    return allowSeparateSeats ? request.setAdjacent(false) : request;
  }

  CreateOrderRequest.Builder createOrderRequest(RemoteOptions remote) {
    requireOneSelection(remote);
    var request =
        CreateOrderRequest.newBuilder()
            .addAllSeats(seats)
            .setCount(count)
            .setSection(section)
            .setCategory(category)
            .setChannel(channel)
            .setAccessCode(accessCode);
    return allowSeparateSeats ? request.setAdjacent(false) : request;
  }

  ExchangeSeatsRequest.Builder createExchangeRequest(RemoteOptions remote) {
    requireOneSelection(remote);
    var request =
        ExchangeSeatsRequest.newBuilder()
            .addAllSeats(seats)
            .setCount(count)
            .setSection(section)
            .setCategory(category)
            .setChannel(channel)
            .setAccessCode(accessCode);
    return allowSeparateSeats ? request.setAdjacent(false) : request;
  }

  private void requireOneSelection(RemoteOptions remote) {
    if (seats.isEmpty() == (count == 0)) {
      throw remote.createUsageError("give exactly one of --seats and a --count from 1");
    }
  }
}
