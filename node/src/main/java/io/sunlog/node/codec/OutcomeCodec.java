package io.sunlog.node.codec;

import io.sunlog.core.log.OperatorCodec;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.tuning.ReadStrategy;
import java.util.List;

/** Encodes a proxied {@link Outcome} as a tag followed by its record components. */
final class OutcomeCodec {
  private static final int WRITTEN = 1;
  private static final int SEQUENCE_REUSED = 2;
  private static final int SESSION_EXPIRED = 3;
  private static final int ANSWERED = 4;
  private static final int CLIENT_ID_ISSUED = 5;
  private static final int COMPLETED = 6;
  private static final int REFUSED = 7;
  private static final int UNKNOWN = 8;
  private static final int TOKEN_ISSUED = 12;
  private static final int NOT_ENABLED = 13;
  private static final int POLICY_READ = 14;
  private static final int REVISION_MISMATCH = 15;

  private static final List<ReadStrategy> STRATEGIES = List.of(ReadStrategy.values());
  private static final List<Outcome.Reason> REASONS = List.of(Outcome.Reason.values());

  private OutcomeCodec() {}

  static void writeOutcome(Outcome outcome, WireWriter writer) {
    switch (outcome) {
      case Outcome.Written written -> {
        writer.writeByte(WRITTEN);
        writer.writeVarLong(written.index());
        writer.writeBytes(written.result());
      }
      case Outcome.SequenceReused _ -> writer.writeByte(SEQUENCE_REUSED);
      case Outcome.SessionExpired _ -> writer.writeByte(SESSION_EXPIRED);
      case Outcome.Answered answered -> {
        writer.writeByte(ANSWERED);
        writer.writeVarLong(answered.index());
        writer.writeEnum(answered.strategy());
        writer.writeVarLong(answered.logTimeMillis());
        writer.writeBytes(answered.result());
      }
      case Outcome.ClientIdIssued issued -> {
        writer.writeByte(CLIENT_ID_ISSUED);
        RequestCodec.writeClientId(issued.clientId(), writer);
      }
      case Outcome.TokenIssued issued -> {
        writer.writeByte(TOKEN_ISSUED);
        RequestCodec.writeToken(issued.token(), writer);
      }
      case Outcome.PolicyRead policy -> {
        writer.writeByte(POLICY_READ);
        writer.writeVarLong(policy.revision());
        writer.writeBytes(OperatorCodec.encodeSettings(policy.settings()));
      }
      case Outcome.RevisionMismatch mismatch -> {
        writer.writeByte(REVISION_MISMATCH);
        writer.writeVarLong(mismatch.index());
        writer.writeVarLong(mismatch.revision());
      }
      case Outcome.Completed completed -> {
        writer.writeByte(COMPLETED);
        writer.writeVarLong(completed.index());
        writer.writeBytes(completed.detail());
      }
      case Outcome.Refused refused -> {
        writer.writeByte(REFUSED);
        writer.writeString(refused.message());
      }
      case Outcome.NotEnabled refused -> {
        writer.writeByte(NOT_ENABLED);
        writer.writeString(refused.message());
      }
      case Outcome.Unknown unknown -> {
        writer.writeByte(UNKNOWN);
        writer.writeEnum(unknown.reason());
      }
    }
  }

  static Outcome readOutcome(WireReader reader) {
    int tag = reader.readByte("outcome tag");
    return switch (tag) {
      case WRITTEN ->
          new Outcome.Written(reader.readNonNegativeLong("index"), reader.readBytes("result"));
      case SEQUENCE_REUSED -> new Outcome.SequenceReused();
      case SESSION_EXPIRED -> new Outcome.SessionExpired();
      case ANSWERED ->
          new Outcome.Answered(
              reader.readNonNegativeLong("index"),
              reader.readEnum("strategy", STRATEGIES),
              reader.readVarLong("logTimeMillis"),
              reader.readBytes("result"));
      case CLIENT_ID_ISSUED -> new Outcome.ClientIdIssued(RequestCodec.readClientId(reader));
      case TOKEN_ISSUED -> new Outcome.TokenIssued(RequestCodec.readToken(reader));
      case POLICY_READ ->
          new Outcome.PolicyRead(
              reader.readNonNegativeLong("revision"),
              RequestCodec.decodeField("settings", reader, OperatorCodec::decodeSettings));
      case REVISION_MISMATCH ->
          new Outcome.RevisionMismatch(
              reader.readNonNegativeLong("index"), reader.readNonNegativeLong("revision"));
      case COMPLETED ->
          new Outcome.Completed(reader.readNonNegativeLong("index"), reader.readBytes("detail"));
      case REFUSED -> new Outcome.Refused(reader.readString("message"));
      case NOT_ENABLED -> new Outcome.NotEnabled(reader.readString("message"));
      case UNKNOWN -> new Outcome.Unknown(reader.readEnum("reason", REASONS));
      default -> throw new MalformedMessageException("unknown outcome tag " + tag);
    };
  }
}
