package io.sunlog.checker;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import io.sunlog.api.v1.Response;
import java.util.Locale;

/** One-line, escaped, bounded descriptions for violation messages. */
final class Descriptions {
  private static final int MAX_LENGTH = 240;

  private Descriptions() {}

  static String describeOperation(Operation operation) {
    return describeMessage(operation.request().toBuilder().clearRequestId().build())
        + " (invoked at "
        + operation.invokeNanos()
        + " ns, completed at "
        + operation.completeNanos()
        + " ns)";
  }

  static String describeResult(Response response) {
    String outcome = response.getOutcome().name().replace("OUTCOME_", "").toLowerCase(Locale.ROOT);
    String reason = response.getReason().isEmpty() ? "" : " " + escapeText(response.getReason());
    String result = describeMessage(Responses.getResult(response));
    return "[" + outcome + reason + (result.isEmpty() ? "" : " " + result) + "]";
  }

  static String describeWriteId(String clientId, long sequence) {
    return "sequence " + sequence + " of client " + escapeText(clientId);
  }

  static String describeMessage(Message message) {
    return truncate(TextFormat.printer().emittingSingleLine(true).printToString(message).strip());
  }

  static String escapeText(String text) {
    return truncate(TextFormat.escapeBytes(ByteString.copyFromUtf8(text)));
  }

  private static String truncate(String text) {
    return text.length() <= MAX_LENGTH ? text : text.substring(0, MAX_LENGTH) + "...";
  }
}
