package io.sunlog.api;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.sunlog.api.v1.Request;
import java.util.OptionalLong;

/** Accesses the fields that every operator's change has; see {@code GetPolicyRequest}. */
public final class ChangeFields {
  private static final String EXPECTED_REVISION = "expected_revision";

  private ChangeFields() {}

  /** Returns whether {@code request} is an operator's change. A recovery is none. */
  public static boolean isChange(Request request) {
    return request.hasMoveLeader() || request.hasSetPolicy() || request.hasAnnounceSale();
  }

  public static OptionalLong readExpectedRevision(Request change) {
    Message body = getBody(change);
    FieldDescriptor field = getField(body, EXPECTED_REVISION);
    return body.hasField(field)
        ? OptionalLong.of((Long) body.getField(field))
        : OptionalLong.empty();
  }

  public static Request setExpectedRevision(Request change, long revision) {
    return setField(change, EXPECTED_REVISION, revision);
  }

  static WriteIdentity readIdentity(Request change) {
    Message body = getBody(change);
    return new WriteIdentity(
        (String) body.getField(getField(body, "client_id")),
        (Long) body.getField(getField(body, "sequence")),
        (Long) body.getField(getField(body, "first_unanswered_sequence")));
  }

  static Request setIdentity(Request change, WriteIdentity identity) {
    Request withClientId = setField(change, "client_id", identity.clientId());
    return setField(
        setField(withClientId, "sequence", identity.sequence()),
        "first_unanswered_sequence",
        identity.firstUnansweredSequence());
  }

  private static Request setField(Request change, String name, Object value) {
    Message body = getBody(change);
    return change.toBuilder()
        .setField(
            getOperationField(change),
            body.toBuilder().setField(getField(body, name), value).build())
        .build();
  }

  private static Message getBody(Request change) {
    return (Message) change.getField(getOperationField(change));
  }

  private static FieldDescriptor getOperationField(Request change) {
    return Request.getDescriptor().findFieldByNumber(change.getOperationCase().getNumber());
  }

  private static FieldDescriptor getField(Message body, String name) {
    return body.getDescriptorForType().findFieldByName(name);
  }
}
