package io.sunlog.server.grpc;

import com.google.protobuf.Message;
import io.grpc.MethodDescriptor;
import java.io.InputStream;

/** Converts generated methods to ones that send their responses in the wire form. */
final class WireFormMethods {
  private static final class IdentityMarshaller
      implements MethodDescriptor.Marshaller<InputStream> {
    @Override
    public InputStream stream(InputStream message) {
      return message;
    }

    @Override
    public InputStream parse(InputStream message) {
      return message;
    }
  }

  private WireFormMethods() {}

  @SuppressWarnings("unchecked") // Every request is a Message.
  static MethodDescriptor<Message, InputStream> convertMethod(MethodDescriptor<?, ?> method) {
    var requestMarshaller = (MethodDescriptor.Marshaller<Message>) method.getRequestMarshaller();
    return method.toBuilder(requestMarshaller, new IdentityMarshaller()).build();
  }
}
