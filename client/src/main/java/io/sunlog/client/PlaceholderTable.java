package io.sunlog.client;

import io.sunlog.api.TicketFields;
import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the resends of a request that ended before it had a sequence or a ticket take effect at
 * most once. Such a request gets a placeholder as its client id or ticket. Its first resend takes a
 * real one, and this table gives the same to every later resend. It is thread-safe.
 */
final class PlaceholderTable {
  static final Response EXPIRED =
      Responses.createUnknown(
          "session_expired",
          "the request was not sent at first, and this client cannot tell whether a resend of it"
              + " has taken effect");

  private static final String PREFIX = "unsent.";
  private static final char TIME_SEPARATOR = '@';
  private static final int MAX_ASSIGNMENT_COUNT = 1 << 18;

  private final String ownPrefix = PREFIX + UUID.randomUUID() + ".";
  private final NavigableMap<String, UnaryOperator<Request>> assignments = new TreeMap<>();
  private String lastEvicted = "";
  private long issuedCount;

  static boolean isPlaceholder(String text) {
    return text.startsWith(PREFIX);
  }

  /**
   * Returns {@code request} with a placeholder, if it lacks the identity that its effect needs. The
   * placeholder of a change ends with {@code submissionNanos}, which determines the change's order.
   */
  Request addPlaceholder(Request request, long submissionNanos) {
    if (WriteIdentity.isWrite(request) && WriteIdentity.readFrom(request).clientId().isEmpty()) {
      return new WriteIdentity(issuePlaceholder(), 1, 0).applyTo(request);
    }
    if (TicketFields.isChange(request)
        && TicketFields.readFrom(request).equals(TicketFields.NONE)) {
      String placeholder = issuePlaceholder() + TIME_SEPARATOR + submissionNanos;
      return new TicketFields(false, placeholder, 0).applyTo(request);
    }
    return request;
  }

  /**
   * Returns the submission time in the {@code placeholder} of a change, if this table issued it.
   */
  OptionalLong findSubmissionNanos(String placeholder) {
    if (!placeholder.startsWith(ownPrefix)) {
      return OptionalLong.empty();
    }
    try {
      return OptionalLong.of(
          Long.parseLong(placeholder.substring(placeholder.indexOf(TIME_SEPARATOR) + 1)));
    } catch (NumberFormatException malformed) {
      return OptionalLong.empty();
    }
  }

  /** Returns whether {@code placeholder} may have an assignment that this table does not have. */
  synchronized boolean isExpired(String placeholder) {
    return !placeholder.startsWith(ownPrefix) || placeholder.compareTo(lastEvicted) <= 0;
  }

  /** Returns what sets the identity that the first resend of {@code placeholder} took, or null. */
  synchronized @Nullable UnaryOperator<Request> findAssignment(String placeholder) {
    return assignments.get(placeholder);
  }

  synchronized void recordAssignment(String placeholder, UnaryOperator<Request> assignment) {
    assignments.put(placeholder, assignment);
    if (assignments.size() > MAX_ASSIGNMENT_COUNT) {
      lastEvicted = assignments.firstKey();
      assignments.remove(lastEvicted);
    }
  }

  /** The numbers have one length, so that later placeholders sort later. */
  private synchronized String issuePlaceholder() {
    return ownPrefix + Long.toHexString(Long.MIN_VALUE + ++issuedCount);
  }
}
