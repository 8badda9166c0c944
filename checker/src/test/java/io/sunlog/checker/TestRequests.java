package io.sunlog.checker;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;

/** Parses requests and responses from protobuf text format. */
final class TestRequests {
  private TestRequests() {}

  static Request parseRequest(String text) {
    return parseMessage(text, Request.class);
  }

  static Response parseOk(String result) {
    return parseMessage("outcome: OUTCOME_OK " + result, Response.class);
  }

  private static <T extends Message> T parseMessage(String text, Class<T> type) {
    try {
      return TextFormat.parse(text, type);
    } catch (TextFormat.ParseException e) {
      throw new IllegalArgumentException(text, e);
    }
  }
}
