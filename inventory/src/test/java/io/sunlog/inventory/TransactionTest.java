package io.sunlog.inventory;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Command.CreateEvent;
import io.sunlog.inventory.Command.CreateHold;
import io.sunlog.inventory.Command.CreateOrder;
import io.sunlog.inventory.Command.EventCommand;
import io.sunlog.inventory.Command.RefundOrder;
import io.sunlog.inventory.Command.Transaction;
import io.sunlog.inventory.Result.Aborted;
import io.sunlog.inventory.Result.Committed;
import io.sunlog.inventory.Result.Rejected;
import io.sunlog.inventory.SeatSelection.BestAvailable;
import io.sunlog.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Covers what the comparison with the checker's model, which has small tables, does not. */
class TransactionTest {
  private static final SeatSelection ONE_SEAT = new BestAvailable(1, "", true);
  private static final EventCommand FAILING_WRITE = new RefundOrder("a", "ana", 0);

  private final InventoryDriver driver = new InventoryDriver().enableVersion(3);

  @BeforeEach
  void createEvents() {
    for (String eventId : List.of("a", "b", "c")) {
      driver.applyCommand(new CreateEvent(eventId, List.of(new Section("s", 3000, 0)), 2500, true));
    }
  }

  @Test
  void undoesRemovalsFromFullPagesAndFromTheBuyerIndex() {
    for (int count = 0; count < 9; count++) {
      applyWrites(Collections.nCopies(100, new CreateOrder("a", "ana", ONE_SEAT, "")));
    }
    byte[] expected = listOrders(driver);
    List<Long> orderIds = new ArrayList<>();
    ((Result.ReservationPage) ResultCodec.decodeResult(expected))
        .reservations()
        .forEach(order -> orderIds.add(order.id()));
    assertThat(orderIds).hasSize(900).doesNotHaveDuplicates();
    long expectedBytes = driver.machine.getModelledBytes();
    Random random = new Random(1);
    for (int round = 0; round < 50; round++) {
      List<EventCommand> writes = new ArrayList<>();
      int first = random.nextInt(800);
      orderIds
          .subList(first, first + 98)
          .forEach(id -> writes.add(new RefundOrder("a", "ana", id)));
      writes.add(new CreateOrder("a", "ana", ONE_SEAT, ""));
      Collections.shuffle(writes, random);
      writes.add(FAILING_WRITE);

      assertThat(applyWrites(writes))
          .isEqualTo(new Aborted(99, new Rejected(Rejection.ORDER_NOT_FOUND)));
      assertThat(listOrders(driver)).isEqualTo(expected);
      assertThat(listOrders(driver.copyThroughSnapshot())).isEqualTo(expected);
      assertThat(driver.machine.getModelledBytes()).isEqualTo(expectedBytes);
    }
  }

  @Test
  void undoneHoldNeverExpiresAndUndoneExtensionDoesNotDelayAnExpiry() {
    long holdId =
        ((Result.Held) driver.applyCommand(new CreateHold("a", "ana", ONE_SEAT, 1))).holdId();
    applyWrites(
        List.of(
            new Command.ExtendHold("a", "ana", holdId, 99),
            new CreateHold("b", "ana", ONE_SEAT, 1),
            FAILING_WRITE));

    assertThat(driver.machine.getDueCommands(1000))
        .containsExactly(
            CommandCodec.encodeCommand(new Command.ExpireHolds("a", new long[] {holdId})));
  }

  @Test
  void resendReportsTheRemainingTimeOfEachHold() {
    byte[] command =
        CommandCodec.encodeCommand(
            new Transaction(
                List.of(
                    new CreateHold("a", "ana", ONE_SEAT, 10),
                    new CreateHold("b", "ana", ONE_SEAT, 20))));
    byte[] first = driver.machine.apply(++driver.index, 0, command);
    driver.applyCommand(new Command.ReleaseHold("a", "ana", driver.index));

    Committed refreshed =
        (Committed) ResultCodec.decodeResult(driver.machine.refreshResult(5000, command, first));

    assertThat(refreshed.results())
        .map(result -> ((Result.Held) result).expiresInSeconds())
        .containsExactly(0, 15);
  }

  @Test
  void rejectsEventsThatDoNotFitInMemoryTogether() {
    long eventBytes = driver.machine.getModelledBytes() / 3;
    driver.machine.setDiskBudget(1L << 40);
    driver.setMemoryBudget(5 * eventBytes / 2);
    List<EventCommand> writes =
        List.of("a", "a", "b", "c").stream()
            .<EventCommand>map(id -> new Command.SetOnSale(id, false))
            .toList();

    assertThat(applyWrites(writes))
        .isEqualTo(new Aborted(3, new Rejected(Rejection.MEMORY_BUDGET_EXCEEDED)));
    assertThat(applyWrites(writes.subList(0, 3))).isInstanceOf(Committed.class);
  }

  @Test
  void hasTheScopesOfItsWrites() {
    byte[] command =
        CommandCodec.encodeCommand(
            new Transaction(List.of(FAILING_WRITE, new RefundOrder("b", "ana", 1))));
    StateMachine machine = driver.machine;

    assertThat(machine.getCommandScope(command)).isEqualTo(StateMachine.GLOBAL_SCOPE);
    assertThat(machine.splitCommand(command))
        .map(machine::getCommandScope)
        .containsExactly(
            machine.getQueryScope(QueryCodec.encodeQuery(new Query.GetEvent("a"))),
            machine.getQueryScope(QueryCodec.encodeQuery(new Query.GetEvent("b"))));
    assertThat(CommandCodec.listEventIds(command)).containsExactly("a", "b");
  }

  private Result applyWrites(List<EventCommand> writes) {
    return driver.applyCommand(new Transaction(writes));
  }

  private static byte[] listOrders(InventoryDriver inventory) {
    return inventory.machine.executeQuery(
        QueryCodec.encodeQuery(
            new Query.ListReservations("a", ReservationKind.ORDER, "ana", 0, 1000)));
  }
}
