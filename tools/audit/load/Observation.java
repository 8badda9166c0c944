import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.sunlog.api.v1.LogEntry;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.nio.charset.StandardCharsets;

/**
 * One item of a record. Times are nanoseconds since the Unix epoch, from {@link Clock}.
 *
 * @param source the client's name, or the subject of an item that no client observed
 * @param context a number whose meaning depends on {@code kind}
 */
record Observation(
    Kind kind,
    String source,
    long context,
    long startNanos,
    long endNanos,
    byte[] request,
    byte[] response) {
  static final byte[] EMPTY = new byte[0];

  enum Kind {
    READ,
    WRITE,
    STATUS,
    /** A page of the feed without its entries. {@code context} is their checksum. */
    FEED_PAGE,
    /** {@code context} numbers the stream, and {@code startNanos} is when it was opened. */
    SEAT_UPDATE,
    /** A request to a restored cluster. {@code context} is the restored index. */
    RESTORED_READ,
    RESTORED_WRITE,
    /** {@code response} is the entry of the final log at the index {@code context}. */
    LOG_ENTRY,
    /**
     * A phase of the schedule. {@code request} lists the replicas that must answer writes, and
     * {@code context} is 1 if the phase has only planned changes.
     */
    WINDOW,
    /** The replica {@code source} lost its disk, and was down at {@code startNanos}. */
    DISK_LOSS,
    /** The step {@code source} of the recorder failed or timed out. */
    FAILED_STEP
  }

  static Observation createNote(Kind kind, String subject, long nanos) {
    return new Observation(kind, subject, 0, nanos, nanos, EMPTY, EMPTY);
  }

  static Observation createFromEntry(LogEntry entry) {
    return new Observation(Kind.LOG_ENTRY, "", entry.getIndex(), 0, 0, EMPTY, entry.toByteArray());
  }

  Request parseRequest() {
    return parseMessage(Request.parser(), request);
  }

  Response parseResponse() {
    return parseMessage(Response.parser(), response);
  }

  LogEntry parseEntry() {
    return parseMessage(LogEntry.parser(), response);
  }

  String getRequestText() {
    return new String(request, StandardCharsets.UTF_8);
  }

  Observation withResponse(Response replacement) {
    return new Observation(
        kind, source, context, startNanos, endNanos, request, replacement.toByteArray());
  }

  Observation withTimes(long newStartNanos, long newEndNanos) {
    return new Observation(kind, source, context, newStartNanos, newEndNanos, request, response);
  }

  String formatExchange() {
    return "%s at %s, %s to %s: %s -> %s"
        .formatted(
            kind,
            source,
            Clock.formatTime(startNanos),
            Clock.formatTime(endNanos),
            Messages.formatMessage(parseRequest()),
            Messages.formatMessage(parseResponse()));
  }

  private static <T> T parseMessage(Parser<T> parser, byte[] bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalArgumentException("the record has a malformed message", e);
    }
  }
}
