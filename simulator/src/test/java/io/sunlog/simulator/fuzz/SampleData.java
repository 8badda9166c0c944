package io.sunlog.simulator.fuzz;

import io.sunlog.core.execution.session.SessionTable;
import io.sunlog.core.model.log.BatchOrigin;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.IntentId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.LogPosition;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.message.DiskReport;
import io.sunlog.core.model.message.DurableWatermark;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.Proposal;
import io.sunlog.core.model.message.VersionReport;
import io.sunlog.core.model.quorum.QuorumConfiguration;
import io.sunlog.core.model.support.Limits;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Inventory;
import io.sunlog.inventory.SeatSelection;
import io.sunlog.inventory.Section;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Small well-formed values for the seeds. */
public final class SampleData {
  public static final int REPLICA_COUNT = 3;

  private static final Payload.ClientCommand CLIENT_COMMAND =
      new Payload.ClientCommand(new ClientId(1, 7), 1, 0, new byte[] {1, 2});

  private static final Payload.GrantScopes GRANT =
      new Payload.GrantScopes(
          List.of(new Payload.GrantScopes.Witness(1, 2), new Payload.GrantScopes.Witness(0, 3)),
          4,
          true,
          new long[] {5, 6});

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
            new Payload.InitialSettings(Map.of(TuningPolicy.Setting.CONTROLLER_ENABLED, 1)),
            new Payload.OperatorChange(
                new WriteId(new ClientId(1, 2), 1, 0),
                1,
                new OperatorCommand.SetPolicy(Map.of(TuningPolicy.Setting.PINNED_LEADERS, 2))),
            new Payload.OperatorChange(
                new WriteId(new ClientId(1, 2), 2, 1),
                2,
                new OperatorCommand.MoveLeader(1),
                "objection"),
            new Payload.OperatorChange(
                new WriteId(new ClientId(1, 2), 3, 1),
                2,
                new OperatorCommand.AnnounceSale(0, 5000)),
            GRANT,
            new Payload.ActivateGrant(9),
            new Payload.Retention(2),
            new Payload.MemoryBudget(1, 1 << 20, 1 << 16),
            new Payload.MemoryBudget(1, 1 << 20, 1 << 16, 1 << 30),
            new Payload.RevokeGrant(9));
    return IntStream.range(0, payloads.size())
        .mapToObj(i -> LogEntry.create(i + 1, 1, i, payloads.get(i)))
        .toList();
  }

  /** Returns the messages that carry leases, grants and intents. */
  static List<Message> createLeaseMessages() {
    LogPosition grant = new LogPosition(1, 9);
    long[] grants = {grant.index()};
    IntentId intent = new IntentId(grant, 1);
    LogEntry entry = LogEntry.create(10, 1, 9, CLIENT_COMMAND, intent);
    return List.of(
        new Message.Append(1, 1, true, true, grant, List.of(entry), 0, 0),
        new Message.Propose(
            List.of(
                new Proposal(
                    CommandBatch.of(new BatchOrigin(1, 2, 3), CLIENT_COMMAND, 4), intent, 1))),
        new Message.HeartbeatReply(
            1,
            9,
            2,
            3,
            4,
            5,
            VersionReport.NONE,
            new DiskReport(
                new DurableWatermark(grant, 1, 9, 3),
                true,
                2,
                false,
                grant,
                grant,
                true,
                grant,
                grant),
            1,
            1000,
            1000,
            1000,
            grants,
            1,
            0),
        new Message.ProbeReply(1, 2, 1, 9, grant, 2, true),
        new Message.GrantProbe(2, 1, grants),
        new Message.GrantConfirmation(1, 2, grants, grants),
        new Message.RegionalRead(3, 1, grants, true, List.of(new byte[] {1})),
        new Message.ReleaseRequest(1, grants),
        new Message.Release(1, grants));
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

  /** Writes the content of a snapshot at {@code index} with a grant, a pin and a session. */
  public static void writeSnapshot(DataOutputStream output, long index) throws IOException {
    output.writeByte(1);
    output.writeLong(1);
    output.writeLong(index);
    output.writeLong(index);
    output.write(new byte[] {2, 2});
    output.writeShort(1);
    output.writeLong(3);
    output.writeByte(GRANT.getHolder());
    output.writeLong(2);
    output.writeLong(-1);
    output.writeShort(2);
    output.writeLong(5);
    output.writeLong(6);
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
