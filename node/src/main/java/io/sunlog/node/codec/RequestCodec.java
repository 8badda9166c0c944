package io.sunlog.node.codec;

import io.sunlog.core.log.ClientId;
import io.sunlog.core.log.OperatorCodec;
import io.sunlog.core.log.OperatorCommand;
import io.sunlog.core.log.Payload;
import io.sunlog.core.request.RecoveryToken;
import io.sunlog.core.request.Request;
import java.util.function.Function;

/** Encodes a proxied {@link Request} as a tag followed by its record components. */
final class RequestCodec {

  private static final int ISSUE_CLIENT_ID = 4;
  private static final int EXPLAIN_PLAN = 7;
  private static final int RECOVER = 8;
  private static final int PREPARE_RECOVERY = 20;
  private static final int CONFIRM_RECOVERY = 21;
  private static final int READ_POLICY = 22;
  private static final int EXECUTE_CHANGE = 23;

  private RequestCodec() {}

  static void writeRequest(Request.Control request, WireWriter writer) {
    switch (request) {
      case Request.IssueClientId _ -> writer.writeByte(ISSUE_CLIENT_ID);
      case Request.ExplainPlan _ -> writer.writeByte(EXPLAIN_PLAN);
      case Request.ReadPolicy _ -> writer.writeByte(READ_POLICY);
      case Request.ExecuteChange(Payload.OperatorChange change) -> {
        writer.writeByte(EXECUTE_CHANGE);
        writer.writeBytes(OperatorCodec.encodeChange(change));
      }
      case Request.Change _, Request.AnonymousChange _ ->
          throw new IllegalArgumentException(
              "a change without a client id is not sent: " + request);
      case Request.Recover recover -> {
        writer.writeByte(RECOVER);
        writeRecover(recover, writer);
      }
      case Request.PrepareRecovery prepare -> {
        writer.writeByte(PREPARE_RECOVERY);
        writeRecover(prepare.recover(), writer);
      }
      case Request.ConfirmRecovery confirm -> {
        writer.writeByte(CONFIRM_RECOVERY);
        writeRecover(confirm.recover(), writer);
        writeToken(confirm.token(), writer);
      }
    }
  }

  static Request.Control readRequest(WireReader reader, int replicaCount) {
    int tag = reader.readByte("request tag");
    return switch (tag) {
      case ISSUE_CLIENT_ID -> new Request.IssueClientId();
      case EXPLAIN_PLAN -> new Request.ExplainPlan();
      case READ_POLICY -> new Request.ReadPolicy();
      case EXECUTE_CHANGE -> {
        Payload.OperatorChange change = decodeField("change", reader, OperatorCodec::decodeChange);
        checkChange(change, replicaCount);
        yield new Request.ExecuteChange(change);
      }
      case RECOVER -> readRecover(reader);
      case PREPARE_RECOVERY -> new Request.PrepareRecovery(readRecover(reader));
      case CONFIRM_RECOVERY -> new Request.ConfirmRecovery(readRecover(reader), readToken(reader));
      default -> throw new MalformedMessageException("unknown request tag " + tag);
    };
  }

  /** Checks the replica that {@code change} names, if any. */
  static void checkChange(Payload.OperatorChange change, int replicaCount) {
    int replica =
        switch (change.command()) {
          case OperatorCommand.SetPolicy _ -> 0;
          case OperatorCommand.MoveLeader move -> move.target();
          case OperatorCommand.AnnounceSale sale -> sale.replica();
          case OperatorCommand.CancelAnnouncements cancellation -> cancellation.replica();
        };
    if (replica >= replicaCount) {
      throw new MalformedMessageException(
          "change.replica must be below " + replicaCount + ", not " + replica);
    }
  }

  /** Reads the bytes of {@code field}, and passes them to {@code decoder}. */
  static <T> T decodeField(String field, WireReader reader, Function<byte[], T> decoder) {
    byte[] encoded = reader.readBytes(field);
    try {
      return decoder.apply(encoded);
    } catch (IllegalArgumentException malformed) {
      throw new MalformedMessageException(field + ": " + malformed.getMessage(), malformed);
    }
  }

  private static void writeRecover(Request.Recover recover, WireWriter writer) {
    writer.writeBoolean(recover.confirmed());
  }

  private static Request.Recover readRecover(WireReader reader) {
    return new Request.Recover(reader.readBoolean("confirmed"));
  }

  static void writeToken(RecoveryToken token, WireWriter writer) {
    writer.writeVarLong(token.epochTerm());
    writer.writeFixedLong(token.randomBits());
  }

  static RecoveryToken readToken(WireReader reader) {
    return new RecoveryToken(
        reader.readVarLong("token.epochTerm"), reader.readFixedLong("token.randomBits"));
  }

  static void writeClientId(ClientId clientId, WireWriter writer) {
    writer.writeVarLong(clientId.issueIndex());
    writer.writeFixedLong(clientId.randomBits());
  }

  static ClientId readClientId(WireReader reader) {
    return new ClientId(reader.readVarLong("issueIndex"), reader.readFixedLong("randomBits"));
  }
}
