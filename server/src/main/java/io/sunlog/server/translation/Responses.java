package io.sunlog.server.translation;

import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Response;
import java.util.Locale;

/** Builds the responses that carry no inventory result. */
public final class Responses {
  public static final String INVALID_ARGUMENT = "invalid_argument";
  public static final String READ_FAILED = "read_failed";
  public static final String INVALID_CLIENT_ID = "invalid_client_id";
  public static final String TOO_LARGE = "too_large";
  public static final String SEQUENCE_REUSED = "sequence_reused";
  public static final String LOG_COMPACTED = "log_compacted";
  public static final String ENTRIES_LOST = "entries_lost";
  public static final String FEED_VERSION_REQUIRED = "feed_version_required";
  public static final String REFUSED = "refused";
  public static final String NOT_ENABLED = "not_enabled";
  public static final String UNAUTHENTICATED = "unauthenticated";
  public static final String FORBIDDEN = "forbidden";
  public static final String TIMEOUT = "timeout";
  public static final String OVERLOADED = "overloaded";
  public static final String NO_LEADER = "no_leader";
  public static final String REVISION_MISMATCH = "revision_mismatch";
  public static final String SESSION_EXPIRED = "session_expired";

  private Responses() {}

  public static Response.Builder createOk() {
    return Response.newBuilder().setOutcome(Outcome.OUTCOME_OK);
  }

  public static Response.Builder createInvalid(String reason, String message) {
    return Response.newBuilder()
        .setOutcome(Outcome.OUTCOME_INVALID)
        .setReason(reason)
        .setMessage(message);
  }

  /** Returns the response to a request whose validation threw {@code cause}. */
  public static Response.Builder createInvalid(IllegalArgumentException cause) {
    String reason =
        cause instanceof InvalidRequestException invalid ? invalid.getReason() : INVALID_ARGUMENT;
    return createInvalid(reason, String.valueOf(cause.getMessage()));
  }

  public static Response.Builder createUnknown(String reason, String message) {
    return Response.newBuilder()
        .setOutcome(Outcome.OUTCOME_UNKNOWN)
        .setReason(reason)
        .setMessage(message);
  }

  /** Returns the API's name for {@code constant}, such as {@code no_leader}. */
  public static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
