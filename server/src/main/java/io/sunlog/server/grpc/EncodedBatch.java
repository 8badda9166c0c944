package io.sunlog.server.grpc;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;

/** A {@link ResponseBatch} in its wire form. Each response is encoded while it is in the cache. */
final class EncodedBatch {

  final ProtoOutput output;
  private int responseCount;

  EncodedBatch(int initialCapacity) {
    output = new ProtoOutput(initialCapacity);
  }

  /** Opens a response, and returns the argument for {@link ProtoOutput#endMessage}. */
  int startResponse(long requestId) {
    responseCount++;
    int start = output.startMessage(ResponseBatch.RESPONSES_FIELD_NUMBER);
    output.writeNumber(Response.REQUEST_ID_FIELD_NUMBER, requestId);
    return start;
  }

  int getResponseCount() {
    return responseCount;
  }
}
