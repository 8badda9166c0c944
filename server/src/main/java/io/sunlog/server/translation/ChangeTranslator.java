package io.sunlog.server.translation;

import io.sunlog.api.ChangeFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.PolicyResult;
import io.sunlog.api.v1.RecoverRequest;
import io.sunlog.api.v1.RecoveryReport;
import io.sunlog.api.v1.Response;
import io.sunlog.core.model.log.OperatorCommand;
import io.sunlog.core.model.log.Payload;
import io.sunlog.core.model.quorum.Membership;
import io.sunlog.core.model.request.Outcome;
import io.sunlog.core.model.request.RecoveryToken;
import io.sunlog.core.model.request.Request;
import io.sunlog.core.tuning.TuningPolicy;
import io.sunlog.inventory.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Base64;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/** Converts operators' requests to core requests, and their results back. It is thread-safe. */
public final class ChangeTranslator {
  private static final int TOKEN_FIELD_BYTES = 2 * Long.BYTES;
  private static final WriteIdentity NO_IDENTITY = new WriteIdentity("", 0, 0);

  private final byte[] clusterId;
  private final Membership membership;
  private final PolicyTranslator policies;
  private final RequestTranslator requests;

  public ChangeTranslator(String clusterId, Membership membership) {
    this.clusterId = clusterId.getBytes(StandardCharsets.UTF_8);
    this.membership = membership;
    policies = new PolicyTranslator(membership);
    requests = new RequestTranslator(clusterId);
  }

  /** Throws {@link IllegalArgumentException} if a field of {@code request} is invalid. */
  public Request.Administration translateRequest(io.sunlog.api.v1.Request request, Instant now) {
    if (request.hasGetPolicy()) {
      return new Request.ReadPolicy();
    } else if (request.hasRecover()) {
      return translateRecovery(request.getRecover());
    }
    OperatorCommand command = translateCommand(request, now);
    OptionalLong revision = ChangeFields.readExpectedRevision(request);
    revision.ifPresent(value -> Limits.checkRange("expected_revision", value, 0, Long.MAX_VALUE));
    long expectedRevision = revision.orElse(Payload.OperatorChange.ANY_REVISION);
    WriteIdentity identity = WriteIdentity.readFrom(request);
    if (identity.equals(NO_IDENTITY)) {
      return new Request.AnonymousChange(command, expectedRevision);
    } else if (identity.clientId().isEmpty()) {
      throw new IllegalArgumentException(
          "sequence requires client_id; a client that sends prepare instead is from an earlier"
              + " release, and must be upgraded for this operation");
    }
    var change =
        new Payload.OperatorChange(requests.parseWriteId(identity), expectedRevision, command);
    if (request.getAnnounceSale().hasDelayMs()) {
      throw new IllegalArgumentException(
          "delay_ms gives each resend another opening; with client_id, send opens_at_ms");
    }
    return new Request.ExecuteChange(change);
  }

  /** Returns the response to {@code request}, whose translation had {@code outcome}. */
  public Response.Builder translateOutcome(io.sunlog.api.v1.Request request, Outcome outcome) {
    Response.Builder response =
        requests.translateOutcome(
            ChangeFields.isChange(request) ? WriteIdentity.readFrom(request).sequence() : 0,
            outcome);
    if (outcome instanceof Outcome.TokenIssued(RecoveryToken token)) {
      response.setRecovery(RecoveryReport.newBuilder().setToken(formatToken(token)));
    } else if (outcome instanceof Outcome.PolicyRead read) {
      response.setPolicyResult(
          PolicyResult.newBuilder()
              .setRevision(read.revision())
              .setPolicy(
                  policies.formatPolicy(TuningPolicy.AUTOMATIC.withValues(read.settings()))));
    } else if (outcome instanceof Outcome.Completed completed && request.hasAnnounceSale()) {
      response.setMessage(new String(completed.detail(), StandardCharsets.UTF_8));
    } else if (outcome instanceof Outcome.Completed completed && request.hasRecover()) {
      response.setRecovery(
          RecoveryReport.newBuilder()
              .setLastCertainIndex(completed.index())
              .setText(new String(completed.detail(), StandardCharsets.UTF_8)));
    }
    return response;
  }

  private OperatorCommand translateCommand(io.sunlog.api.v1.Request request, Instant now) {
    return switch (request.getOperationCase()) {
      case MOVE_LEADER ->
          new OperatorCommand.MoveLeader(findReplica(request.getMoveLeader().getReplicaId()));
      case SET_POLICY -> policies.translateRequest(request.getSetPolicy());
      case ANNOUNCE_SALE -> policies.translateAnnouncement(request.getAnnounceSale(), now);
      default ->
          throw new IllegalArgumentException(request.getOperationCase() + " is not a change");
    };
  }

  private Request.Administration translateRecovery(RecoverRequest request) {
    var recover = new Request.Recover(request.getConfirm());
    boolean hasToken = !request.getToken().isEmpty();
    if (!request.getPrepare() && !hasToken) {
      return recover;
    } else if (!request.getConfirm()) {
      throw new IllegalArgumentException("prepare and token require confirm");
    } else if (request.getPrepare() && hasToken) {
      throw new IllegalArgumentException("at most one of prepare and token is allowed");
    }
    return hasToken
        ? new Request.ConfirmRecovery(recover, parseToken(request.getToken()))
        : new Request.PrepareRecovery(recover);
  }

  private int findReplica(String id) {
    int replica = membership.findReplica(id);
    if (replica == Membership.NO_REPLICA) {
      String ids =
          membership.members().stream()
              .map(Membership.Member::id)
              .collect(Collectors.joining(", "));
      throw new IllegalArgumentException(
          "replica_id must be one of " + ids + ", but is " + Limits.quoteText(id));
    }
    return replica;
  }

  private String formatToken(RecoveryToken token) {
    ByteBuffer buffer = ByteBuffer.allocate(TOKEN_FIELD_BYTES + Integer.BYTES);
    buffer.putLong(token.epochTerm()).putLong(token.randomBits());
    buffer.putInt(computeChecksum(buffer.array()));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(buffer.array());
  }

  private RecoveryToken parseToken(String text) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      bytes = new byte[0];
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if (bytes.length != TOKEN_FIELD_BYTES + Integer.BYTES
        || buffer.getInt(TOKEN_FIELD_BYTES) != computeChecksum(bytes)) {
      throw new IllegalArgumentException(
          "token "
              + Limits.quoteText(text)
              + " was not issued by this cluster; get one with prepare");
    }
    return new RecoveryToken(buffer.getLong(), buffer.getLong());
  }

  /** It covers the cluster id, to catch mistakes. */
  private int computeChecksum(byte[] token) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId);
    checksum.update(token, 0, TOKEN_FIELD_BYTES);
    return (int) checksum.getValue();
  }
}
