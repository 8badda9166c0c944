package io.sunlog.client.transport;

import com.google.common.base.Splitter;
import io.sunlog.api.v1.Outcome;
import io.sunlog.api.v1.Request.OperationCase;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.SeatChange;
import io.sunlog.api.v1.SeatRange;
import io.sunlog.api.v1.SeatUpdate;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts a seat stream's server-sent events to the responses of {@code StreamSeats}. */
public final class SeatEventParser {
  private static final Response HEARTBEAT =
      Response.newBuilder()
          .setOutcome(Outcome.OUTCOME_OK)
          .setSeatUpdate(SeatUpdate.getDefaultInstance())
          .build();

  private final StringBuilder input = new StringBuilder();

  /** The input before this offset has no end of an event. */
  private int searchOffset;

  /** The changes that have arrived without an id, which the next one covers. */
  private final SeatUpdate.Builder update = SeatUpdate.newBuilder();

  /** Throws {@link IOException} if an event exceeds the size limit of a response. */
  public void addBytes(byte[] bytes) throws IOException {
    if (input.length() + bytes.length > Sockets.MAX_RESPONSE_BYTES) {
      throw new IOException("an event has more than " + Sockets.MAX_RESPONSE_BYTES + " bytes");
    }
    input.append(new String(bytes, StandardCharsets.ISO_8859_1));
  }

  /** Removes the complete events, or throws {@link IOException} if one is malformed. */
  public List<Response> takeResponses() throws IOException {
    List<Response> responses = new ArrayList<>();
    int startOffset = 0;
    for (int endOffset = input.indexOf("\n\n", searchOffset);
        endOffset >= 0;
        endOffset = input.indexOf("\n\n", startOffset)) {
      Response response = parseEvent(input.substring(startOffset, endOffset));
      if (response != null) {
        responses.add(response);
      }
      startOffset = endOffset + 2;
    }
    input.delete(0, startOffset);
    searchOffset = Math.max(0, input.length() - 1);
    return responses;
  }

  /** Returns the input as the JSON body of a response that is not a stream. */
  public Response takeRefusal() throws IOException {
    return decodeFailure(input.toString());
  }

  private @Nullable Response parseEvent(String event) throws IOException {
    Map<String, String> fields = new HashMap<>();
    for (String line : Splitter.on('\n').split(event)) {
      int colonOffset = line.indexOf(':');
      if (colonOffset > 0) {
        fields.put(line.substring(0, colonOffset), line.substring(colonOffset + 1).trim());
      }
    }
    String data = fields.getOrDefault("data", "");
    long index;
    switch (fields.getOrDefault("event", "")) {
      case "snapshot" -> {
        index = JsonResponseReader.readObject(Response.newBuilder(), data).getIndex();
        update
            .clear()
            .setStates(JsonResponseReader.readObject(SeatRange.newBuilder(), data).getStates());
      }
      case "change" -> {
        SeatChange change = JsonResponseReader.readObject(SeatChange.newBuilder(), data).build();
        index = change.getIndex();
        update.addChanges(change);
      }
      case "end" -> {
        return decodeFailure(data);
      }
      default -> {
        return HEARTBEAT;
      }
    }
    String id = fields.get("id");
    if (id == null) {
      return null;
    }
    Response response =
        HEARTBEAT.toBuilder().setIndex(index).setSeatUpdate(update.setResumeToken(id)).build();
    update.clear();
    return response;
  }

  private static Response decodeFailure(String json) throws IOException {
    Response failure =
        JsonResponseReader.decodeResponse(
            OperationCase.GET_SEAT_RANGE, json.getBytes(StandardCharsets.ISO_8859_1));
    if (failure.getOutcome() == Outcome.OUTCOME_OK) {
      throw new IOException("a stream ends with the outcome ok");
    }
    return failure;
  }
}
