package io.sunlog.client;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import io.sunlog.client.transport.Responses;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Makes the resends of a request that ended before it had a sequence take effect at most once. Such
 * a request gets a placeholder as its client id. Its first resend takes a real one, and this table
 * gives the same to every later resend. It is thread-safe.
 */
final class PlaceholderTable {
  static final Response EXPIRED =
      Responses.createUnknown(
          "session_expired",
          "the request was not sent at first, and this client cannot tell whether a resend of it"
              + " has taken effect");

  private static final String PREFIX = "unsent.";
  private static final int MAX_ASSIGNMENT_COUNT = 1 << 18;

  private final String ownPrefix = PREFIX + UUID.randomUUID() + ".";
  private final NavigableMap<String, UnaryOperator<Request>> assignments = new TreeMap<>();
  private String lastEvicted = "";
  private long issuedCount;

  static boolean isPlaceholder(String text) {
    return text.startsWith(PREFIX);
  }

  /** Returns {@code request} with a placeholder, if it lacks the identity that its effect needs. */
  Request addPlaceholder(Request request) {
    return WriteIdentity.isSessionRequest(request)
            && WriteIdentity.readFrom(request).clientId().isEmpty()
        ? new WriteIdentity(issuePlaceholder(), 1, 0).applyTo(request)
        : request;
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
