package io.sunlog.server.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.grpc.MethodDescriptor;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.SunlogGrpc;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A unary method of the {@code Sunlog} service, which runs as the matching {@link Request}. */
record UnaryMethod(FieldDescriptor operation, Parser<? extends Message> parser) {
  static final AsciiString CONTENT_TYPE = AsciiString.cached("application/grpc");

  /** One below protobuf's limit, because a gateway forwards the message inside a request. */
  private static final int MAX_NESTING_DEPTH = 99;

  private static final Map<AsciiString, UnaryMethod> METHODS_BY_PATH =
      SunlogGrpc.getServiceDescriptor().getMethods().stream()
          .filter(method -> method.getType() == MethodDescriptor.MethodType.UNARY)
          .collect(
              Collectors.toUnmodifiableMap(
                  method -> new AsciiString("/" + method.getFullMethodName()),
                  UnaryMethod::createMethod));

  /** Returns null unless {@code headers} start a gRPC call of a unary method. */
  static @Nullable UnaryMethod findMethod(Http2Headers headers) {
    CharSequence path = headers.path();
    CharSequence type = headers.get(HttpHeaderNames.CONTENT_TYPE);
    return path != null
            && type != null
            && HttpMethod.POST.asciiName().contentEquals(headers.method())
            && AsciiString.regionMatches(type, true, 0, CONTENT_TYPE, 0, CONTENT_TYPE.length())
        ? METHODS_BY_PATH.get(AsciiString.of(path))
        : null;
  }

  Request parseRequest(byte[] message) throws InvalidProtocolBufferException {
    CodedInputStream input = CodedInputStream.newInstance(message);
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    Message parsed = parser.parseFrom(input);
    input.checkLastTagWas(0);
    return Request.newBuilder().setField(operation, parsed).build();
  }

  private static UnaryMethod createMethod(MethodDescriptor<?, ?> method) {
    String requestType = method.getBareMethodName() + "Request";
    FieldDescriptor operation =
        Request.getDescriptor().getFields().stream()
            .filter(
                field ->
                    field.getContainingOneof() != null
                        && field.getMessageType().getName().equals(requestType))
            .findFirst()
            .orElseThrow(
                () -> new IllegalStateException("Request has no operation of type " + requestType));
    Message prototype = (Message) Request.getDefaultInstance().getField(operation);
    return new UnaryMethod(operation, prototype.getParserForType());
  }
}
