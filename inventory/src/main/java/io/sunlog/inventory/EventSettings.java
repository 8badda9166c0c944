package io.sunlog.inventory;

import io.sunlog.inventory.Command.CreateEvent;
import java.io.DataOutputStream;
import java.io.IOException;

/**
 * The state of an event apart from its seats' states. It is the event's first snapshot part.
 *
 * @param creationIndex the index of the entry that created the event, or 0 before version 4
 */
record EventSettings(
    String eventId,
    SeatPlan plan,
    int maxSeatsPerBuyer,
    boolean onSale,
    boolean cancelled,
    SaleTimes times,
    long creationIndex)
    implements SizedPart {
  EventSettings(CreateEvent command, long creationIndex) {
    this(
        command.eventId(),
        command.plan(),
        command.maxSeatsPerBuyer(),
        command.onSale(),
        false,
        command.times(),
        creationIndex);
  }

  @Override
  public long getHeapBytes() {
    return MemoryModel.computePlanBytes(plan);
  }

  @Override
  public void writeTo(DataOutputStream output) throws IOException {
    boolean scheduled = !times.equals(SaleTimes.NONE);
    if (plan.isPlain() && !cancelled && !scheduled && creationIndex == 0) {
      SnapshotPart.EVENT.writePart(
          output,
          CommandCodec.encodeCommand(new CreateEvent(eventId, plan, maxSeatsPerBuyer, onSale)));
      return;
    }
    ByteWriter writer =
        plan.writeTo(new ByteWriter().writeText(eventId))
            .writeNumber(maxSeatsPerBuyer)
            .writeBoolean(onSale)
            .writeBoolean(cancelled);
    if (scheduled) {
      writer = times.writeTo(writer);
    }
    SnapshotPart kind = scheduled ? SnapshotPart.SCHEDULED_EVENT : SnapshotPart.EXTENDED_EVENT;
    kind.writePart(output, writer.writeTrailingNumber(creationIndex).toByteArray());
  }

  /** Decodes a part's {@code body}, or throws {@link IllegalArgumentException}. */
  static EventSettings decodeBody(SnapshotPart kind, byte[] body) {
    if (kind == SnapshotPart.EVENT
        && CommandCodec.decodeCommand(body) instanceof CreateEvent command) {
      return new EventSettings(command, 0);
    }
    if (kind != SnapshotPart.EXTENDED_EVENT && kind != SnapshotPart.SCHEDULED_EVENT) {
      throw new IllegalArgumentException("a part of kind " + kind + " starts no valid event");
    }
    ByteReader reader = new ByteReader().moveTo(body, 0);
    EventSettings settings =
        new EventSettings(
            reader.readText(),
            SeatPlan.readFrom(reader),
            reader.readInt(),
            reader.readBoolean(),
            reader.readBoolean(),
            kind == SnapshotPart.SCHEDULED_EVENT ? SaleTimes.readFrom(reader) : SaleTimes.NONE,
            reader.readTrailingNumber());
    Limits.checkEventId(settings.eventId);
    if (settings.plan.sections().isEmpty() || settings.plan.findRejection() != null) {
      throw new IllegalArgumentException("event " + settings.eventId + " has an invalid seat map");
    }
    return reader.finishMessage(settings);
  }
}
