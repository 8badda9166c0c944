package io.sunlog.client;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;

/** A callback that stores or forwards the messages, and so would otherwise encode them again. */
public interface EncodedResponseCallback extends ResponseCallback {
  /**
   * Like {@link #onResponse}, with the two messages' protobuf encodings. {@code encodedResponse}
   * may also have the clock token that the replica issued.
   */
  void onEncodedResponse(
      Request request, Response response, ByteString encodedRequest, ByteString encodedResponse);

  @Override
  default void onResponse(Request request, Response response) {
    onEncodedResponse(request, response, request.toByteString(), response.toByteString());
  }
}
