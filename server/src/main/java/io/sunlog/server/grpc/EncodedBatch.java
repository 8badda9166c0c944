package io.sunlog.server.grpc;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.Response;
import io.sunlog.api.v1.ResponseBatch;
import io.sunlog.api.v1.SunlogGrpc;
import io.sunlog.server.translation.ProtoOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/** A {@link ResponseBatch} in its wire form. Each response is encoded while it is in the cache. */
final class EncodedBatch {
  /** {@code Execute}, with this class as its response type. */
  static final MethodDescriptor<RequestBatch, EncodedBatch> EXECUTE_METHOD =
      SunlogGrpc.getExecuteMethod().toBuilder(
              SunlogGrpc.getExecuteMethod().getRequestMarshaller(), new BatchMarshaller())
          .build();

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

  private static final class BatchMarshaller implements MethodDescriptor.Marshaller<EncodedBatch> {
    @Override
    public InputStream stream(EncodedBatch batch) {
      return new BatchInput(batch.output);
    }

    @Override
    public EncodedBatch parse(InputStream stream) {
      throw new UnsupportedOperationException("a server does not parse responses");
    }
  }

  private static final class BatchInput extends ByteArrayInputStream
      implements Drainable, KnownLength {
    BatchInput(ProtoOutput output) {
      super(output.getArray(), 0, output.getSize());
    }

    @Override
    public int drainTo(OutputStream target) throws IOException {
      int length = count - pos;
      target.write(buf, pos, length);
      pos = count;
      return length;
    }
  }
}
