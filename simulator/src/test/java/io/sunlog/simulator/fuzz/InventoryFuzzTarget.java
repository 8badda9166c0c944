package io.sunlog.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import io.sunlog.inventory.Category;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.Query;
import io.sunlog.inventory.QueryCodec;
import io.sunlog.inventory.ReservationKind;
import io.sunlog.inventory.ResultCodec;
import io.sunlog.inventory.Row;
import io.sunlog.inventory.SaleTimes;
import io.sunlog.inventory.SeatAccess;
import io.sunlog.inventory.SeatPlan;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.SeatSet;
import io.sunlog.inventory.Section;
import io.sunlog.statemachine.PendingCommands;
import io.sunlog.statemachine.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Executes a query and then commands, each preceded by a length byte. The inventory must answer any
 * bytes without an exception, and a command that has no conflict must not change the answer.
 */
final class InventoryFuzzTarget implements FuzzTarget {
  private static final long FIRST_INDEX = 7;

  @Override
  public List<byte[]> createSeeds() {
    List<Query> queries =
        List.of(
            new Query.GetSeat("e", 1),
            new Query.GetSeatRange("e", 0, 12),
            new Query.GetEvent("e"),
            new Query.GetEvent("e", false),
            new Query.GetReservation("e", ReservationKind.HOLD, 2),
            new Query.ListReservations("e", ReservationKind.ORDER, "x", 0, 2),
            new Query.ListReservations("e", ReservationKind.ORDER, "", 0, 2),
            new Query.GetSeatMap("e", 0),
            new Query.GetSeatRange("e", 0, 12, "c"),
            new Query.ListChannels("e"),
            new Query.ListAccessCodes("e", "", 0, 2),
            new Query.GetGroup("g"),
            new Query.ListBuyerOrders("x", "e", 1, 2),
            new Query.ListEvents("", 2));
    List<Row> rows =
        List.of(
            new Row(
                "A",
                4,
                "",
                List.of(2),
                List.of(new Row.CategoryRange(1, 1, "w")),
                7,
                -2,
                List.of()),
            new Row("B", 2, "w", List.of(), List.of(), 0, 0, List.of("1", "1A")));
    SeatPlan plan =
        new SeatPlan(
            List.of(Section.createSection("m", 0, 0, "", rows)), List.of(new Category("w", true)));
    List<Command> commands =
        List.of(
            new Command.CreateEvent("f", List.of(new Section("a", 8, 4)), 0, true),
            new Command.SetOnSale("e", false),
            new Command.DeleteEvent("e", false),
            new Command.DeleteEvent("e", true),
            new Command.CreateHold("e", "x", new SeatSelection.Named(new int[] {0, 4}), 1),
            new Command.CreateOrder("e", "x", new SeatSelection.BestAvailable(2, "b", true), ""),
            new Command.PurchaseHold("e", "x", 2, "p"),
            new Command.ReleaseHold("e", "x", 2),
            new Command.ExtendHold("e", "x", 2, 9),
            new Command.RefundOrder("e", "x", 4),
            new Command.ExpireHolds("e", new long[] {2, 3}),
            new Command.CreateEvent("f", plan, 0, true),
            new Command.AddSections("e", plan),
            new Command.UpdateEvent("e", null, 9L, "tokyo"),
            new Command.SetOnSaleAsScheduled("e", false, 9),
            new Command.CreateEvent("s", plan, 0, false, new SaleTimes(5, 9, "tokyo")),
            new Command.CancelEvent("e"),
            new Command.SetChannel("e", "c", new SeatSet.Interval(0, 4), "", true, null),
            new Command.SetAccessCodes("e", List.of("k"), "c", 2),
            new Command.CreateHold(
                "e",
                "x",
                new SeatSelection.BestAvailable(1, "", true),
                1,
                new SeatAccess("c", "k")),
            new Command.TransferOrder("e", "x", 4, "y", new int[0]),
            new Command.CheckIn("e", 4, new int[0], "g"),
            new Command.AppendToStream("s", 0L, false, new byte[] {1}),
            new Command.AppendToStream("s", null, true, new byte[0]),
            new Command.SetBlocked("e", true, new SeatSet.Interval(0, 1), "n"),
            new Command.SetBlocked("e", false, new SeatSelection.Named(new int[] {0, 4}), ""),
            new Command.CreateHold("e", "x", new SeatSelection.BestAvailable(1, "", true, "w"), 1),
            new Command.RefundOrder("e", "x", 4, new int[] {1}),
            new Command.ExchangeSeats(
                "e", "x", 4, new int[0], new SeatSelection.BestAvailable(1, "", true), "p"),
            new Command.CreateGroup("g", 2),
            new Command.UpdateEvent("e", null, null, null, "g"),
            new Command.IndexOrders("e"),
            new Command.Transaction(
                List.of(
                    new Command.ReleaseHold("e", "x", 2),
                    new Command.CreateHold("e", "x", new SeatSelection.Named(new int[] {0}), 1),
                    new Command.RefundOrder("f", "x", 4))),
            new Command.AppendRecord(new byte[] {1}));
    List<byte[]> seeds = new ArrayList<>();
    for (Query query : queries) {
      for (Command command : commands) {
        ByteArrayOutputStream seed = new ByteArrayOutputStream();
        for (byte[] part :
            List.of(QueryCodec.encodeQuery(query), CommandCodec.encodeCommand(command))) {
          seed.write(part.length);
          seed.writeBytes(part);
        }
        seeds.add(seed.toByteArray());
      }
    }
    return seeds;
  }

  @Override
  public boolean testInput(byte[] input) throws IOException {
    ByteArrayInputStream parts = new ByteArrayInputStream(input);
    Inventory inventory = SampleData.createInventory();
    byte[] query = parts.readNBytes(Math.max(0, parts.read()));
    boolean accepted =
        checkEncoding(query, bytes -> QueryCodec.encodeQuery(QueryCodec.decodeQuery(bytes)));
    byte[] answer = inventory.executeQuery(query);
    for (long index = FIRST_INDEX; parts.available() > 0; index++) {
      byte[] command = parts.readNBytes(parts.read());
      accepted &=
          checkEncoding(
              command, bytes -> CommandCodec.encodeCommand(CommandCodec.decodeCommand(bytes)));
      PendingCommands pending = inventory.createPendingCommands();
      pending.addCommand(1, command);
      boolean hasConflict =
          inventory.getQueryScope(query) == StateMachine.GLOBAL_SCOPE
              || pending.canChangeAnswer(query);
      ResultCodec.decodeResult(inventory.apply(index, 1000 * index, command));
      byte[] nextAnswer = inventory.executeQuery(query);
      ResultCodec.decodeResult(nextAnswer);
      if (!hasConflict) {
        assertThat(nextAnswer).as("the answer after a command without conflict").isEqualTo(answer);
      }
      answer = nextAnswer;
    }
    return accepted;
  }

  /** Returns whether {@code bytes} decode, and checks that their encoding is then stable. */
  private static boolean checkEncoding(byte[] bytes, UnaryOperator<byte[]> reencode) {
    byte[] encoded;
    try {
      encoded = reencode.apply(bytes);
    } catch (IllegalArgumentException _) {
      return false;
    }
    assertThat(reencode.apply(encoded)).isEqualTo(encoded);
    return true;
  }
}
