package io.sunlog.node.codec;

import io.netty.buffer.ByteBuf;
import io.sunlog.core.model.log.CommandBatch;
import io.sunlog.core.model.log.LogEntry;
import io.sunlog.core.model.log.OperatorCodec;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.message.Message;
import io.sunlog.core.model.message.TransferObject;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import java.util.List;

/** Encodes and decodes the messages of one cluster. It is stateless and thread-safe. */
public final class MessageCodec {
  private static final ValueCodec<Message> CODEC = deriveCodec();

  private final MessageValidator validator;

  public MessageCodec(int replicaCount) {
    validator = new MessageValidator(replicaCount);
  }

  /** Appends {@code message} to {@code output}. */
  public void encodeMessage(Message message, ByteBuf output) {
    CODEC.writeValue(message, new WireWriter(output));
  }

  /**
   * Decodes the one message that fills {@code input}. The result does not refer to the buffer.
   *
   * @throws MalformedMessageException for any other input
   */
  public Message decodeMessage(ByteBuf input) {
    WireReader reader = new WireReader(input);
    try {
      Message message = CODEC.readValue(reader, validator.replicaCount());
      reader.requireEnd();
      validator.checkMessage(message);
      return message;
    } catch (IllegalArgumentException invalid) {
      throw new MalformedMessageException("invalid value: " + invalid.getMessage(), invalid);
    }
  }

  /** A type's position in its list is its tag, so a new one goes to the end. */
  private static ValueCodec<Message> deriveCodec() {
    RecordCodecs codecs = new RecordCodecs();
    addEncodedTypes(codecs);
    codecs.addUnion(
        Outcome.class,
        List.of(
            Outcome.Written.class,
            Outcome.SequenceReused.class,
            Outcome.SessionExpired.class,
            Outcome.Answered.class,
            Outcome.ClientIdIssued.class,
            Outcome.TokenIssued.class,
            Outcome.PolicyRead.class,
            Outcome.RevisionMismatch.class,
            Outcome.Completed.class,
            Outcome.Refused.class,
            Outcome.NotEnabled.class,
            Outcome.Unknown.class));
    codecs.addUnion(
        Request.Control.class,
        List.of(
            Request.IssueClientId.class,
            Request.ReadPolicy.class,
            Request.ExecuteChange.class,
            Request.ExplainPlan.class,
            Request.Recover.class,
            Request.PrepareRecovery.class,
            Request.ConfirmRecovery.class));
    codecs.addUnion(
        TransferObject.class,
        List.of(
            TransferObject.CommittedLog.class,
            TransferObject.SnapshotFile.class,
            TransferObject.SnapshotLayout.class,
            TransferObject.FeedGap.class,
            TransferObject.FeedPart.class,
            TransferObject.FeedPage.class,
            TransferObject.StateUnit.class,
            TransferObject.ProxyResult.class));
    return codecs.addUnion(
        Message.class,
        List.of(
            Message.Heartbeat.class,
            Message.HeartbeatReply.class,
            Message.VoteRequest.class,
            Message.VoteReply.class,
            Message.FastVote.class,
            Message.Append.class,
            Message.RelayedAppend.class,
            Message.AppendAccepted.class,
            Message.ContinuityCheck.class,
            Message.LogTailRequest.class,
            Message.LogTailChunk.class,
            Message.TransferReport.class,
            Message.AppendRejected.class,
            Message.ControllerState.class,
            Message.LinkProbeRequest.class,
            Message.LinkProbePadding.class,
            Message.LinkProbeReceipt.class,
            Message.LinkProbeFailure.class,
            Message.DemandReport.class,
            Message.Propose.class,
            Message.ReadProbe.class,
            Message.ProbeReply.class,
            Message.GrantProbe.class,
            Message.GrantConfirmation.class,
            Message.RegionalRead.class,
            Message.RegionalReply.class,
            Message.ReleaseRequest.class,
            Message.Release.class,
            Message.ProxyRequest.class,
            Message.ProxyReply.class,
            Message.ProxyCommands.class,
            Message.ProxyQueries.class,
            Message.ProxyResults.class,
            Message.CatchUpRequest.class,
            Message.CatchUpReply.class,
            Message.LogChunk.class,
            Message.Offer.class,
            Message.Fetch.class,
            Message.Chunk.class,
            Message.Refusal.class,
            Message.FeedPin.class,
            Message.TermEndsRequest.class,
            Message.TermEndsReply.class,
            Message.DigestRequest.class,
            Message.DigestReply.class,
            Message.LogFragmentRequest.class,
            Message.LogFragment.class,
            Message.LeaderLogTime.class,
            Message.StateOrigin.class,
            Message.ProxyOffer.class,
            Message.RelayedReport.class));
  }

  /** Adds the types that have an encoding of their own. */
  private static void addEncodedTypes(RecordCodecs codecs) {
    codecs.addCodec(
        new ValueCodec<>(Message.Append.class, EntryCodec::writeAppend, EntryCodec::readAppend));
    codecs.addCodec(
        new ValueCodec<>(
            LogEntry[].class, EntryCodec::writeRun, (reader, _) -> EntryCodec.readRun(reader)));
    codecs.addCodec(
        new ValueCodec<>(
            LogEntry.class,
            (entry, writer) -> writer.writeBytes(entry.getEncoded()),
            (reader, _) -> LogEntry.wrap(reader.readBytes("entry", LogEntry.MAX_ENCODED_BYTES))));
    codecs.addCodec(
        new ValueCodec<>(
            CommandBatch.class,
            (batch, writer) -> writer.writeBytes(batch.getArray(), batch.getStartOffset()),
            (reader, _) ->
                CommandBatch.wrap(reader.readBytes("batch", CommandBatch.MAX_ENCODED_BYTES), 0)));
    codecs.addCodec(
        new ValueCodec<>(
            Payload.OperatorChange.class,
            (change, writer) -> writer.writeBytes(OperatorCodec.encodeChange(change)),
            (reader, _) -> OperatorCodec.decodeChange(reader.readBytes("change"))));
    codecs.addCodec(
        new ValueCodec<>(
            Outcome.PolicyRead.class,
            (policy, writer) -> {
              writer.writeVarLong(policy.revision());
              writer.writeBytes(OperatorCodec.encodeSettings(policy.settings()));
            },
            (reader, _) ->
                new Outcome.PolicyRead(
                    reader.readNonNegativeLong("revision"),
                    OperatorCodec.decodeSettings(reader.readBytes("settings")))));
  }
}
