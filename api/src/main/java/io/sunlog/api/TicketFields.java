package io.sunlog.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.TicketResult;

/** The fields by which an operator's change takes effect at most once; see {@link TicketResult}. */
public record TicketFields(boolean prepare, String ticket, long ticketDelayMillis) {
  public static final TicketFields NONE = new TicketFields(false, "", 0);
  public static final TicketFields PREPARE = new TicketFields(true, "", 0);

  /** Returns whether {@code request} is an operator's change. A dry run of a recovery is none. */
  public static boolean isChange(Request request) {
    return switch (request.getOperationCase()) {
      case MOVE_LEADER, SET_POLICY, ANNOUNCE_SALE -> true;
      case RECOVER -> request.getRecover().getConfirm();
      default -> false;
    };
  }

  /** Reads the fields of {@code request}, whose operation must have them. */
  public static TicketFields readFrom(Request request) {
    Message body = (Message) request.getField(getOperationField(request));
    return new TicketFields(
        (Boolean) body.getField(getField(body, "prepare")),
        (String) body.getField(getField(body, "ticket")),
        (Long) body.getField(getField(body, "ticket_delay_ms")));
  }

  /** Returns {@code request} with these fields. */
  public Request applyTo(Request request) {
    FieldDescriptor operation = getOperationField(request);
    Message body = (Message) request.getField(operation);
    Message changed =
        body.toBuilder()
            .setField(getField(body, "prepare"), prepare)
            .setField(getField(body, "ticket"), ticket)
            .setField(getField(body, "ticket_delay_ms"), ticketDelayMillis)
            .build();
    return request.toBuilder().setField(operation, changed).build();
  }

  private static FieldDescriptor getOperationField(Request request) {
    return Request.getDescriptor().findFieldByNumber(request.getOperationCase().getNumber());
  }

  private static FieldDescriptor getField(Message body, String name) {
    return body.getDescriptorForType().findFieldByName(name);
  }
}
