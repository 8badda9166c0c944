package io.sunlog.node.codec;

import static io.sunlog.core.log.Payload.ClientCommand.MAX_COMMAND_BYTES;

import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Payload;
import io.sunlog.core.request.Request;
import io.sunlog.core.tuning.TuningPolicy;

/** Encodes a proxied {@link Request} as a tag followed by its record components. */
final class RequestCodec {

  private static final int WRITE = 1;
  private static final int READ = 2;
  private static final int READ_BARRIER = 3;
  private static final int ISSUE_CLIENT_ID = 4;
  private static final int MOVE_LEADER = 5;
  private static final int CHANGE_POLICY = 6;
  private static final int EXPLAIN_PLAN = 7;
  private static final int RECOVER = 8;
  private static final int ANNOUNCE_SALE = 9;
  private static final int CANCEL_ANNOUNCEMENTS = 10;

  private RequestCodec() {}

  static void writeRequest(Request request, WireWriter writer) {
    switch (request) {
      case Request.Write write -> {
        writer.writeByte(WRITE);
        writeCommand(write.command(), writer);
      }
      case Request.Read read -> {
        writer.writeByte(READ);
        writer.writeBytes(read.query());
      }
      case Request.ReadBarrier _ -> writer.writeByte(READ_BARRIER);
      case Request.IssueClientId _ -> writer.writeByte(ISSUE_CLIENT_ID);
      case Request.MoveLeader move -> {
        writer.writeByte(MOVE_LEADER);
        writer.writeVarLong(move.target());
      }
      case Request.ChangePolicy change -> {
        writer.writeByte(CHANGE_POLICY);
        writer.writeByte(change.setting().getCode());
        writer.writeSigned(change.value());
      }
      case Request.AnnounceSale sale -> {
        writer.writeByte(ANNOUNCE_SALE);
        writer.writeSigned(sale.replica());
        writer.writeVarLong(sale.delayMillis());
      }
      case Request.CancelAnnouncements cancellation -> {
        writer.writeByte(CANCEL_ANNOUNCEMENTS);
        writer.writeSigned(cancellation.replica());
      }
      case Request.ExplainPlan _ -> writer.writeByte(EXPLAIN_PLAN);
      case Request.Recover recover -> {
        writer.writeByte(RECOVER);
        writer.writeBoolean(recover.confirmed());
      }
    }
  }

  static Request readRequest(WireReader reader, int replicaCount) {
    int tag = reader.readByte("request tag");
    return switch (tag) {
      case WRITE -> new Request.Write(readCommand(reader));
      case READ -> new Request.Read(reader.readBytes("query"));
      case READ_BARRIER -> new Request.ReadBarrier();
      case ISSUE_CLIENT_ID -> new Request.IssueClientId();
      case MOVE_LEADER -> new Request.MoveLeader(reader.readInt("target", 0, replicaCount - 1));
      case CHANGE_POLICY ->
          new Request.ChangePolicy(readSetting(reader), reader.readSignedInt("value"));
      case ANNOUNCE_SALE ->
          new Request.AnnounceSale(
              reader.readSignedInt("replica"), reader.readVarLong("delayMillis"));
      case CANCEL_ANNOUNCEMENTS -> new Request.CancelAnnouncements(reader.readSignedInt("replica"));
      case EXPLAIN_PLAN -> new Request.ExplainPlan();
      case RECOVER -> new Request.Recover(reader.readBoolean("confirmed"));
      default -> throw new MalformedMessageException("unknown request tag " + tag);
    };
  }

  static void writeCommand(Payload.ClientCommand command, WireWriter writer) {
    writeClientId(command.clientId(), writer);
    writer.writeVarLong(command.sequence());
    writer.writeVarLong(command.firstUnansweredSequence());
    writer.writeBytes(command.command());
  }

  /** Accepts any id and sequence: clients choose them, and must not be able to break a link. */
  static Payload.ClientCommand readCommand(WireReader reader) {
    return new Payload.ClientCommand(
        readClientId(reader),
        reader.readVarLong("sequence"),
        reader.readVarLong("firstUnansweredSequence"),
        reader.readBytes("command", MAX_COMMAND_BYTES));
  }

  static void writeClientId(ClientId clientId, WireWriter writer) {
    writer.writeVarLong(clientId.issueIndex());
    writer.writeFixedLong(clientId.randomBits());
  }

  static ClientId readClientId(WireReader reader) {
    return new ClientId(reader.readVarLong("issueIndex"), reader.readFixedLong("randomBits"));
  }

  private static TuningPolicy.Setting readSetting(WireReader reader) {
    int code = reader.readByte("setting");
    try {
      return TuningPolicy.Setting.fromCode((byte) code);
    } catch (IllegalArgumentException e) {
      throw new MalformedMessageException("unknown setting " + code, e);
    }
  }
}
