package io.sunlog.simulator.fuzz;

import io.sunlog.core.host.Limits;
import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.GrantTable;
import io.sunlog.core.log.LogEntry;
import io.sunlog.core.log.Payload;
import io.sunlog.core.quorum.QuorumConfiguration;
import io.sunlog.core.session.SessionTable;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;

/** Small well-formed values for the seeds. */
public final class SampleData {
  public static final int REPLICA_COUNT = 3;

  private static final Payload.ClientCommand CLIENT_COMMAND =
      new Payload.ClientCommand(new ClientId(1, 7), 1, 0, new byte[] {1, 2});

  private SampleData() {}

  /** Returns entries of term 1 from index 1, one for each kind of payload. */
  public static List<LogEntry> createEntries() {
    List<Payload> payloads =
        List.of(
            new Payload.RejoinAll(0, List.of(1L, 2L, 3L)),
            CLIENT_COMMAND,
            new Payload.ScheduledCommand(new byte[] {3}),
            new Payload.Configuration(new QuorumConfiguration(2, 2)),
            new Payload.Handoff(1, 2),
            new Payload.NoOp(1),
            new Payload.Rejoin(2, 4),
            new Payload.PolicyChange(TuningPolicy.Setting.CONTROLLER_ENABLED, 1, 0));
    return IntStream.range(0, payloads.size())
        .mapToObj(i -> LogEntry.create(i + 1, 1, i, payloads.get(i)))
        .toList();
  }

  /** Returns the event "e" with the holds 2 and 3, the order 4, and the expired hold 5. */
  static Inventory createInventory() {
    List<Command> commands =
        List.of(
            new Command.CreateEvent(
                "e", List.of(new Section("a", 8, 4), new Section("b", 70, 0)), 9, true),
            new Command.CreateHold("e", "x", new SeatSelection.Named(new int[] {1, 9}), 5),
            new Command.CreateHold("e", "y", new SeatSelection.BestAvailable(2, "a", true), 60),
            new Command.CreateOrder("e", "x", new SeatSelection.Named(new int[] {7}), "p"),
            new Command.CreateHold("e", "x", new SeatSelection.Named(new int[] {20}), 1),
            new Command.ExpireHolds("e", new long[] {5}));
    Inventory inventory = new Inventory();
    for (int i = 0; i < commands.size(); i++) {
      inventory.apply(i + 1, 1000L * i, CommandCodec.encodeCommand(commands.get(i)));
    }
    return inventory;
  }

  /** Writes the content of a snapshot at {@code index} with a policy change and a session. */
  public static void writeSnapshot(DataOutputStream output, long index) throws IOException {
    output.writeByte(1);
    output.writeLong(1);
    output.writeLong(index);
    output.writeLong(index);
    output.write(new byte[] {2, 2});
    GrantTable.writeGrants(List.of(), output);
    output.writeByte(1);
    output.writeByte(TuningPolicy.Setting.CONTROLLER_ENABLED.getCode());
    output.writeInt(1);
    output.writeInt(0);
    SessionTable sessions = new SessionTable(Limits.DEFAULT);
    sessions.applyCommand(2, CLIENT_COMMAND, () -> new byte[] {5});
    sessions.captureSnapshot().writeTo(output);
    createInventory().captureSnapshot().writeTo(output);
  }
}
