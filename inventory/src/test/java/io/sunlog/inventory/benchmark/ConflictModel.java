package io.sunlog.inventory.benchmark;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures how many reads conflict at a lease holder, in simulated time, on one sale of
 * two-sales.yaml. Arguments: writes a second, seconds, seed. docs/reference/inventory.md has the
 * command.
 */
public final class ConflictModel {
  private static final int EVENT_COUNT = 24;
  private static final int SEAT_COUNT = 60_000;
  private static final int BLOCK_SEATS = 100;
  private static final double PENDING_SECONDS = 0.26;
  private static final double READ_FRACTION = 0.8;
  private static final int REPORT_COUNT = 3;
  private static final List<String> QUERY_KINDS = List.of("seat", "range", "summary", "all");

  private record Write(long id, double applySeconds, Command command, byte[] bytes) {}

  /** A read, to be compared with its answer once the writes through {@code throughId} apply. */
  private record Read(long throughId, int kind, byte[] query, byte[] answer, boolean conflicts) {}

  private record Owned(String eventId, String buyer, long id, double usableUntilSeconds) {}

  private final StateMachine inventory = new InventoryFactory().createEmpty();
  private final PendingCommands pending = inventory.createPendingCommands();
  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private final ArrayDeque<Read> reads = new ArrayDeque<>();
  private final ArrayDeque<Owned> holds = new ArrayDeque<>();
  private final ArrayDeque<Owned> orders = new ArrayDeque<>();
  private final double[] eventShares = computeZipfShares(EVENT_COUNT);
  private final double[] blockShares = computeZipfShares(SEAT_COUNT / BLOCK_SEATS);
  private final SplittableRandom random;
  private final long[] readCounts = new long[QUERY_KINDS.size()];
  private final long[] conflictCounts = new long[QUERY_KINDS.size()];
  private final long[] changedCounts = new long[QUERY_KINDS.size()];
  private double seconds;
  private double nextExpirySeconds;
  private long lastId;
  private long index;

  private ConflictModel(long seed) {
    random = new SplittableRandom(seed);
    for (int event = 0; event < EVENT_COUNT; event++) {
      inventory.apply(
          ++index,
          0,
          CommandCodec.encodeCommand(SampleEvents.defineEvent("e" + event, SEAT_COUNT)));
    }
  }

  public static void main(String[] arguments) {
    double writeRate = arguments.length > 0 ? Double.parseDouble(arguments[0]) : 2700;
    double durationSeconds = arguments.length > 1 ? Double.parseDouble(arguments[1]) : 90;
    ConflictModel model =
        new ConflictModel(arguments.length > 2 ? Long.parseLong(arguments[2]) : 1);
    System.out.println("| Until | Query | Conflict | Answer changed |");
    for (int report = 1; report <= REPORT_COUNT; report++) {
      model.runUntil(durationSeconds * report / REPORT_COUNT, writeRate / (1 - READ_FRACTION));
      model.printReport();
    }
  }

  private void runUntil(double endSeconds, double operationRate) {
    while (seconds < endSeconds) {
      seconds += random.nextExponential() / operationRate;
      while (!writes.isEmpty() && writes.getFirst().applySeconds() <= seconds) {
        applyWrite(writes.removeFirst());
      }
      if (seconds >= nextExpirySeconds) {
        nextExpirySeconds = seconds + PENDING_SECONDS;
        for (byte[] expiry : inventory.getDueCommands((long) (1000 * seconds))) {
          addWrite(CommandCodec.decodeCommand(expiry));
        }
      }
      if (random.nextDouble() < READ_FRACTION) {
        testRead();
      } else {
        addWrite(drawWrite());
      }
    }
  }

  private void testRead() {
    String eventId = "e" + drawIndex(eventShares);
    int firstSeat = BLOCK_SEATS * drawIndex(blockShares);
    int kind = drawIndex(new double[] {0.6, 0.95, 1});
    byte[] query =
        QueryCodec.encodeQuery(
            switch (kind) {
              case 0 -> new Query.GetSeat(eventId, firstSeat + random.nextInt(BLOCK_SEATS));
              case 1 -> new Query.GetSeatRange(eventId, firstSeat, BLOCK_SEATS);
              default -> new Query.GetEvent(eventId);
            });
    boolean conflicts = pending.canChangeAnswer(query);
    if (writes.isEmpty()) {
      addCount(readCounts, kind, 1);
    } else {
      reads.addLast(new Read(lastId, kind, query, inventory.executeQuery(query), conflicts));
    }
  }

