package io.sunlog.client.transport;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;

/** Creates the responses that originate in the client. */
public final class Responses {
  public static final String OVERLOADED = "overloaded";
  public static final String NO_LEADER = "no_leader";

  private Responses() {}

  /** Returns a response with outcome unknown. */
  public static Response createUnknown(String reason, String message) {
    return createResponse(Outcome.OUTCOME_UNKNOWN, reason, message);
  }

  /** Returns a response with outcome invalid. */
  public static Response createInvalid(String reason, String message) {
    return createResponse(Outcome.OUTCOME_INVALID, reason, message);
  }

  /** Returns the response to an attempt that the transport could not complete. */
  public static Response createUnreachable(String message) {
    return createUnknown("unreachable", message);
  }

  /** Returns whether the replica has refused the client's credentials, or the client its. */
  public static boolean isCredentialRefusal(Response response) {
    String reason = response.getReason();
    return reason.equals("unauthenticated") || reason.equals("untrusted_certificate");
  }

  private static Response createResponse(Outcome outcome, String reason, String message) {
    return Response.newBuilder().setOutcome(outcome).setReason(reason).setMessage(message).build();
  }
}
