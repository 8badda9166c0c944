package io.sunlog.simulator.inventory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.protobuf.TextFormat;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ExpiryEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.checker.InventoryModel;
import io.sunlog.core.model.log.AppliedEntry;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request.IssueClientId;
import io.sunlog.core.model.request.Request.Read;
import io.sunlog.core.model.request.Request.Write;
import io.sunlog.core.model.support.Digests;
import io.sunlog.core.tuning.ReadStrategy;
import io.sunlog.inventory.Command;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.InventoryFactory;
import io.sunlog.inventory.ReservationId;
import io.sunlog.server.translation.FeedTranslator;
import io.sunlog.server.translation.RequestTranslator;
import io.sunlog.statemachine.Snapshot;
import io.sunlog.statemachine.StateMachine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Executes each operation on the inventory, through the server's translation, and on the checker's
 * model, and fails if the results differ. A second model replays the change feed.
 */
final class InventoryComparison {
  private static final RequestTranslator REQUESTS = new RequestTranslator("cluster");
  private static final FeedTranslator FEED =
      new FeedTranslator(
          "cluster",
          new Membership(
              Stream.of("a", "b", "c").map(id -> new Membership.Member(id, "region")).toList()));
  private static final String CLIENT_ID =
      REQUESTS
          .translateOutcome(new IssueClientId(), new Outcome.ClientIdIssued(new ClientId(1, 1)))
          .getClient()
          .getClientId();

  private record AppliedCommand(
      long index,
      long timeMillis,
      long budgetBytes,
      long diskBudgetBytes,
      int version,
      byte[] command,
      byte[] result) {}

  private final InventoryModel model = new InventoryModel();
  private final InventoryModel feedModel = new InventoryModel();
  private final List<AppliedCommand> commandsSinceCapture = new ArrayList<>();
  private StateMachine inventory = new InventoryFactory().createEmpty();
  private Snapshot capturedSnapshot = inventory.captureSnapshot();
  private long index;
  private long timeMillis;
  private long budgetBytes = Long.MAX_VALUE;
  private long diskBudgetBytes;
  private int version = StateMachine.INITIAL_VERSION;

  void enableLatestVersion() {
    assertThat(inventory.getVersion()).isEqualTo(InventoryModel.LATEST_VERSION);
    enableVersion(InventoryModel.LATEST_VERSION);
  }

  void enableVersion(int newVersion) {
    version = newVersion;
    inventory.enableVersion(version);
    model.setVersion(version);
    feedModel.setVersion(version);
  }

  /** Returns whether a gateway accepts the request under the enabled version. */
  boolean isEnabled(Request.Builder builder) {
    Request request = builder.build();
    if (!WriteIdentity.isWrite(request)) {
      return inventory.getQueryVersion(((Read) REQUESTS.translateRequest(request)).query())
          <= version;
    }
    Write write =
        (Write) REQUESTS.translateRequest(new WriteIdentity(CLIENT_ID, 1, 0).applyTo(request));
    return inventory.getCommandVersion(write.command().command()) <= version;
  }

  void advanceLog(long indexCount, long durationMillis) {
    index += indexCount;
    timeMillis += durationMillis;
  }

  /** Sets the memory budget to the present modelled size plus {@code spareBytes}. */
  void setSpareBytes(long spareBytes) {
    budgetBytes = Math.max(0, model.getModelledBytes() + spareBytes);
    inventory.setMemoryBudget(budgetBytes);
    model.setMemoryBudget(budgetBytes);
    feedModel.setMemoryBudget(budgetBytes);
  }

  /** Lets memory hold the indexes, and about {@code share} of the events. */
  void limitWorkingSet(double share) {
    diskBudgetBytes = 1L << 50;
    List.of(model, feedModel).forEach(replica -> replica.setDiskBudget(diskBudgetBytes));
    inventory.setDiskBudget(diskBudgetBytes);
    setSpareBytes((long) ((share - 1) * model.getModelledBytes()));
  }

  /** Executes a valid write or read, and returns the inventory's response. */
  Response executeRequest(Request.Builder builder) {
    Request request = builder.build();
    if (WriteIdentity.isWrite(request)) {
      return executeWrite(new WriteIdentity(CLIENT_ID, index + 1, 0).applyTo(request));
    }
    Read read = (Read) REQUESTS.translateRequest(request);
    byte[] result = inventory.executeQuery(read.query());
    Outcome outcome = new Outcome.Answered(index, ReadStrategy.LEADER, timeMillis, result);
    Response actual = REQUESTS.translateOutcome(read, outcome).build();
    compareResults(request, actual, model.executeRead(request, actual));
    return actual;
  }

