package io.sunlog.client.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.grpc.MethodDescriptor;
import io.sunlog.api.ClockFields;
import io.sunlog.api.v1.Request;
import io.sunlog.api.v1.RequestBatch;
import io.sunlog.api.v1.SunlogGrpc;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Encodes a {@link RequestBatch} without a copy of each request. The request id follows a request's
 * own fields, and so replaces any id among them.
 */
final class BatchEncoder {
  /** The Execute method, for encoded batches. */
  static final MethodDescriptor<byte[], byte[]> EXECUTE_METHOD =
      SunlogGrpc.getExecuteMethod().toBuilder(new BytesMarshaller(), new BytesMarshaller()).build();

  private BatchEncoder() {}

  static byte[] encodeBatch(List<UnsentRequests.Entry> entries, Connection.Listener listener) {
    ClockFields clockFields = listener.selectClockFields();
    RequestBatch.Builder builder = RequestBatch.newBuilder();
    if (clockFields != null) {
      clockFields.applyTo(builder);
    }
    RequestBatch header = builder.setTimeoutMs(findLongestTimeoutMillis(entries, listener)).build();
    int byteCount = header.getSerializedSize();
    for (UnsentRequests.Entry entry : entries) {
      int requestBytes = computeRequestSize(entry);
      byteCount +=
          CodedOutputStream.computeUInt32Size(RequestBatch.REQUESTS_FIELD_NUMBER, requestBytes)
              + requestBytes;
    }
    byte[] bytes = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      header.writeTo(output);
      for (UnsentRequests.Entry entry : entries) {
        output.writeTag(RequestBatch.REQUESTS_FIELD_NUMBER, WireFormat.WIRETYPE_LENGTH_DELIMITED);
        output.writeUInt32NoTag(computeRequestSize(entry));
        int offset = output.getTotalBytesWritten();
        entry.request().writeTo(output);
        listener.onRequestEncoded(
            entry.requestId(), bytes, offset, output.getTotalBytesWritten() - offset);
        output.writeInt64(Request.REQUEST_ID_FIELD_NUMBER, entry.requestId());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode a batch of " + byteCount + " bytes", e);
    }
    output.checkNoSpaceLeft();
    return bytes;
  }

  private static int findLongestTimeoutMillis(
      List<UnsentRequests.Entry> entries, Connection.Listener listener) {
    int longestMillis = 0;
    for (UnsentRequests.Entry entry : entries) {
      int timeoutMillis = listener.getTimeoutMillis(entry.requestId());
      if (timeoutMillis == 0 && !entry.request().hasGetStatus()) {
        return 0;
      }
      longestMillis = Math.max(longestMillis, timeoutMillis);
    }
    return longestMillis;
  }

  private static int computeRequestSize(UnsentRequests.Entry entry) {
    return entry.request().getSerializedSize()
        + CodedOutputStream.computeInt64Size(Request.REQUEST_ID_FIELD_NUMBER, entry.requestId());
  }

  private static final class BytesMarshaller implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] bytes) {
      return new DrainableStream(bytes);
    }

    @Override
    public byte[] parse(InputStream input) {
      try {
        if (!(input instanceof KnownLength)) {
          return input.readAllBytes();
        }
        byte[] bytes = new byte[input.available()];
        new DataInputStream(input).readFully(bytes);
        return bytes;
      } catch (IOException e) {
        throw new UncheckedIOException("cannot read a ResponseBatch", e);
      }
    }
  }

  /** gRPC copies any other stream through a new buffer. */
  private static final class DrainableStream extends ByteArrayInputStream
      implements Drainable, KnownLength {
    DrainableStream(byte[] bytes) {
      super(bytes);
    }

    @Override
    public int drainTo(OutputStream output) throws IOException {
      int byteCount = count - pos;
      output.write(buf, pos, byteCount);
      pos = count;
      return byteCount;
    }
  }
}
