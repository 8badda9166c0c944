package io.sunlog.server.service;

import io.sunlog.api.v1.Response;
import io.sunlog.core.request.Outcome;
import io.sunlog.server.translation.AnswerEncoder;

/** Takes the responses of one connection or call, on its event loop. */
@FunctionalInterface
public interface ResponseSink {
  /** Beyond this size of unsent responses, a connection's reads are refused. */
  long MAX_UNSENT_BYTES = 32L << 20;

  /** Takes {@code response}, whose own request id is not set. */
  void addResponse(long requestId, Response response);

  /** Takes the answer to a query. */
  default void addAnswer(long requestId, Outcome.Answered answer) {
    addResponse(requestId, AnswerEncoder.translateAnswer(answer).build());
  }

  default void addWriteResult(long requestId, Outcome.Written written) {
    addResponse(requestId, AnswerEncoder.translateWriteResult(written).build());
  }

  default long getUnsentBytes() {
    return 0;
  }
}
