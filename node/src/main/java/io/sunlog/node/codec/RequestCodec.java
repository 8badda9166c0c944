package io.sunlog.node.codec;

import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import java.util.EnumMap;
import java.util.Map;

/** Encodes a proxied {@link Request} as a tag followed by its record components. */
final class RequestCodec {

  private static final int ISSUE_CLIENT_ID = 4;
  private static final int MOVE_LEADER = 5;
  private static final int CHANGE_POLICY = 6;
  private static final int EXPLAIN_PLAN = 7;
  private static final int RECOVER = 8;
  private static final int ANNOUNCE_SALE = 9;
  private static final int CANCEL_ANNOUNCEMENTS = 10;
  private static final int PREPARE_CHANGE = 20;
  private static final int EXECUTE_CHANGE = 21;
  private static final int REPORT_SETTINGS = 22;
  private static final int EXECUTE_CHANGE_WITH_WAIT = 23;

  private RequestCodec() {}

  static void writeRequest(Request.Control request, WireWriter writer) {
    switch (request) {
      case Request.IssueClientId _ -> writer.writeByte(ISSUE_CLIENT_ID);
      case Request.TimestampedControl _ ->
          throw new IllegalArgumentException("a boot clock reading is not sent: " + request);
      case Request.MoveLeader move -> {
        writer.writeByte(MOVE_LEADER);
        writer.writeVarLong(move.target());
      }
      case Request.ChangePolicy change -> {
        writer.writeByte(CHANGE_POLICY);
        writeSettings(change.values(), writer);
      }
      case Request.ReportSettings report -> {
        writer.writeByte(REPORT_SETTINGS);
        writeSettings(report.values(), writer);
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
        writer.writeVarLong(recover.wallClockMicros());
      }
      case Request.PrepareChange prepare -> {
        writer.writeByte(PREPARE_CHANGE);
        writeRequest(prepare.change(), writer);
      }
      case Request.ExecuteChange execute -> {
        Request.CallerWait wait = execute.callerWait();
        writer.writeByte(wait == null ? EXECUTE_CHANGE : EXECUTE_CHANGE_WITH_WAIT);
        writeRequest(execute.change(), writer);
        writeTicket(execute.ticket(), writer);
        if (wait != null) {
          writer.writeVarLong(wait.totalMillis());
          writer.writeVarLong(wait.subtractedMillis());
        }
      }
    }
  }

  static Request.Control readRequest(WireReader reader, int replicaCount) {
    int tag = reader.readByte("request tag");
    return switch (tag) {
      case ISSUE_CLIENT_ID -> new Request.IssueClientId();
      case EXPLAIN_PLAN -> new Request.ExplainPlan();
      case REPORT_SETTINGS -> new Request.ReportSettings(readSettings(reader));
      case PREPARE_CHANGE ->
          new Request.PrepareChange(
              readChange(reader.readByte("change tag"), reader, replicaCount));
      case EXECUTE_CHANGE, EXECUTE_CHANGE_WITH_WAIT ->
          new Request.ExecuteChange(
              readChange(reader.readByte("change tag"), reader, replicaCount),
              readTicket(reader),
              tag == EXECUTE_CHANGE ? null : readCallerWait(reader));
      default -> readChange(tag, reader, replicaCount);
    };
  }

  private static Request.CallerWait readCallerWait(WireReader reader) {
    return new Request.CallerWait(
        reader.readNonNegativeLong("totalMillis"), reader.readNonNegativeLong("subtractedMillis"));
  }

  private static Request.Change readChange(int tag, WireReader reader, int replicaCount) {
    return switch (tag) {
      case MOVE_LEADER -> new Request.MoveLeader(reader.readInt("target", 0, replicaCount - 1));
      case CHANGE_POLICY -> new Request.ChangePolicy(readSettings(reader));
      case ANNOUNCE_SALE ->
          new Request.AnnounceSale(
              reader.readSignedInt("replica"), reader.readVarLong("delayMillis"));
      case CANCEL_ANNOUNCEMENTS -> new Request.CancelAnnouncements(reader.readSignedInt("replica"));
      case RECOVER ->
          new Request.Recover(
              reader.readBoolean("confirmed"), reader.readVarLong("wallClockMicros"));
      default -> throw new MalformedMessageException("unknown request tag " + tag);
    };
  }

  static void writeSettings(Map<TuningPolicy.Setting, Integer> values, WireWriter writer) {
    writer.writeVarLong(values.size());
    values.forEach(
        (setting, value) -> {
          writer.writeByte(setting.getCode());
          writer.writeSigned(value);
        });
  }

  static void writeSettingAges(Map<TuningPolicy.Setting, Long> agesMillis, WireWriter writer) {
    writer.writeVarLong(agesMillis.size());
    agesMillis.forEach(
        (setting, ageMillis) -> {
          writer.writeByte(setting.getCode());
          writer.writeVarLong(ageMillis);
        });
  }

  static Map<TuningPolicy.Setting, Long> readSettingAges(WireReader reader) {
    Map<TuningPolicy.Setting, Long> agesMillis = new EnumMap<>(TuningPolicy.Setting.class);
    int settingCount = reader.readInt("agesMillis.size", 0, TuningPolicy.Setting.values().length);
    for (int count = 0; count < settingCount; count++) {
      agesMillis.put(readSetting(reader), reader.readVarLong("ageMillis"));
    }
    return agesMillis;
  }

  static Map<TuningPolicy.Setting, Integer> readSettings(WireReader reader) {
    Map<TuningPolicy.Setting, Integer> values = new EnumMap<>(TuningPolicy.Setting.class);
    int settingCount = reader.readInt("values.size", 1, TuningPolicy.Setting.values().length);
    for (int count = 0; count < settingCount; count++) {
      values.put(readSetting(reader), reader.readSignedInt("value"));
    }
    return values;
  }

  static void writeTicket(Ticket ticket, WireWriter writer) {
    writer.writeVarLong(ticket.term());
    writer.writeVarLong(ticket.logTimeMillis());
    writer.writeFixedLong(ticket.randomBits());
  }

  static Ticket readTicket(WireReader reader) {
    return new Ticket(
        reader.readVarLong("ticket.term"),
        reader.readVarLong("ticket.logTimeMillis"),
        reader.readFixedLong("ticket.randomBits"));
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