  private Command drawWrite() {
    int kind = drawIndex(new double[] {0.5, 0.85, 0.98, 1});
    Owned owned = kind == 0 ? null : takeOldest(kind == 3 ? orders : holds);
    if (owned != null) {
      return switch (kind) {
        case 1 -> new Command.PurchaseHold(owned.eventId(), owned.buyer(), owned.id(), "");
        case 2 -> new Command.ReleaseHold(owned.eventId(), owned.buyer(), owned.id());
        default -> new Command.RefundOrder(owned.eventId(), owned.buyer(), owned.id());
      };
    }
    int firstSeat = BLOCK_SEATS * drawIndex(blockShares);
    int count = 1 + random.nextInt(4);
    int start = firstSeat + random.nextInt(BLOCK_SEATS - count + 1);
    SeatSelection selection =
        random.nextBoolean()
            ? new SeatSelection.BestAvailable(count, SampleEvents.getSectionName(firstSeat), true)
            : new SeatSelection.Named(IntStream.range(start, start + count).toArray());
    return new Command.CreateHold(
        "e" + drawIndex(eventShares), "b" + random.nextInt(6000), selection, 30);
  }

  private Owned takeOldest(ArrayDeque<Owned> pool) {
    Owned owned = pool.pollFirst();
    while (owned != null && owned.usableUntilSeconds() <= seconds) {
      owned = pool.pollFirst();
    }
    return owned;
  }

  private void addWrite(Command command) {
    byte[] bytes = CommandCodec.encodeCommand(command);
    writes.addLast(new Write(++lastId, seconds + PENDING_SECONDS, command, bytes));
    pending.addCommand(lastId, bytes);
  }

  private void applyWrite(Write write) {
    Result result =
        ResultCodec.decodeResult(inventory.apply(++index, (long) (1000 * seconds), write.bytes()));
    pending.removeCommand(write.id());
    if (write.command() instanceof Command.CreateHold hold && result instanceof Result.Held) {
      holds.addLast(new Owned(hold.eventId(), hold.buyer(), index, seconds + 24));
    } else if (write.command() instanceof Command.PurchaseHold purchase
        && result instanceof Result.Sold) {
      orders.addLast(new Owned(purchase.eventId(), purchase.buyer(), index, Double.MAX_VALUE));
    }
    while (!reads.isEmpty() && reads.getFirst().throughId() == write.id()) {
      Read read = reads.removeFirst();
      addCount(readCounts, read.kind(), 1);
      addCount(conflictCounts, read.kind(), read.conflicts() ? 1 : 0);
      if (!Arrays.equals(read.answer(), inventory.executeQuery(read.query()))) {
        if (!read.conflicts()) {
          throw new IllegalStateException("stale read: " + QueryCodec.decodeQuery(read.query()));
        }
        addCount(changedCounts, read.kind(), 1);
      }
    }
  }

  private void printReport() {
    for (int kind = 0; kind < QUERY_KINDS.size(); kind++) {
      System.out.printf(
          "| %.0f s | %s | %.1f%% | %.1f%% |%n",
          seconds,
          QUERY_KINDS.get(kind),
          100.0 * conflictCounts[kind] / readCounts[kind],
          100.0 * changedCounts[kind] / readCounts[kind]);
    }
    List.of(readCounts, conflictCounts, changedCounts).forEach(counts -> Arrays.fill(counts, 0));
  }

  private static void addCount(long[] counts, int kind, long amount) {
    counts[kind] += amount;
    counts[counts.length - 1] += amount;
  }

  private int drawIndex(double[] cumulativeShares) {
    int position = Arrays.binarySearch(cumulativeShares, random.nextDouble());
    return Math.min(position >= 0 ? position : -position - 1, cumulativeShares.length - 1);
  }

  private static double[] computeZipfShares(int count) {
    double[] sums = IntStream.rangeClosed(1, count).mapToDouble(i -> Math.pow(i, -0.99)).toArray();
    Arrays.parallelPrefix(sums, Double::sum);
    return Arrays.stream(sums).map(sum -> sum / sums[count - 1]).toArray();
  }
}