  /** Applies an expiry of {@code holdIds}, due or not, and returns the number that expired. */
  int expireHolds(String eventId, List<String> holdIds) {
    long[] ids = holdIds.stream().mapToLong(InventoryComparison::parseId).toArray();
    return applyExpiry(CommandCodec.encodeCommand(new Command.ExpireHolds(eventId, ids)));
  }

  /** Applies the inventory's due commands until none remains, and returns the expiry count. */
  int expireDueHolds() {
    int totalCount = 0;
    List<byte[]> commands = inventory.getDueCommands(timeMillis);
    while (!commands.isEmpty()) {
      for (byte[] command : commands) {
        if (CommandCodec.decodeCommand(command) instanceof Command.IndexOrders) {
          applyCommand(command);
        } else {
          int expiredCount = applyExpiry(command);
          assertThat(expiredCount).as("holds expired by a due command").isPositive();
          totalCount += expiredCount;
        }
      }
      commands = inventory.getDueCommands(timeMillis);
    }
    return totalCount;
  }

  /**
   * Replaces the inventory with the snapshot that the previous call captured, replays the commands
   * since then, and captures the next snapshot. Later commands must not have changed the image.
   */
  void restoreSnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    capturedSnapshot.writeTo(new DataOutputStream(bytes));
    DataInputStream input = new DataInputStream(new ByteArrayInputStream(bytes.toByteArray()));
    byte[] expectedDigest = Digests.computeDigest(inventory.captureSnapshot());
    inventory = new InventoryFactory().restoreSnapshot(input);
    assertThat(input.available()).as("unread snapshot bytes").isZero();
    for (AppliedCommand applied : commandsSinceCapture) {
      inventory.setMemoryBudget(applied.budgetBytes());
      inventory.setDiskBudget(applied.diskBudgetBytes());
      inventory.enableVersion(applied.version());
      assertThat(inventory.apply(applied.index(), applied.timeMillis(), applied.command()))
          .as("the replayed result at index %d", applied.index())
          .isEqualTo(applied.result());
    }
    inventory.setMemoryBudget(budgetBytes);
    inventory.enableVersion(version);
    inventory.setDiskBudget(diskBudgetBytes);
    commandsSinceCapture.clear();
    capturedSnapshot = inventory.captureSnapshot();
    assertThat(Digests.computeDigest(capturedSnapshot))
        .as("the canonical snapshot")
        .isEqualTo(expectedDigest);
  }

  private static long parseId(String id) {
    String[] numbers = (id.substring(1) + "-0").split("-", -1);
    return ReservationId.createId(Long.parseLong(numbers[0]), Integer.parseInt(numbers[1]));
  }

  private Response executeWrite(Request request) {
    Write write = (Write) REQUESTS.translateRequest(request);
    byte[] result = applyCommand(write.command().command());
    Response actual = REQUESTS.translateOutcome(write, new Outcome.Written(index, result)).build();
    compareResults(request, actual, model.applyWrite(index, timeMillis, request));
    var feedEntry = translateEntry(write.command(), result).getWrite();
    compareResults(request, feedEntry.getResult(), actual);
    compareResults(
        request, actual, feedModel.applyWrite(index, timeMillis, feedEntry.getRequest()));
    return actual;
  }

  private int applyExpiry(byte[] command) {
    byte[] result = applyCommand(command);
    ExpiryEntry expiry = translateEntry(new Payload.ScheduledCommand(command), result).getExpiry();
    for (InventoryModel replica : List.of(model, feedModel)) {
      assertThat(expiry)
          .as("the holds that expired at index %d", index)
          .isEqualTo(replica.applyExpiry(timeMillis, expiry.getEventId(), expiry.getHoldIdsList()));
    }
    return expiry.getExpiredHoldIdsCount();
  }

  private byte[] applyCommand(byte[] command) {
    byte[] result = inventory.apply(++index, timeMillis, command);
    commandsSinceCapture.add(
        new AppliedCommand(
            index, timeMillis, budgetBytes, diskBudgetBytes, version, command, result));
    return result;
  }

  private io.sunlog.api.v1.LogEntry translateEntry(Payload payload, byte[] result) {
    LogEntry entry = LogEntry.create(index, 1, timeMillis, payload);
    return FEED.translateEntry(new AppliedEntry(entry, AppliedEntry.Disposition.EXECUTED, result));
  }

  private void compareResults(Request request, Response actual, Response expected) {
    assertThat(inventory.getModelledBytes())
        .as("the modelled bytes at index %d", index)
        .isEqualTo(model.getModelledBytes());
    if (!InventoryModel.hasSameResult(actual, expected)) {
      TextFormat.Printer printer = TextFormat.printer().emittingSingleLine(true);
      fail(
          "at index %d, request {%s} returned {%s}, expected {%s}",
          index,
          printer.printToString(request),
          printer.printToString(actual),
          printer.printToString(expected));
    }
  }
}
