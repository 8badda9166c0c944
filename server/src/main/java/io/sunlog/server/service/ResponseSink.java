package io.sunlog.server.service;

import io.sunlog.api.ProtoOutput;
import io.sunlog.api.v1.Response;
import java.util.OptionalLong;
import java.util.function.BiConsumer;

/** Takes the responses of one connection or call, on its event loop. */
public interface ResponseSink {
  /**
   * Takes the response whose fields {@code encoder} writes for {@code value}, without a request id.
   */
  <T> void addEncoded(long requestId, T value, BiConsumer<T, ProtoOutput> encoder);

  /** Takes {@code response}, whose own request id is not set. */
  default void addResponse(long requestId, Response response) {
    addEncoded(requestId, response, (message, output) -> output.writeFields(message));
  }

  /**
   * Returns whether the client is gone, so that further responses need no encoding. Any thread may
   * call it.
   */
  boolean isClosed();

  /** Returns when the client stops waiting, on the clock of {@link System#nanoTime}. */
  default OptionalLong getDeadlineNanos() {
    return OptionalLong.empty();
  }
}
