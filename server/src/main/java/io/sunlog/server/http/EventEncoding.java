package io.sunlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.primitives.Bytes;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatUpdate;
import io.sunlog.server.stream.ResumeToken;
import io.sunlog.server.stream.StreamMessage;

/** The server-sent events of a seat stream's message. */
enum EventEncoding implements StreamMessage.Encoding {
  PLAIN {
    @Override
    public byte[] encodeMessage(StreamMessage message) {
      return formatEvents(message.getResponse()).getBytes(US_ASCII);
    }
  },
  GZIP {
    @Override
    public byte[] encodeMessage(StreamMessage message) {
      return Gzip.compressBlock(message.getBytes(PLAIN));
    }
  },
  /** The {@link ContentChecksum} of the plain form. It is not sent. */
  CHECKSUM {
    @Override
    public byte[] encodeMessage(StreamMessage message) {
      return ContentChecksum.computeChecksum(message.getBytes(PLAIN)).encodeChecksum();
    }
  };

  /** Returns the last event, whose data is the JSON form of {@code failure}. */
  static byte[] encodeEnd(Response failure) {
    // The JSON is one line, with its line feed.
    return Bytes.concat(
        "event: end\ndata: ".getBytes(US_ASCII),
        JsonResponseWriter.encodeResponse(failure),
        new byte[] {'\n'});
  }

  /** The data has only numbers and letters, so it needs no escapes. */
  private static String formatEvents(Response response) {
    SeatUpdate update = response.getSeatUpdate();
    if (!update.getStates().isEmpty()) {
      return "event: snapshot\nid: %s\ndata: {\"index\":%s,\"states\":\"%s\"}\n\n"
          .formatted(update.getResumeToken(), response.getIndex(), update.getStates());
    }
    ResumeToken token = ResumeToken.parseToken(update.getResumeToken());
    StringBuilder events = new StringBuilder();
    for (int offset = 0; offset < update.getChangesCount(); offset++) {
      SeatChange change = update.getChanges(offset);
      events.append("event: change\n");
      // A client must not resume between two changes of one index.
      if (offset + 1 == update.getChangesCount()
          || update.getChanges(offset + 1).getIndex() != change.getIndex()) {
        events.append("id: ").append(token.withIndex(change.getIndex()).formatToken()).append('\n');
      }
      events.append("data: {\"index\":").append(change.getIndex()).append(",\"seats\":[");
      for (int position = 0; position < change.getSeatsCount(); position++) {
        events.append(position == 0 ? "" : ",").append(change.getSeats(position));
      }
      events
          .append("],\"state\":\"")
          .append(MessageSchema.formatConstant(change.getState().name()))
          .append("\"}\n\n");
    }
    return events.isEmpty() ? ":\n\n" : events.toString();
  }
}
