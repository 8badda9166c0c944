package io.sunlog.bench.operation;

import io.sunlog.bench.operation.SampleEvent.Occupancy;
import io.sunlog.client.ClientOptions;
import io.sunlog.client.SunlogClient;
import io.sunlog.client.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Prints the median microseconds of each operation through each interface of a running replica, as
 * a Markdown table. One request is in flight at a time. docs/reference/costs.md has the command.
 */
public final class InterfaceBenchmark {
  private static final List<Integer> SEAT_COUNTS = List.of(100, 1_000_000);

  /** One event, with a timer for each interface. */
  private record Column(SampleEvent event, List<OperationTimer> timers) {
    String formatCell(String operation) {
      return timers.stream()
          .map(timer -> Objects.requireNonNull(timer.getNanosByOperation().get(operation)))
          .map(nanos -> Long.toString(Math.round(nanos.getValueAtPercentile(50) / 1e3)))
          .collect(Collectors.joining(" / "));
    }
  }

  private InterfaceBenchmark() {}

  public static void main(String[] arguments) {
    boolean mapped = arguments.length == 4 && arguments[3].equals("mapped");
    if (arguments.length != (mapped ? 4 : 3)) {
      System.err.println("Usage: InterfaceBenchmark GRPC_ADDRESS HTTP_ADDRESS SECONDS [mapped]");
      System.exit(2);
    }
    Duration duration = Duration.ofSeconds(Long.parseLong(arguments[2]));
    try (SunlogClient stream = connectClient(arguments[0], Transport.STREAM);
        SunlogClient unary = connectClient(arguments[0], Transport.GRPC);
        SunlogClient http = connectClient(arguments[1], Transport.HTTP)) {
      List<Column> columns = createColumns(List.of(stream, unary, http), mapped);
      // The first pass is the warm-up.
      runRounds(columns, duration);
      runRounds(columns, duration);
      printTable(columns);
      for (Column column : columns) {
        stream.getInventory().forceDeleteEvent(column.event().id()).getValueOrThrow();
      }
    }
  }

  private static SunlogClient connectClient(String address, Transport transport) {
    return SunlogClient.connect(new ClientOptions(List.of(address)).setTransport(transport));
  }

  private static List<Column> createColumns(List<SunlogClient> clients, boolean mapped) {
    String prefix = Long.toString(System.currentTimeMillis(), 36);
    List<Column> columns = new ArrayList<>();
    for (int seatCount : SEAT_COUNTS) {
      for (Occupancy occupancy : Occupancy.values()) {
        var event = new SampleEvent(prefix + "." + columns.size(), seatCount, occupancy, mapped);
        event.createEvent(clients.getFirst().getAsyncInventory());
        var timers =
            clients.stream().map(client -> new OperationTimer(client.getInventory(), event));
        columns.add(new Column(event, timers.toList()));
      }
    }
    return columns;
  }

  /** Alternates between the events and interfaces, so that a disturbance affects all equally. */
  private static void runRounds(List<Column> columns, Duration duration) {
    List<OperationTimer> timers =
        columns.stream().flatMap(column -> column.timers().stream()).toList();
    timers.forEach(timer -> timer.getNanosByOperation().clear());
    long endNanos = System.nanoTime() + duration.toNanos();
    do {
      timers.forEach(OperationTimer::runRound);
    } while (System.nanoTime() - endNanos < 0);
  }

  private static void printTable(List<Column> columns) {
    System.out.print("| Stream / unary / HTTP |");
    for (Column column : columns) {
      SampleEvent event = column.event();
      System.out.printf(Locale.ROOT, " %,d, %s |", event.seatCount(), event.occupancy().label);
    }
    System.out.println("\n|" + "---|".repeat(columns.size() + 1));
    for (String operation : columns.getFirst().timers().getFirst().getNanosByOperation().keySet()) {
      System.out.println(
          columns.stream()
              .map(column -> column.formatCell(operation))
              .collect(Collectors.joining(" | ", "| " + operation + " | ", " |")));
    }
  }
}
