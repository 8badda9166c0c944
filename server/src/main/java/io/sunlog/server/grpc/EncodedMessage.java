package io.sunlog.server.grpc;

import io.grpc.Drainable;
import io.grpc.KnownLength;
import io.sunlog.api.ProtoOutput;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;

/** A message in the form that gRPC copies straight into its frames. */
final class EncodedMessage extends ByteArrayInputStream implements Drainable, KnownLength {
  EncodedMessage(ProtoOutput output) {
    super(output.getArray(), 0, output.getSize());
  }

  EncodedMessage(byte[] bytes) {
    super(bytes);
  }

  @Override
  public int drainTo(OutputStream target) throws IOException {
    int length = count - pos;
    target.write(buf, pos, length);
    pos = count;
    return length;
  }
}
