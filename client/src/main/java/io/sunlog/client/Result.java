package io.sunlog.client;

import io.sunlog.api.WriteIdentity;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.Response;
import java.util.Optional;
import java.util.function.Function;

/** The final outcome of an operation whose value, if it succeeds, has type {@code T}. */
public sealed interface Result<T> {
  /** Done, and durable. */
  record Ok<T>(Request request, Response response, T value) implements Result<T> {}

  /** Decided in the history, with no effect. */
  record Rejected<T>(Request request, Response response) implements Result<T> {}

  /** Malformed or past a limit, with no effect. */
  record Invalid<T>(Request request, Response response) implements Result<T> {}

  /** A write may or may not take effect: pass this result to {@link Session#resendWrite}. */
  record Unknown<T>(Request request, Response response, Function<Response, T> valueReader)
      implements Result<T> {}

  /** Returns the request as it was sent. */
  Request request();

  /** Returns the final response. */
  Response response();

  /** Returns the reason of an outcome other than ok, such as {@code seat_unavailable}. */
  default String getReason() {
    return response().getReason();
  }

  /** Returns the log index of a write, or of the state that a read saw. */
  default long getIndex() {
    return response().getIndex();
  }

  /** Returns the client id and sequence of a write. Empty for a read and for an unsent write. */
  default Optional<WriteIdentity> getWriteIdentity() {
    return Optional.of(request())
        .filter(WriteIdentity::isSessionRequest)
        .map(WriteIdentity::readFrom)
        .filter(
            identity ->
                !identity.clientId().isEmpty()
                    && !PlaceholderTable.isPlaceholder(identity.clientId()));
  }

  /** Returns the value, or throws {@link SunlogException} if the outcome is not ok. */
  default T getValueOrThrow() {
    if (this instanceof Ok<T> ok) {
      return ok.value();
    }
    throw new SunlogException(response());
  }

  /** Classifies {@code response}, and reads its value with {@code valueReader} if it is ok. */
  static <T> Result<T> createFrom(
      Request request, Response response, Function<Response, T> valueReader) {
    return switch (response.getOutcome()) {
      case OUTCOME_OK -> new Ok<>(request, response, valueReader.apply(response));
      case OUTCOME_REJECTED -> new Rejected<>(request, response);
      case OUTCOME_INVALID -> new Invalid<>(request, response);
      default -> new Unknown<>(request, response, valueReader);
    };
  }
}
