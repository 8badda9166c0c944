package io.sunlog.server.translation;

import io.sunlog.api.TicketFields;
import io.sunlog.api.v1.RecoveryReport;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.TicketResult;
import io.sunlog.core.log.Ticket;
import io.sunlog.core.quorum.Membership;
import io.sunlog.core.request.Outcome;
import io.sunlog.core.request.Request;
import io.sunlog.inventory.Limits;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;

/**
 * Converts operators' changes to core requests, and their results back. A ticket's checksum covers
 * the cluster id and the change, to catch mistakes. It is thread-safe.
 */
public final class ChangeTranslator {
  private static final int TICKET_BYTES = 3 * Long.BYTES + Integer.BYTES;

  /** From protocol 3 on, {@link Outcome.TicketIssued#ageMillis} precedes the checksum. */
  private static final int TICKET_WITH_AGE_BYTES = TICKET_BYTES + Integer.BYTES;

  private final byte[] clusterId;
  private final Membership membership;
  private final PolicyTranslator policies;

  public ChangeTranslator(String clusterId, Membership membership) {
    this.clusterId = clusterId.getBytes(StandardCharsets.UTF_8);
    this.membership = membership;
    policies = new PolicyTranslator(membership);
  }

  /** Throws {@link IllegalArgumentException} if a field of {@code request} is invalid. */
  public Request.Administration translateRequest(io.sunlog.api.v1.Request request, Instant now) {
    Request.Change change = translateChange(request, now);
    TicketFields fields = TicketFields.readFrom(request);
    if (fields.equals(TicketFields.NONE)) {
      return change;
    }
    Limits.checkRange("ticket_delay_ms", fields.ticketDelayMillis(), 0, Integer.MAX_VALUE);
    if (!TicketFields.isChange(request)) {
      throw new IllegalArgumentException("prepare and ticket require confirm");
    }
    if (fields.prepare() != fields.ticket().isEmpty()) {
      throw new IllegalArgumentException("exactly one of prepare and ticket is required");
    }
    return fields.prepare()
        ? new Request.PrepareChange(change)
        : parseTicket(fields.ticket(), request).createRequest(change, fields.ticketDelayMillis());
  }

  /** Adds the result in {@code outcome}, if it has one, to the response to {@code request}. */
  public Response.Builder addResult(
      io.sunlog.api.v1.Request request, Outcome outcome, Response.Builder response) {
    if (outcome instanceof Outcome.TicketIssued issued) {
      response.setTicketResult(TicketResult.newBuilder().setTicket(formatTicket(issued, request)));
    } else if (outcome instanceof Outcome.Completed completed && request.hasAnnounceSale()) {
      response.setMessage(new String(completed.detail(), StandardCharsets.UTF_8));
    } else if (outcome instanceof Outcome.Completed completed && request.hasRecover()) {
      response.setRecovery(
          RecoveryReport.newBuilder()
              .setText(new String(completed.detail(), StandardCharsets.UTF_8)));
    }
    return response;
  }

  private Request.Change translateChange(io.sunlog.api.v1.Request request, Instant now) {
    return switch (request.getOperationCase()) {
      case MOVE_LEADER ->
          new Request.MoveLeader(findReplica(request.getMoveLeader().getReplicaId()));
      case SET_POLICY -> policies.translateRequest(request.getSetPolicy());
      case ANNOUNCE_SALE -> policies.translateAnnouncement(request.getAnnounceSale());
      case RECOVER ->
          new Request.Recover(
              request.getRecover().getConfirm(), ChronoUnit.MICROS.between(Instant.EPOCH, now));
      default ->
          throw new IllegalArgumentException(request.getOperationCase() + " is not a change");
    };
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

  private String formatTicket(Outcome.TicketIssued issued, io.sunlog.api.v1.Request request) {
    Ticket ticket = issued.ticket();
    boolean hasAge = issued.ageMillis() != Outcome.TicketIssued.NO_AGE;
    byte[] bytes = new byte[hasAge ? TICKET_WITH_AGE_BYTES : TICKET_BYTES];
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    buffer.putLong(ticket.term()).putLong(ticket.logTimeMillis()).putLong(ticket.randomBits());
    if (hasAge) {
      buffer.putInt(issued.ageMillis());
    }
    buffer.putInt(computeChecksum(bytes, request));
    return Base64.getUrlEncoder().withoutPadding().encodeToString(bytes);
  }

  private Outcome.TicketIssued parseTicket(String text, io.sunlog.api.v1.Request request) {
    byte[] bytes;
    try {
      bytes = Base64.getUrlDecoder().decode(text);
    } catch (IllegalArgumentException notBase64) {
      bytes = new byte[0];
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    if ((bytes.length != TICKET_BYTES && bytes.length != TICKET_WITH_AGE_BYTES)
        || buffer.getInt(bytes.length - Integer.BYTES) != computeChecksum(bytes, request)) {
      throw new IllegalArgumentException(
          "ticket "
              + Limits.quoteText(text)
              + " was not issued by this cluster for this request; get one with prepare");
    }
    return new Outcome.TicketIssued(
        new Ticket(buffer.getLong(), buffer.getLong(), buffer.getLong()),
        bytes.length == TICKET_BYTES ? Outcome.TicketIssued.NO_AGE : buffer.getInt());
  }

  private int computeChecksum(byte[] ticket, io.sunlog.api.v1.Request request) {
    CRC32C checksum = new CRC32C();
    checksum.update(clusterId);
    checksum.update(
        TicketFields.NONE.applyTo(request).toBuilder().clearRequestId().build().toByteArray());
    checksum.update(ticket, 0, ticket.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
