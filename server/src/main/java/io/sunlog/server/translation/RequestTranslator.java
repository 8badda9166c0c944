package io.sunlog.server.translation;

import io.sunlog.api.LimitRefusal;
import io.sunlog.api.StalenessField;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.ClientResult;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.ClientId;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.log.WriteId;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.Request;
import io.sunlog.inventory.CommandCodec;
import io.sunlog.inventory.Limits;
import io.sunlog.inventory.QueryCodec;
import java.util.List;

/** Converts API requests to core requests, and their outcomes back. It is thread-safe. */
public final class RequestTranslator {

  private final ClientIdCodec clientIds;
  private final List<String> regions;

  /** Creates a translator for which every {@code region} is invalid. */
  public RequestTranslator(String clusterId) {
    this(clusterId, List.of());
  }

  public RequestTranslator(String clusterId, List<Membership.Member> members) {
    this(new ClientIdCodec(clusterId), members);
  }

  public RequestTranslator(ClientIdCodec clientIds, List<Membership.Member> members) {
    regions = members.stream().map(Membership.Member::region).distinct().toList();
    this.clientIds = clientIds;
  }

  /**
   * Translates {@code CreateClient}, a write or an inventory read.
   *
   * @throws IllegalArgumentException if it is invalid; see {@link
   *     Responses#createInvalid(IllegalArgumentException)}
   */
  public Request translateRequest(io.sunlog.api.v1.Request request) {
    if (request.hasCreateClient()) {
      return new Request.IssueClientId();
    }
    if (!WriteIdentity.isWrite(request)) {
      Limits.checkRange("max_staleness_ms", StalenessField.readFrom(request), 0, Integer.MAX_VALUE);
      return new Request.Read(QueryCodec.encodeQuery(QueryTranslator.parseQuery(request)));
    }
    WriteId id = parseWriteId(WriteIdentity.readFrom(request));
    checkRegion(request.getCreateEvent().getRegion());
    checkRegion(request.getUpdateEvent().getRegion());
    byte[] command = CommandCodec.encodeCommand(CommandTranslator.parseCommand(request));
    return new Request.Write(
        new Payload.ClientCommand(
            id.clientId(), id.sequence(), id.firstUnansweredSequence(), command));
  }

  private void checkRegion(String region) {
    if (!region.isEmpty() && !regions.contains(region)) {
      throw new IllegalArgumentException(
          "region must be one of " + regions + ", but is " + Limits.quoteText(region));
    }
  }

  WriteId parseWriteId(WriteIdentity identity) {
    ClientId clientId = clientIds.parseClientId(identity.clientId());
    // The bound leaves the session table room to add its window without overflow.
    Limits.checkRange("sequence", identity.sequence(), 1, Long.MAX_VALUE / 2);
    Limits.checkRange(
        "first_unanswered_sequence", identity.firstUnansweredSequence(), 0, identity.sequence());
    return new WriteId(clientId, identity.sequence(), identity.firstUnansweredSequence());
  }

  /**
   * Returns the response to {@code request}, without a request id. It has no result after a read
   * barrier or an administrative request.
   */
  public Response.Builder translateOutcome(Request request, Outcome outcome) {
    if (request instanceof Request.ReadBarrier && outcome instanceof Outcome.Answered answered) {
      return Responses.createOk()
          .setIndex(answered.index())
          .setReadStrategy(Responses.formatName(answered.strategy()));
    }
    return translateOutcome(
        request instanceof Request.Write write ? write.command().sequence() : 0, outcome);
  }

  /**
   * Returns the response to a request other than a barrier. {@code sequence} is that of a write.
   */
  public Response.Builder translateOutcome(long sequence, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Written written -> AnswerEncoder.translateWriteResult(written);
      case Outcome.Answered answered -> AnswerEncoder.translateAnswer(answered);
      case Outcome.ClientIdIssued issued ->
          Responses.createOk()
              .setIndex(issued.clientId().issueIndex())
              .setClient(
                  ClientResult.newBuilder()
                      .setClientId(clientIds.formatClientId(issued.clientId())));
      case Outcome.TokenIssued _, Outcome.PolicyRead _ -> Responses.createOk();
      case Outcome.RevisionMismatch mismatch ->
          Response.newBuilder()
              .setOutcome(io.sunlog.api.v1.Outcome.OUTCOME_REJECTED)
              .setIndex(mismatch.index())
              .setReason(Responses.REVISION_MISMATCH)
              .setMessage(
                  "expected_revision conflicts with revision "
                      + mismatch.revision()
                      + ", so this change has no effect; check the status, and repeat it if it is"
                      + " still needed");
      case Outcome.Completed completed -> Responses.createOk().setIndex(completed.index());
      case Outcome.Refused refused ->
          Responses.createInvalid(
              refused.equals(Outcome.Refused.UNISSUED_CLIENT_ID)
                  ? Responses.INVALID_CLIENT_ID
                  : Responses.REFUSED,
              refused.message());
      case Outcome.NotEnabled refused ->
          Responses.createInvalid(Responses.NOT_ENABLED, refused.message());
      case Outcome.SequenceReused _ ->
          Responses.createInvalid(
              Responses.SEQUENCE_REUSED,
              "sequence " + sequence + " of this client_id was used for a different write");
      case Outcome.SessionExpired _ ->
          Responses.createUnknown(
              Responses.SESSION_EXPIRED,
              "the result of sequence "
                  + sequence
                  + " is no longer kept, and it will never run again; look up the buyer's holds and"
                  + " orders, then take a new client id");
      case Outcome.Unknown unknown ->
          switch (unknown.reason()) {
            case TIMEOUT ->
                Responses.createUnknown(
                    Responses.TIMEOUT, "the request timed out; resend it unchanged");
            case OVERLOADED ->
                Responses.createUnknown(
                    Responses.OVERLOADED,
                    "the replica is overloaded; resend the request unchanged");
            case LIMITED ->
                Responses.createUnknown(
                    Responses.OVERLOADED,
                    "too many requests like this one are pending; resend it unchanged"
                        + LimitRefusal.MESSAGE_SUFFIX);
            case NO_LEADER ->
                Responses.createUnknown(
                    Responses.NO_LEADER,
                    "the replica has no contact with a leader; resend the request unchanged");
          };
    };
  }
}
