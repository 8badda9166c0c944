package io.sunlog.checker;

import com.google.protobuf.ByteString;
import io.sunlog.api.v1.Response;
import org.jspecify.annotations.Nullable;

/**
 * An {@link Operation} whose request and response are in their protobuf encodings.
 *
 * @param invokeNanos that of the operation, minus {@link Operation#getStalenessNanos}
 */
public record EncodedOperation(
    ByteString request, @Nullable ByteString response, long invokeNanos, long completeNanos) {
  static EncodedOperation encodeOperation(Operation operation) {
    Response response = operation.response();
    return new EncodedOperation(
        operation.request().toByteString(),
        response == null ? null : response.toByteString(),
        operation.includeStaleness().invokeNanos(),
        operation.completeNanos());
  }
}
