package io.sunlog.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Rejection;
import io.sunlog.inventory.Result;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** HANG-190: a group's limit loads only the events in which its buyer may have seats. */
class GroupLoadsTest {
  /** More than one search of the order index returns. */
  private static final int EVENT_COUNT = 120;

  private static final SeatSelection ONE_SEAT = new SeatSelection.BestAvailable(1, "", true);
  private static final Result BUYER_LIMIT = new Result.Rejected(Rejection.BUYER_LIMIT);

  private PagedExecution execution;
  private PagedExecution reference;

  @BeforeEach
  void createGroup() throws IOException {
    execution = new PagedExecution(0);
    execution.defersLoads = true;
    execution.readListener = () -> assertThat(execution.isApplying).isFalse();
    reference = new PagedExecution(Long.MAX_VALUE);
    applyCommand(new Command.CreateGroup("tour", 0));
    for (int number = 0; number < EVENT_COUNT; number++) {
      applyCommand(
          new Command.CreateEvent(
              formatEvent(number), List.of(new Section("a", 60_000, 0)), 0, true));
      applyCommand(new Command.UpdateEvent(formatEvent(number), null, null, null, "tour"));
    }
    execution.saveSnapshot();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void resultsAreThoseOfAResidentGroup(long seed) throws IOException {
    applyCommand(new Command.UpdateGroup("tour", 3));
    SplittableRandom random = new SplittableRandom(seed);
    List<Command.EventCommand> laterWrites = new ArrayList<>();
    List<Result> results = new ArrayList<>();
    for (int step = 0; step < 300; step++) {
      String eventId = formatEvent(random.nextInt(EVENT_COUNT));
      String buyer = "b" + random.nextInt(20);
      Command.EventCommand write =
          !laterWrites.isEmpty() && random.nextInt(3) == 0
              ? laterWrites.remove(random.nextInt(laterWrites.size()))
              : random.nextBoolean()
                  ? new Command.CreateHold(eventId, buyer, ONE_SEAT, 600)
                  : new Command.CreateOrder(eventId, buyer, ONE_SEAT, "");
      Result result =
          applyCommand(
              random.nextInt(4) > 0
                  ? write
                  : new Command.Transaction(
                      List.of(write, createOrder(step % EVENT_COUNT, buyer))));
      results.add(result);
      if (write instanceof Command.SeatRequest request) {
        addLaterWrite(request, result, random, laterWrites);
      }
      if (step % 50 == 0) {
        execution.saveSnapshot();
      }
    }

    assertThat(results).contains(BUYER_LIMIT).hasAtLeastOneElementOfType(Result.Refunded.class);
  }

  @Test
  void seatsBeyondTheEventsOfOneSearchCount() throws IOException {
    for (int number = 0; number < EVENT_COUNT; number++) {
      applyCommand(createOrder(number, "ada"));
    }
    applyCommand(new Command.UpdateGroup("tour", EVENT_COUNT));

    assertThat(applyCommand(createOrder(0, "ada"))).isEqualTo(BUYER_LIMIT);
  }

  @Test
  void saleLoadsItsGroupByOneEventForEachWrite() throws IOException {
    applyCommand(new Command.UpdateGroup("tour", 3));
    execution.pager.setResidentLimit(Long.MAX_VALUE);

    for (int number = 0; number < EVENT_COUNT + 2; number++) {
      byte[] order = CommandCodec.encodeCommand(createOrder(0, "b" + number));
      assertThat(execution.pager.findCommandLoads(order)).hasSizeLessThan(number < 100 ? 2 : 8);
      assertThat(execution.pager.estimateLoadBytes(order) > 0)
          .isNotEqualTo(execution.pager.isFullyResident());
      applyCommand(createOrder(0, "b" + number));
    }

    assertThat(execution.pager.isFullyResident()).isTrue();
  }

  /** HANG-642: each write examined every event of the group, and each command loaded one. */
  @Test
  void transactionOfManyWritesLoadsItsGroupAtOnce() throws IOException {
    applyCommand(new Command.UpdateGroup("tour", 3));
    var transaction =
        new Command.Transaction(
            IntStream.range(0, 100).mapToObj(number -> createOrder(0, "b" + number)).toList());

    assertThat(execution.pager.findCommandLoads(CommandCodec.encodeCommand(transaction)))
        .hasSize(EVENT_COUNT);
    assertThat(applyCommand(transaction)).isInstanceOf(Result.Committed.class);
  }

  /** Nothing but an event itself tells whose holds it has. */
  @Test
  @ExpectedToFail(value = "HANG-190", withExceptions = AssertionError.class)
  void firstOrderOfABuyerDoesNotLoadTheEventsOfOtherBuyersHolds() throws IOException {
    for (int number = 0; number < EVENT_COUNT; number++) {
      applyCommand(new Command.CreateHold(formatEvent(number), "bob", ONE_SEAT, 600));
    }
    applyCommand(new Command.UpdateGroup("tour", 3));

    byte[] order = CommandCodec.encodeCommand(createOrder(0, "ada"));

    assertThat(execution.pager.findCommandLoads(order)).hasSizeLessThan(EVENT_COUNT / 10);
  }

  private static void addLaterWrite(
      Command.SeatRequest request,
      Result result,
      SplittableRandom random,
      List<Command.EventCommand> writes) {
    String eventId = request.eventId();
    String buyer = request.buyer();
    if (result instanceof Result.Held held) {
      writes.add(new Command.PurchaseHold(eventId, buyer, held.holdId(), ""));
    } else if (result instanceof Result.Sold sold) {
      writes.add(
          random.nextBoolean()
              ? new Command.RefundOrder(eventId, buyer, sold.orderId())
              : new Command.TransferOrder(
                  eventId, buyer, sold.orderId(), "b" + random.nextInt(20), sold.seats()));
    }
  }

  private Result applyCommand(Command command) throws IOException {
    byte[] result = execution.applyCommands(List.of(command)).getFirst().result();
    assertThat(result).isEqualTo(reference.applyCommands(List.of(command)).getFirst().result());
    return ResultCodec.decodeResult(result);
  }

  private static Command.EventCommand createOrder(int eventNumber, String buyer) {
    return new Command.CreateOrder(formatEvent(eventNumber), buyer, ONE_SEAT, "");
  }

  private static String formatEvent(int number) {
    return "e" + number;
  }
}
